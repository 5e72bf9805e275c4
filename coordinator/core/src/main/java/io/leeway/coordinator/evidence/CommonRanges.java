package io.leeway.coordinator.evidence;

import io.leeway.model.metric.Metric;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Remembers, for one instant, the zones whose sources are all assumed to be in the same ranges.
 * Each batch of answers asks that of every silent zone.
 */
final class CommonRanges {
  private record Kind(OutlierRegistry.Scope scope, List<Metric> metrics) {}

  private final OutlierRegistry outliers;
  private final Map<Kind, Int2ObjectMap<Optional<List<Range>>>> byKind = new HashMap<>();
  private long changesSeen;

  CommonRanges(OutlierRegistry outliers) {
    this.outliers = outliers;
  }

  OutlierRegistry outliers() {
    return outliers;
  }

  /** Returns what is known by the zones' numbers, to which the caller may add until news comes. */
  Int2ObjectMap<Optional<List<Range>>> of(OutlierRegistry.Scope scope, List<Metric> metrics) {
    if (changesSeen != outliers.changes()) {
      changesSeen = outliers.changes();
      byKind.clear();
    }
    return byKind.computeIfAbsent(new Kind(scope, metrics), first -> new Int2ObjectOpenHashMap<>());
  }
}
