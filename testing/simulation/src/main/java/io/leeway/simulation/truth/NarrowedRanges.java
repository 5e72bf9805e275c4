package io.leeway.simulation.truth;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.OutlierMarks;
import io.leeway.catalog.state.OutlierMarks.Mark;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.HashMap;
import java.util.Map;

/**
 * The members that were enrolled when an end of a range was declared or narrowed. Nothing need be
 * assumed of one on that side until its zone's owner has recorded that it was heard.
 */
public final class NarrowedRanges {
  private record End(String source, String metric, Mark mark) {}

  private final Map<End, Long> uncheckedUntilUs = new HashMap<>();
  private Roster previous = Roster.EMPTY;

  /** An answer may be made from a copy of the catalog that is as old as its instant. */
  public boolean isUnchecked(String source, String metric, Mark mark, long instantUs) {
    return uncheckedUntilUs.getOrDefault(new End(source, metric, mark), Long.MIN_VALUE)
        >= instantUs;
  }

  void onApplied(Command command, Roster latest, long nowUs) {
    if (command instanceof Command.DeclareMetric declare) {
      Metric metric = declare.metric();
      int index = previous.metricIndex(metric.name());
      if (index < 0 || metric.max() < previous.metrics().get(index).max()) {
        onNarrowed(metric, Mark.UNCHECKED_ABOVE);
      }
      if (index < 0 || metric.min() > previous.metrics().get(index).min()) {
        onNarrowed(metric, Mark.UNCHECKED_BELOW);
      }
    } else if (command instanceof FleetChange.MarkOutliers marks) {
      marks.changes().forEach(change -> onChange(change, latest, nowUs));
    }
    previous = latest;
  }

  private void onNarrowed(Metric metric, Mark mark) {
    for (Zone zone : previous.zones()) {
      for (Member member : zone.members()) {
        uncheckedUntilUs.put(new End(member.id(), metric.name(), mark), Long.MAX_VALUE);
      }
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
