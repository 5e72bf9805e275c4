package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.Assumption.OfGauge;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.MissingMembers.Part;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.reduction.AssumedValues;
import io.leeway.model.reduction.UniformValues;
import io.leeway.model.roster.MemberSet;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.BitSet;

/**
 * The zones that no partial covers, and in which every source is taken to be in the same range of
 * one metric. A term's members there are counted, and are listed only if somebody asks.
 *
 * <p>Otherwise answering would cost most when a coordinator is already late, and keep it late.
 */
final class SilentZones {
  private final Metric metric;
  private final BitSet zones = new BitSet();
  private Interval range = Interval.ZERO;

  SilentZones(Roster roster, Metric metric, PartialMerger merger, OutlierRegistry outliers) {
    this.metric = metric;
    for (Zone zone : roster.zones()) {
      if (merger.covers(zone.number()) || zone.isOfUnenrolled()) {
        continue;
      }
      Interval common = outliers.assumeOfAll(zone, metric);
      if (common != null && (zones.isEmpty() || common.equals(range))) {
        range = common;
        zones.set(zone.number());
      }
    }
  }

  /** By number. Not to be changed. */
  BitSet zones() {
    return zones;
  }

  /** Of size 0 if none of the members is in these zones. */
  UniformValues assume(MemberSet members) {
    return new UniformValues(members.membersIn(zones), range);
  }

  MissingMembers list(MemberSet members, int count) {
    return MissingMembers.listedLater(
        count, Reason.ZONE_SILENT, () -> members.slicesIn(zones).stream().map(this::partOf));
  }

  private Part partOf(Slice slice) {
    AssumedValues values = new AssumedValues(slice.positions().size(), member -> range);
    return new Part(
        slice.zone(), slice.positions(), Reason.ZONE_SILENT, new OfGauge(metric, values));
  }
}
