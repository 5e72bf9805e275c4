package io.leeway.workload;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What one pair of relays serves: a site, or several small ones.
 *
 * @param sources indexes into the fleet
 */
public record Zone(String name, List<Integer> sources) {
  /** A zone costs a few messages a beat whatever its size: a few percent of what 100 send. */
  public static final int DEFAULT_LEAST_SOURCES = 100;

  /**
   * Gives each site of at least {@code leastSources} a zone of its own, and gathers the others into
   * zones of that size. A site is never split. Every process gets the same result.
   */
  public static List<Zone> group(Fleet fleet, int leastSources) {
    return gather(sites(fleet), leastSources);
  }

  /** The same, within each region. */
  static List<Zone> groupByRegion(Fleet fleet, int leastSources) {
    Map<String, List<Zone>> sitesByRegion = new LinkedHashMap<>();
    for (Zone site : sites(fleet)) {
      String region = site.region(fleet);
      if (site.sources.stream().anyMatch(source -> !fleet.server(source).region().equals(region))) {
        throw new IllegalArgumentException("the site " + site.name + " is in several regions");
      }
      sitesByRegion.computeIfAbsent(region, name -> new ArrayList<>()).add(site);
    }
    return sitesByRegion.values().stream()
        .flatMap(sites -> gather(sites, leastSources).stream())
        .toList();
  }

  /** The region of its first source. */
  public String region(Fleet fleet) {
    return fleet.server(sources.get(0)).region();
  }

  /** Returns every value that its servers ever have of the labels which say where they are. */
  public SortedMap<String, List<String>> pins(Fleet fleet) {
    SortedMap<String, List<String>> pins = new TreeMap<>();
    for (String label : List.of(Server.SITE, Server.REGION)) {
      pins.put(
          label,
          sources.stream()
              .flatMap(source -> fleet.runsOf(source).stream())
              .map(server -> server.label(label))
              .distinct()
              .sorted()
              .toList());
    }
    pins.values().removeIf(values -> values.contains(""));
    return pins;
  }

  private static List<Zone> gather(List<Zone> sites, int leastSources) {
    List<Zone> zones = new ArrayList<>();
    List<Zone> gathered = new ArrayList<>();
    int gatheredSources = 0;
    for (Zone site : sites) {
      if (site.sources.size() >= leastSources) {
        zones.add(site);
        continue;
      }
      gathered.add(site);
      gatheredSources += site.sources.size();
      if (gatheredSources >= leastSources) {
        zones.add(shared(gathered));
        gathered.clear();
        gatheredSources = 0;
      }
    }
    if (!gathered.isEmpty()) {
      zones.add(shared(gathered));
    }
    return zones;
  }

  private static List<Zone> sites(Fleet fleet) {
    Map<String, List<Integer>> bySite = new LinkedHashMap<>();
    for (int source = 0; source < fleet.size(); source++) {
      bySite.computeIfAbsent(fleet.server(source).site(), site -> new ArrayList<>()).add(source);
    }
    return bySite.entrySet().stream()
        .map(site -> new Zone(site.getKey(), List.copyOf(site.getValue())))
        .toList();
  }

  private static Zone shared(List<Zone> sites) {
    String others = sites.size() == 1 ? "" : "-and-" + (sites.size() - 1);
    return new Zone(
        sites.get(0).name + others, sites.stream().flatMap(site -> site.sources.stream()).toList());
  }
}
