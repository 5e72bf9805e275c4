package io.leeway.coordinator.probe;

import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.BandedReduction;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;

/** Probes each member that may be on either side of a quantile, a threshold or a cut-off. */
record BandedProber(LocalGroups groups, BandedReduction reduction, ProbeRequests requests)
    implements Prober {
  @Override
  public void probe(Interval merged, double width, long nowUs) {
    Predicate<Interval> worthProbing = reduction.worthProbing(merged, width, groups.metric());
    groups.forEach(
        (zone, group) -> {
          for (int i = 0; i < group.sources().size(); i++) {
            int source = group.sources().get(i);
            Interval value = zone.value(source, group.metric());
            if (value != null && !zone.isSharp(source) && worthProbing.test(value)) {
              requests.askForSource(zone, source);
            }
          }
        });
    groups.own().refocus(groups.term(), merged, nowUs);
  }

  @Override
  public long leastWidth(Interval merged) {
    LongSummaryStatistics widths = new LongSummaryStatistics();
    groups.forEach((zone, group) -> widths.accept(widestReadingAtAnEnd(zone, group, merged) - 1));
    return widths.getMax();
  }

  private static long widestReadingAtAnEnd(ZoneEvidence zone, SourceSet group, Interval merged) {
    long widest = 0;
    for (int i = 0; i < group.sources().size(); i++) {
      int source = group.sources().get(i);
      Interval value = zone.isSharp(source) ? zone.value(source, group.metric()) : null;
      if (value != null && (value.lo() == merged.lo() || value.hi() == merged.hi())) {
        widest = Math.max(widest, value.width());
      }
    }
    return widest;
  }
}
