package io.leeway.model.roster;

import java.lang.ref.WeakReference;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the zones in which some source does not count for a metric. The rosters that are made from
 * one another share one, so each looks only at the zones that differ from the last that was asked.
 */
final class ExcludingZones {
  /** The roster is held weakly, since a metric may never be asked about again. */
  private record Found(WeakReference<Roster> roster, BitSet numbers) {}

  private final Map<String, Found> byMetric = new HashMap<>();

  synchronized BitSet in(Roster roster, String metric) {
    Found last = byMetric.get(metric);
    Roster earlier = last == null ? null : last.roster().get();
    BitSet numbers = new BitSet();
    if (last == null || earlier == null) {
      roster
          .onEveryCore()
          .filter(zone -> excludesAny(zone, metric))
          .toList()
          .forEach(zone -> numbers.set(zone.number()));
    } else {
      numbers.or(last.numbers());
      for (int number : roster.zonesUnlike(earlier)) {
        Zone zone = roster.zone(number);
        numbers.set(number, zone != null && excludesAny(zone, metric));
      }
    }
    if (byMetric.size() > Roster.METRICS_KEPT) {
      byMetric.clear();
    }
    byMetric.put(metric, new Found(new WeakReference<>(roster), numbers));
    return numbers;
  }

  private static boolean excludesAny(Zone zone, String metric) {
    return zone.countingFor(metric).cardinality() < zone.size();
  }
}
