package io.leeway.coordinator.terms;

import io.leeway.model.formula.Labels;
import io.leeway.model.query.RecordedName;
import io.leeway.protocol.expression.NameSeries;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The groups that a {@linkplain RecordedName#watch watch} has lately had. */
public final class Sightings {
  /** With more groups than this, a name stops its readers whatever they test. */
  private static final int MOST_TESTED = 128;

  /** The instant at which each group was last seen, by its word. */
  private final Map<String, Map<Labels, Long>> byWord = new HashMap<>();

  private long lifetimeUs;

  /** Each counts for the instants that are no further from its own than the lifetime. */
  public void add(List<Labels> groups, long instantUs, long newLifetimeUs) {
    lifetimeUs = newLifetimeUs;
    byWord.values().forEach(seen -> seen.values().removeIf(atUs -> !isNear(atUs, instantUs)));
    byWord.values().removeIf(Map::isEmpty);
    for (Labels group : groups) {
      byWord
          .computeIfAbsent(group.get(NameSeries.WORD), first -> new HashMap<>())
          .put(group, instantUs);
    }
  }

  boolean include(RecordedName name, long instantUs) {
    Map<Labels, Long> seen = byWord.getOrDefault(name.word(), Map.of());
    return seen.entrySet().stream()
        .filter(one -> isNear(one.getValue(), instantUs))
        .anyMatch(one -> seen.size() > MOST_TESTED || name.mayRead(one.getKey()));
  }

  private boolean isNear(long atUs, long instantUs) {
    return Math.abs(atUs - instantUs) <= lifetimeUs;
  }
}
