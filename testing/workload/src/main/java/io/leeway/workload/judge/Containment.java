package io.leeway.workload.judge;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The promise that what is said about values is true in answers. */
final class Containment {
  /** How far a timestamp may be ahead of the client's clock. */
  private static final long FUTURE_GRACE_US = 1_000;

  private final History history;
  private final Truth truth;
  private final Offences offences;

  private record Claim(QueryHistory query, ReceivedAnswer answer) {}

  Containment(History history, Truth truth, Offences offences) {
    this.history = history;
    this.truth = truth;
    this.offences = offences;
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
        .forEach(entry -> checkInstant(entry.getKey(), entry.getValue()));
  }

  /** Thousands of answers may be about the same million members, so they share the work. */
  private void checkInstant(long instantUs, List<Claim> claims) {
    Snapshot snapshot = new Snapshot(history.workload, truth, instantUs);
    for (List<Claim> ofOneCohort :
        claims.stream().collect(Collectors.groupingBy(claim -> claim.query().members)).values()) {
      RollCalls rolls = new RollCalls(history);
      Absences absences = new Absences(history, snapshot, offences);
      ofOneCohort.forEach(claim -> check(claim.query(), claim.answer(), rolls, snapshot, absences));
      snapshot.forgetMembers();
    }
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

  private void check(
      QueryHistory query,
      ReceivedAnswer answer,
      RollCalls rolls,
      Snapshot snapshot,
      Absences absences) {
    Expression expression = query.expression();
    RollCall roll = rolls.of(query, answer, answer.attendance(), query.members);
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
      absences.check(query.expression(), answer, roll);
    }
  }
}
