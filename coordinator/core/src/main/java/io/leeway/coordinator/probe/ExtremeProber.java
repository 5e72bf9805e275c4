package io.leeway.coordinator.probe;

import io.leeway.coordinator.evidence.GroupEvidence;
import io.leeway.coordinator.evidence.ZoneEvidence;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.Extreme;
import java.util.LongSummaryStatistics;
import java.util.function.Predicate;

/** Probes the groups whose max or min may be what keeps the result too wide. */
record ExtremeProber(LocalGroups groups, Extreme extreme, ProbeRequests requests)
    implements Prober {
  @Override
  public void probe(Interval merged, double width, long nowUs) {
    Predicate<Interval> worthProbing = extreme.worthProbing(merged, width, groups.metric());
    groups.forEach(
        (zone, group) -> {
          GroupEvidence evidence = zone.of(group);
          if (evidence.size() > 0
              && !zone.isSharp(new GroupExtreme(group, extreme))
              && worthProbing.test(evidence.furthest(extreme).value())) {
            requests.askForGroup(zone, group);
          }
        });
  }

  @Override
  public long leastWidth(Interval merged) {
    LongSummaryStatistics widths = new LongSummaryStatistics();
    groups.forEach((zone, group) -> widths.accept(widthAtAnEnd(zone, group, merged) - 1));
    return widths.getMax();
  }

  private long widthAtAnEnd(ZoneEvidence zone, SourceSet group, Interval merged) {
    GroupEvidence evidence = zone.of(group);
    if (evidence.size() == 0 || !zone.isSharp(new GroupExtreme(group, extreme))) {
      return 0;
    }
    Interval value = evidence.furthest(extreme).value();
    return value.lo() == merged.lo() || value.hi() == merged.hi() ? value.width() : 0;
  }
}
