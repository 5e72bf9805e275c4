package io.leeway.workload.judge;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Expression;
import io.leeway.workload.record.NoticeRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The promise that what is said about values is true, in answers and in notices. */
final class Containment {
  /** How far a timestamp may be ahead of the client's clock. */
  private static final long FUTURE_GRACE_US = 1_000;

  private final History history;
  private final Truth truth;
  private final Offences offences;
  private final Absences absences;

  private record Claim(QueryHistory query, ReceivedAnswer answer) {}

  Containment(History history, Truth truth, Offences offences) {
    this.history = history;
    this.truth = truth;
    this.offences = offences;
    this.absences = new Absences(history, offences);
  }

  void checkAnswers() {
    Map<Long, List<Claim>> byTimestamp = new HashMap<>();
    for (QueryHistory query : history.queries.values()) {
      query
          .answers()
          .filter(answer -> answer.claimsAnInterval() && makesSense(answer))
          .forEach(
              answer ->
                  byTimestamp
                      .computeIfAbsent(answer.timestampUs(), instant -> new ArrayList<>())
                      .add(new Claim(query, answer)));
    }
    List.copyOf(byTimestamp.entrySet()).parallelStream()
        .forEach(
            entry -> {
              Snapshot snapshot = new Snapshot(history.workload, truth, entry.getKey());
              entry.getValue().forEach(claim -> check(claim.query(), claim.answer(), snapshot));
            });
  }

  void checkNotices(List<NoticeRow> notices) {
    notices.parallelStream()
        .filter(notice -> !hasWitness(notice))
        .forEach(notice -> offences.add(Offence.FALSE_NOTICE, notice, "no member went that far"));
  }

  static long latestStampUs(ReceivedAnswer answer, History history) {
    return answer.receivedUs() + history.run.clockSlackUs() + FUTURE_GRACE_US;
  }

  private boolean makesSense(ReceivedAnswer answer) {
    if (answer.timestampUs() == ReceivedAnswer.NONE || !(answer.lo() <= answer.hi())) {
      offences.add(Offence.NONSENSE, answer, "it has no timestamp, or its interval is inverted");
    } else if (answer.bounded() && !Double.isFinite(answer.hi() - answer.lo())) {
      offences.add(Offence.NONSENSE, answer, "it is bounded but not finite");
    } else if (answer.bounded() && answer.timestampUs() > latestStampUs(answer, history)) {
      offences.add(Offence.NONSENSE, answer, "it is stamped after it arrived");
    } else if (answer.bounded() && answer.attendance().missing() > 0) {
      offences.add(Offence.NONSENSE, answer, "it is bounded but misses a member");
    } else {
      return true;
    }
    return false;
  }

  private void check(QueryHistory query, ReceivedAnswer answer, Snapshot snapshot) {
    Expression expression = query.expression();
    Attendance said = answer.attendance();
    RollCall roll =
        new RollCall(
            history.membership,
            query.members,
            answer.timestampUs(),
            0,
            said,
            Absences.silencedMembers(history, query, answer));
    if (!roll.passes(
        (offence, why) -> offences.add(offence, answer + ", " + expression.text(), why))) {
      return;
    }
    if (roll.members().isEmpty() && expression.aggregate() != Aggregate.SUM) {
      if (answer.bounded()) {
        offences.add(Offence.CONTAINMENT, answer, "the query has no members, and so no value");
      }
      return;
    }
    PossibleValues held = snapshot.of(expression, roll.members().sure, !answer.bounded());
    if (answer.bounded() && held.blanks() > 0) {
      offences.add(Offence.CONTAINMENT, answer, held.blanks() + " members had no value yet");
    } else if (!snapshot.admits(expression, roll.members(), held, answer.interval())) {
      String truth =
          held.members() == 0 ? "another value" : String.valueOf(held.example(expression));
      offences.add(Offence.CONTAINMENT, answer, expression.text() + " was " + truth);
    }
    if (!answer.bounded()) {
      absences.check(query.expression(), answer, roll, snapshot);
    }
  }

  private boolean hasWitness(NoticeRow notice) {
    QueryHistory query = history.queries.get(notice.query());
    if (query == null || !(query.question instanceof Expression)) {
      return false;
    }
    Aggregate aggregate = query.expression().aggregate();
    int metric = history.workload.outline().metricIndex(query.expression().metric());
    Span span = new Span(notice.fromUs(), notice.untilUs() + 1);
    for (int source :
        query.members.sources(run -> run.running().within(span).lengthUs() > 0).toArray()) {
      int newest = truth.newestStep(source, notice.untilUs());
      for (int step = Math.max(0, truth.oldestStep(source, notice.fromUs()));
          step <= newest;
          step++) {
        double value = history.workload.values().get(step, source, metric);
        if ((aggregate == Aggregate.MAX && notice.lo() != null && value >= notice.lo())
            || (aggregate == Aggregate.MIN && notice.hi() != null && value <= notice.hi())) {
          return true;
        }
      }
    }
    return false;
  }
}
