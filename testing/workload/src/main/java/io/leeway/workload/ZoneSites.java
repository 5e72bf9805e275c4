package io.leeway.workload;

import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Turns the zones that an answer names as unheard into sites, which is what the judge knows. */
public final class ZoneSites {
  /** An answer names no more zones than this, in the order of their names. */
  static final int MOST_NAMED = 100;

  private final NavigableMap<String, List<String>> byZone = new TreeMap<>();

  public ZoneSites(Fleet fleet, List<Zone> zones) {
    for (Zone zone : zones) {
      byZone.put(
          zone.name(),
          zone.sources().stream().map(fleet::server).map(Server::site).distinct().toList());
    }
  }

  /** Returns the sites of the named zones, and of any for which a full list had no room. */
  public List<String> of(List<String> named) {
    Stream<String> beyond =
        named.size() == MOST_NAMED
            ? byZone.tailMap(Collections.max(named), false).keySet().stream()
            : Stream.empty();
    return Stream.concat(named.stream(), beyond)
        .flatMap(zone -> byZone.getOrDefault(zone, List.of()).stream())
        .toList();
  }
}
