package io.leeway.workload.judge;

import io.leeway.workload.Bound;
import io.leeway.workload.Operation;
import io.leeway.workload.Tolerance;
import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.AnswerDetails.Leader;
import io.leeway.workload.record.AnswerRow.Status;
import io.leeway.workload.record.Ends;
import io.leeway.workload.series.SeriesQuestion;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the answers to one query about series, instant after instant. It has one bound. */
final class SeriesQuery {
  private static final Range ANYTHING = Range.of(null, null);

  final QueryHistory query;
  private final SeriesQuestion question;
  private final Bound bound;
  private final boolean isTolerant;
  private final History history;
  private final SeriesTruth truth;
  private final RollCalls rolls;
  private final Offences offences;
  private final Map<Map<String, String>, Group> groups = new HashMap<>();

  private boolean hasBeenAnswered;

  /** The members that share the labels of {@code by}, and the truth about their alert. */
  private static final class Group {
    final Cohort members;
    final AlertTruth alert = new AlertTruth();

    /** The value by which this instant's answers judge the alert, if there are any. */
    @Nullable Range judgedBy;

    /**
     * Whether an answer of this instant misses more members than the query tolerates, or some with
     * whose readings the condition held.
     */
    boolean lacksEvidence;

    Group(Cohort members) {
      this.members = members;
    }
  }

  SeriesQuery(
      QueryHistory query, History history, SeriesTruth truth, RollCalls rolls, Offences offences) {
    Operation.Put put = query.puts.get(0).operation();
    this.query = query;
    this.question = (SeriesQuestion) query.question;
    this.bound = put.bound();
    this.isTolerant = !put.tolerance().equals(Tolerance.NONE);
    this.history = history;
    this.truth = truth;
    this.rolls = rolls;
    this.offences = offences;
    history
        .membership
        .group(question.selector(), question.by())
        .forEach((labels, members) -> groups.put(labels, new Group(members)));
  }

  /** The truth must stand at the instant, and the answers be all that are stamped with it. */
  void check(long instantUs, List<ReceivedAnswer> answers) {
    hasBeenAnswered |= !answers.isEmpty();
    answers.forEach(this::checkValues);
    if (question instanceof SeriesQuestion.Alert alert) {
      for (Group group : groups.values()) {
        group.lacksEvidence |= hasBeenAnswered && group.judgedBy == null;
        group.alert.note(instantUs, valueOfAlert(group), alert.threshold(), group.lacksEvidence);
        group.lacksEvidence = false;
        group.judgedBy = null;
      }
      answers.forEach(answer -> checkAlerts(answer, alert));
    }
  }

  /** Where the members or those that count can vary, only an answer says which they were. */
  private @Nullable TrueValue valueOfAlert(Group group) {
    if (!isTolerant && group.members.changing.isEmpty()) {
      return valueOver(Choice.exactly(group.members.steady));
    }
    return group.judgedBy == null ? null : new TrueValue.Scalar(group.judgedBy);
  }

  private void checkValues(ReceivedAnswer answer) {
    if (!question.by().isEmpty() && answer.claimsAnInterval()) {
      checkGroups(answer);
    }
    for (AnswerDetails part : partsOf(answer)) {
      Group group = groups.get(part.labels());
      if (group == null) {
        complain(Offence.GROUPS, answer, part, "there is no such group");
      } else if (part.status() != Status.UNAVAILABLE) {
        RollCall roll = rolls.of(query, answer, part, group.members);
        if (roll.passes((offence, why) -> complain(offence, answer, part, why))) {
          checkInterval(answer, part, roll);
          noteValueOfAlert(group, Attendance.of(part), roll);
        }
      }
    }
  }

  private void checkGroups(ReceivedAnswer answer) {
    AnswerDetails whole = detailsOf(answer);
    Set<Map<String, String>> listed =
        whole.groups().stream().map(AnswerDetails::labels).collect(Collectors.toSet());
    if (listed.size() < whole.groups().size()) {
      offences.add(Offence.GROUPS, answer, "it lists a group twice");
    } else if (answer.bounded()
        && whole.groups().stream().anyMatch(it -> it.status() != Status.BOUNDED)) {
      offences.add(Offence.GROUPS, answer, "it is bounded, but one of its groups is not");
    } else if (groups.entrySet().stream()
        .anyMatch(it -> !listed.contains(it.getKey()) && mustBeListed(it.getValue(), answer))) {
      offences.add(Offence.GROUPS, answer, "it lacks a group of " + question.text(bound));
    } else {
      rolls
          .of(query, answer, whole, query.members)
          .passes(
              (offence, why) -> offences.add(offence, answer + ", " + question.text(bound), why));
    }
  }

  /**
   * A group can be left out only if the answer misses all of its members that have a part in it. As
   * in PromQL, a ratio has no group where its numerator has no series.
   */
  private boolean mustBeListed(Group group, ReceivedAnswer answer) {
    Attendance said = answer.attendance();
    long unnamed =
        group
            .members
            .sources(run -> history.membership.requires(run, answer.timestampUs(), said.claim()))
            .filter(source -> !said.named().contains(history.workload.fleet().server(source).id()))
            .filter(
                source ->
                    !(question instanceof SeriesQuestion.Percentage ratio)
                        || truth.hasSeries(ratio.part(), source))
            .count();
    return said.missing() != Attendance.UNSAID && unnamed > said.missing() - said.named().size();
  }

  private void checkInterval(ReceivedAnswer answer, AnswerDetails part, RollCall roll) {
    Range interval = Range.of(part.lo(), part.hi());
    TrueValue value = valueOver(roll.members());
    if (!(interval.lo() <= interval.hi())) {
      complain(Offence.NONSENSE, answer, part, "its interval is inverted");
    } else if (value != null && !agrees(value, interval, part.ranking())) {
      complain(Offence.CONTAINMENT, answer, part, "the truth was " + value);
    } else if (value instanceof TrueValue.Quantile quantile && !hasBucketOf(quantile, part)) {
      complain(Offence.CONTAINMENT, answer, part, "the bucket was one of " + quantile.buckets());
    } else if (part.status() == Status.WIDENED) {
      checkReported(answer, part, roll);
    } else if (Attendance.of(part).missing() > 0) {
      complain(Offence.NONSENSE, answer, part, "it is bounded but misses a member");
    } else if (value == null) {
      complain(Offence.CONTAINMENT, answer, part, "a member's window had not filled");
    } else if (!roll.unheard().isEmpty()) {
      complain(Offence.LEASE, answer, part, "it vouches for a silent source");
    } else if (!fits(interval)
        || !part.ranking().stream().allMatch(it -> fits(new Range(it.lo(), it.hi())))) {
      complain(Offence.WIDTH, answer, part, "it is not " + bound.text());
    } else if (value instanceof TrueValue.Ranking ranking
        && !ranking.isCompleteWith(part.ranking(), interval)) {
      complain(Offence.CONTAINMENT, answer, part, "it leaves out one of " + ranking);
    }
  }

  /** Only an answer that is not bounded may leave its bucket out. */
  private static boolean hasBucketOf(TrueValue.Quantile quantile, AnswerDetails part) {
    Ends bucket = part.bucket();
    return bucket == null
        ? part.status() != Status.BOUNDED
        : quantile.allowsBucket(Range.of(bucket.lo(), bucket.hi()));
  }

  private static boolean agrees(TrueValue value, Range interval, List<Leader> leaders) {
    return value.allows(interval)
        && (!(value instanceof TrueValue.Ranking ranking)
            || leaders.stream().allMatch(ranking::allows));
  }

  private void checkReported(ReceivedAnswer answer, AnswerDetails part, RollCall roll) {
    Range reported = Attendance.of(part).reported();
    if (reported == null) {
      return;
    }
    TrueValue value = valueOver(roll.counted());
    if (!roll.namesTheUnheard()) {
      complain(Offence.ASSUMED, answer, part, "a member that could not be heard is not named");
    } else if (value == null ? roll.counted().isExact() : !value.allows(reported)) {
      complain(Offence.REPORTED, answer, part, "those that reported came to " + value);
    } else if (value instanceof TrueValue.Ranking ranking
        && !ranking.allowsReported(part.ranking(), reported)) {
      complain(Offence.REPORTED, answer, part, "the leaders of those that reported were " + value);
    }
  }

  /**
   * With a tolerance, a beat is judged over the members that reported, unless too many are missing.
   * A later answer may also count what the missing read at that beat, as a replay or a late report.
   */
  private void noteValueOfAlert(Group group, Attendance said, RollCall roll) {
    if (question instanceof SeriesQuestion.Alert alert) {
      boolean isJudged =
          query.puts.get(0).operation().tolerance().allows(said.missing(), said.members());
      group.lacksEvidence |=
          !isJudged
              || (said.missing() > 0
                  && valueOver(roll.countedOrTold()) instanceof TrueValue.Scalar whole
                  && whole.range().hi() > alert.threshold());
      Range range =
          valueOver(isTolerant && isJudged ? roll.counted() : roll.members())
                  instanceof TrueValue.Scalar value
              ? value.range()
              : ANYTHING;
      group.judgedBy = group.judgedBy == null ? range : group.judgedBy.hull(range);
    }
  }

  private void checkAlerts(ReceivedAnswer answer, SeriesQuestion.Alert alert) {
    AnswerDetails whole = detailsOf(answer);
    for (AnswerDetails part : whole.groups()) {
      Group group = groups.get(part.labels());
      if (group != null) {
        checkAlert(answer, part, alert, List.of(group));
      }
    }
    checkAlert(answer, whole, alert, groups.values());
  }

  /** An alert over several groups is firing if any of them is. */
  private void checkAlert(
      ReceivedAnswer answer,
      AnswerDetails part,
      SeriesQuestion.Alert alert,
      Collection<Group> over) {
    long sinceUs = AlertTruth.windowStartUs(answer.timestampUs(), alert.forSeconds());
    boolean mayFire = over.stream().anyMatch(group -> group.alert.mayHaveHeld(sinceUs));
    boolean mayBeClear = over.stream().allMatch(group -> group.alert.mayHaveFailed(sinceUs));
    if (("firing".equals(part.alert()) && !mayFire)
        || ("clear".equals(part.alert()) && !mayBeClear)) {
      complain(Offence.ALERT, answer, part, "it was not " + part.alert());
    }
  }

  private boolean fits(Range interval) {
    double width = interval.hi() - interval.lo();
    double allowed = bound.allowedWidth(interval.lo(), interval.hi());
    return Double.isFinite(width) && width <= allowed * (1 + PossibleValues.ROUNDING);
  }

  /** Returns null if there are no members, or until their windows have filled. */
  private @Nullable TrueValue valueOver(Choice members) {
    return !members.isEmpty() && truth.isDefined(members, question.windowUs())
        ? TrueValue.of(question, members, truth)
        : null;
  }

  private List<AnswerDetails> partsOf(ReceivedAnswer answer) {
    return question.by().isEmpty() ? List.of(detailsOf(answer)) : detailsOf(answer).groups();
  }

  private static AnswerDetails detailsOf(ReceivedAnswer answer) {
    return Objects.requireNonNull(answer.row().details());
  }

  private void complain(Offence offence, ReceivedAnswer answer, AnswerDetails part, String why) {
    offences.add(offence, "%s in %s, %s".formatted(part, answer, question.text(bound)), why);
  }
}
