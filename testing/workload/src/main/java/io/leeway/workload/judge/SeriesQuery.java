package io.leeway.workload.judge;

import io.leeway.workload.Bound;
import io.leeway.workload.record.AnswerDetails;
import io.leeway.workload.record.AnswerDetails.Leader;
import io.leeway.workload.record.AnswerRow.Status;
import io.leeway.workload.series.SeriesQuestion;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the answers to one query about series, instant after instant. It has one bound. */
final class SeriesQuery {
  final QueryHistory query;
  private final SeriesQuestion question;
  private final Bound bound;
  private final History history;
  private final SeriesTruth truth;
  private final Offences offences;
  private final Map<Map<String, String>, Group> groups = new HashMap<>();

  /** The members that share the labels of {@code by}, and the truth about them. */
  private static final class Group {
    final int[] members;
    final AlertTruth alert = new AlertTruth();

    /** Null until their windows have filled. */
    @Nullable TrueValue value;

    Group(int[] members) {
      this.members = members;
    }
  }

  SeriesQuery(QueryHistory query, History history, SeriesTruth truth, Offences offences) {
    this.query = query;
    this.question = (SeriesQuestion) query.question;
    this.bound = query.puts.get(0).operation().bound();
    this.history = history;
    this.truth = truth;
    this.offences = offences;
    Arrays.stream(query.members)
        .boxed()
        .collect(Collectors.groupingBy(this::labelsOf))
        .forEach(
            (labels, members) ->
                groups.put(labels, new Group(members.stream().mapToInt(it -> it).toArray())));
  }

  /** The truth must stand at the instant, and the answers be all that are stamped with it. */
  void check(long instantUs, List<ReceivedAnswer> answers) {
    if (answers.isEmpty() && !(question instanceof SeriesQuestion.MemoryAlert)) {
      return;
    }
    for (Group group : groups.values()) {
      group.value = valueOver(group.members);
      if (question instanceof SeriesQuestion.MemoryAlert alert) {
        group.alert.note(instantUs, group.value, alert.threshold());
      }
    }
    answers.forEach(this::check);
  }

  private void check(ReceivedAnswer answer) {
    AnswerDetails whole = Objects.requireNonNull(answer.row().details());
    List<AnswerDetails> parts = question.by().isEmpty() ? List.of(whole) : whole.groups();
    long listed =
        parts.stream().map(AnswerDetails::labels).filter(groups::containsKey).distinct().count();
    if (listed < parts.size() || (answer.bounded() && listed < groups.size())) {
      offences.add(Offence.GROUPS, answer, "there are %d true groups".formatted(groups.size()));
    } else if (answer.bounded() && parts.stream().anyMatch(it -> it.status() != Status.BOUNDED)) {
      offences.add(Offence.GROUPS, answer, "it is bounded, but one of its groups is not");
    }
    for (AnswerDetails part : parts) {
      Group group = groups.get(part.labels());
      if (group != null) {
        checkInterval(answer, part, group);
        checkAlert(answer, part, List.of(group));
      }
    }
    checkAlert(answer, whole, List.copyOf(groups.values()));
  }

  private void checkInterval(ReceivedAnswer answer, AnswerDetails part, Group group) {
    if (part.status() == Status.UNAVAILABLE) {
      return;
    }
    Range interval = Range.of(part.lo(), part.hi());
    BitSet silenced = Absences.silencedMembers(history, query, answer);
    int[] unheard = Arrays.stream(group.members).filter(silenced::get).toArray();
    if (!(interval.lo() <= interval.hi())) {
      complain(Offence.NONSENSE, answer, part, "its interval is inverted");
    } else if (group.value != null && !agrees(group.value, interval, part.ranking())) {
      complain(Offence.CONTAINMENT, answer, part, "the truth was " + group.value);
    } else if (group.value instanceof TrueValue.Quantile quantile && !hasBucketOf(quantile, part)) {
      complain(Offence.CONTAINMENT, answer, part, "the bucket was one of " + quantile.buckets());
    } else if (part.status() == Status.WIDENED) {
      checkReported(answer, part, group, unheard);
    } else if (group.value == null) {
      complain(Offence.CONTAINMENT, answer, part, "a member's window had not filled");
    } else if (unheard.length > 0) {
      complain(Offence.LEASE, answer, part, "it vouches for a silent source");
    } else if (!fits(interval)
        || !part.ranking().stream().allMatch(it -> fits(new Range(it.lo(), it.hi())))) {
      complain(Offence.WIDTH, answer, part, "it is not " + bound.text());
    } else if (group.value instanceof TrueValue.Ranking ranking
        && !ranking.isCompleteWith(part.ranking(), interval)) {
      complain(Offence.CONTAINMENT, answer, part, "it leaves out one of " + ranking);
    }
  }

  /** Only an answer that is not bounded may leave its bucket out. */
  private static boolean hasBucketOf(TrueValue.Quantile quantile, AnswerDetails part) {
    AnswerDetails.Bucket bucket = part.bucket();
    return bucket == null
        ? part.status() != Status.BOUNDED
        : quantile.allowsBucket(Range.of(bucket.lo(), bucket.hi()));
  }

  private static boolean agrees(TrueValue value, Range interval, List<Leader> leaders) {
    return value.allows(interval)
        && (!(value instanceof TrueValue.Ranking ranking)
            || leaders.stream().allMatch(ranking::allows));
  }

  /**
   * A member that is alive may have one of two terms and lack the other, and the answer does not
   * say which. Only then is the interval over the others not checked.
   */
  private void checkReported(
      ReceivedAnswer answer, AnswerDetails part, Group group, int[] unheard) {
    if (part.reported() == null) {
      return;
    }
    BitSet named = new BitSet();
    part.reported().missing().stream()
        .mapToInt(history::indexOf)
        .filter(source -> Arrays.binarySearch(group.members, source) >= 0)
        .forEach(named::set);
    int[] others = Arrays.stream(group.members).filter(source -> !named.get(source)).toArray();
    boolean hasTwoTerms =
        question instanceof SeriesQuestion.Percentage
            || question instanceof SeriesQuestion.BitsDifference;
    if (named.cardinality() != part.reported().missing().size()) {
      complain(Offence.REPORTED, answer, part, "it names a stranger, or one twice");
    } else if (!Arrays.stream(unheard).allMatch(named::get)) {
      complain(Offence.ASSUMED, answer, part, "a member that could not be heard is not named");
    } else if (!hasTwoTerms || named.cardinality() == unheard.length) {
      TrueValue value = others.length == 0 ? null : valueOver(others);
      if (value == null || !value.allows(Range.of(part.reported().lo(), part.reported().hi()))) {
        complain(Offence.REPORTED, answer, part, "those that reported came to " + value);
      }
    }
  }

  /** An alert over several groups is firing if any of them is. */
  private void checkAlert(ReceivedAnswer answer, AnswerDetails part, List<Group> over) {
    if (question instanceof SeriesQuestion.MemoryAlert alert) {
      long sinceUs = AlertTruth.windowStartUs(answer.timestampUs(), alert.forSeconds());
      boolean mayFire = over.stream().anyMatch(group -> group.alert.mayHaveHeld(sinceUs));
      boolean mayBeClear = over.stream().allMatch(group -> group.alert.mayHaveFailed(sinceUs));
      if (("firing".equals(part.alert()) && !mayFire)
          || ("clear".equals(part.alert()) && !mayBeClear)) {
        complain(Offence.ALERT, answer, part, "it was not " + part.alert());
      }
    }
  }

  private boolean fits(Range interval) {
    double width = interval.hi() - interval.lo();
    double allowed = bound.allowedWidth(interval.lo(), interval.hi());
    return Double.isFinite(width) && width <= allowed * (1 + PossibleValues.ROUNDING);
  }

  private @Nullable TrueValue valueOver(int[] members) {
    return truth.isDefined(members, question.windowUs())
        ? TrueValue.of(question, members, truth)
        : null;
  }

  private void complain(Offence offence, ReceivedAnswer answer, AnswerDetails part, String why) {
    offences.add(offence, "%s in %s, %s".formatted(part, answer, question.text(bound)), why);
  }

  private Map<String, String> labelsOf(int source) {
    return question.by().stream()
        .collect(Collectors.toMap(label -> label, history.workload.fleet().server(source)::label));
  }
}
