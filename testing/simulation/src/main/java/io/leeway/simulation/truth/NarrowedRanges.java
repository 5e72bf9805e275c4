package io.leeway.simulation.truth;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.OutlierMarks;
import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import java.util.stream.Collectors;

/**
 * The members that had enrolled when an end of a range was declared or narrowed, with those that
 * the inventory has kept on the roster since they were retired. Nothing need be assumed of one on
 * that side until its zone's owner has recorded that it was heard.
 */
public final class NarrowedRanges {
  private record End(String source, String metric, Mark mark) {}

  private final Map<End, Long> uncheckedUntilUs = new HashMap<>();
  private final Set<String> haveEnrolled = new HashSet<>();
  private final LongUnaryOperator firstReadUs;
  private Roster previous = Roster.EMPTY;

  /** Takes a function from the time of a commit to when any coordinator first had it. */
  NarrowedRanges(LongUnaryOperator firstReadUs) {
    this.firstReadUs = firstReadUs;
  }

  /** An answer need know only what some coordinator had read of the catalog by its instant. */
  public boolean isUnchecked(String source, String metric, Mark mark, long instantUs) {
    return firstReadUs.applyAsLong(uncheckedUntilUs(source, metric, mark)) >= instantUs;
  }

  /** Whether a source has yet to be recorded as heard under either end of a metric's range. */
  public boolean awaits(String source, String metric) {
    return uncheckedUntilUs(source, metric, Mark.UNCHECKED_ABOVE) == Long.MAX_VALUE
        || uncheckedUntilUs(source, metric, Mark.UNCHECKED_BELOW) == Long.MAX_VALUE;
  }

  private long uncheckedUntilUs(String source, String metric, Mark mark) {
    return uncheckedUntilUs.getOrDefault(new End(source, metric, mark), Long.MIN_VALUE);
  }

  void onApplied(Command command, Roster latest, long nowUs) {
    if (command instanceof FleetChange.MarkOutliers marks) {
      // The catalog records nothing of a source that has left, which may still count for a beat.
      Set<String> members = membersOf(latest);
      marks.changes().stream()
          .filter(change -> members.contains(change.source()))
          .forEach(change -> onChange(change, latest, nowUs));
    }
    if (latest != previous) {
      latest.declaredMetrics().forEach(this::compareWithPrevious);
      forgetNewlyEnrolled(latest, nowUs);
      haveEnrolled.addAll(enrolledIn(latest));
      haveEnrolled.retainAll(membersOf(latest));
    }
    previous = latest;
  }

  /** Only the roster shows a narrowing, since a declaration may be refused or be a repeat. */
  private void compareWithPrevious(Metric metric) {
    int index = previous.metricIndex(metric.name());
    if (index < 0 || metric.max() < previous.metrics().get(index).max()) {
      onNarrowed(metric, Mark.UNCHECKED_ABOVE);
    }
    if (index < 0 || metric.min() > previous.metrics().get(index).min()) {
      onNarrowed(metric, Mark.UNCHECKED_BELOW);
    }
  }

  /**
   * A source that enrols anew owes nothing to a range that was narrowed before it left the roster.
   */
  private void forgetNewlyEnrolled(Roster latest, long nowUs) {
    Set<String> added = enrolledIn(latest);
    added.removeAll(membersOf(previous));
    uncheckedUntilUs.replaceAll(
        (end, untilUs) -> added.contains(end.source()) ? Math.min(untilUs, nowUs) : untilUs);
  }

  private static Set<String> membersOf(Roster roster) {
    return roster.zones().stream()
        .flatMap(zone -> zone.members().stream())
        .map(Member::id)
        .collect(Collectors.toSet());
  }

  private static Set<String> enrolledIn(Roster roster) {
    return roster.zones().stream()
        .filter(zone -> !zone.isOfUnenrolled())
        .flatMap(zone -> zone.members().stream())
        .map(Member::id)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void onNarrowed(Metric metric, Mark mark) {
    for (String source : haveEnrolled) {
      uncheckedUntilUs.put(new End(source, metric.name(), mark), Long.MAX_VALUE);
    }
  }

  private void onChange(OutlierMarks.Change change, Roster latest, long nowUs) {
    for (Metric metric : latest.declaredMetrics()) {
      for (Mark mark : Mark.values()) {
        if (change.cleared().get(mark.bitFor(latest.metricIndex(metric.name())))) {
          uncheckedUntilUs.computeIfPresent(
              new End(change.source(), metric.name(), mark),
              (end, untilUs) -> Math.min(untilUs, nowUs));
        }
      }
    }
  }
}
