package io.leeway.coordinator.survey;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.frame.SurveyReply.RelayReport;
import io.leeway.coordinator.membership.NeededZones;
import io.leeway.model.membership.Pins;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Finds what each region would lack if it were cut off, and had to answer for itself. */
final class Regions {
  private static final String LABEL = "region";

  private final NeededZones needed = new NeededZones();

  /**
   * Returns the regions in order, or none if the fleet is all in one.
   *
   * @param connected by zone, the relays that its owner hears
   */
  List<Survey.Region> of(
      List<Zone> all, Map<String, List<RelayReport>> connected, Catalog catalog) {
    List<Zone> zones = all.stream().filter(zone -> !isGone(zone, catalog)).toList();
    SortedMap<String, List<Zone>> byRegion = new TreeMap<>();
    for (Zone zone : zones) {
      List<String> pinned = pinnedRegionsOf(zone, catalog);
      for (String region : pinned.isEmpty() ? zone.byValueOf(LABEL).keySet() : pinned) {
        byRegion.computeIfAbsent(region, first -> new ArrayList<>()).add(zone);
      }
    }
    byRegion.remove("");
    if (byRegion.size() < 2) {
      return List.of();
    }
    // Every region's queries need such zones.
    List<String> lackedByAll = new ArrayList<>();
    BitSet beyondTheirPins = needed.beyondTheirPins(catalog);
    note(lackedByAll, zones, zone -> pinnedRegionsOf(zone, catalog).isEmpty(), "a pinned region");
    note(
        lackedByAll,
        zones,
        zone -> beyondTheirPins.get(zone.number()),
        "pins that allow every enrolled server");
    List<Survey.Region> regions = new ArrayList<>();
    byRegion.forEach(
        (name, own) -> regions.add(describe(name, own, lackedByAll, connected, catalog)));
    return regions;
  }

  private static Survey.Region describe(
      String name,
      List<Zone> zones,
      List<String> lackedByAll,
      Map<String, List<RelayReport>> connected,
      Catalog catalog) {
    Placement placement = catalog.placement();
    List<String> coordinators =
        placement.coordinators().stream()
            .filter(CoordinatorEntry::active)
            .map(CoordinatorEntry::id)
            .filter(id -> zones.stream().anyMatch(zone -> placement.of(zone).isNextTo(id)))
            .toList();
    List<String> lacks = new ArrayList<>(lackedByAll);
    if (coordinators.isEmpty()) {
      lacks.add(
          "a coordinator within %d ms of a zone".formatted(CatalogTimes.DISTANCE_TOLERANCE_MS));
    }
    note(lacks, zones, zone -> pinnedRegionsOf(zone, catalog).size() > 1, "pins to one region");
    note(lacks, zones, zone -> !hasBothRelays(zone, connected, catalog), "two relays that are up");
    return new Survey.Region(name, zones.size(), coordinators, lacks);
  }

  private static boolean isGone(Zone zone, Catalog catalog) {
    Pins pins = catalog.fleet().runs().pinsOf(zone.name());
    return zone.size() == 0 && pins.allowNobody() && pins.byLabel().containsKey(LABEL);
  }

  /** Returns none if the zone may have a server without a region, whose series may have any. */
  private static List<String> pinnedRegionsOf(Zone zone, Catalog catalog) {
    List<String> values =
        catalog.fleet().runs().pinsOf(zone.name()).byLabel().getOrDefault(LABEL, List.of());
    return values.contains("") ? List.of() : values;
  }

  private static boolean hasBothRelays(
      Zone zone, Map<String, List<RelayReport>> connected, Catalog catalog) {
    List<String> known = catalog.knownRelays().of(zone.name());
    return known.size() > 1
        && connected.getOrDefault(zone.name(), List.of()).stream()
            .map(RelayReport::id)
            .toList()
            .containsAll(known);
  }

  private static void note(
      List<String> lacks, List<Zone> zones, Predicate<Zone> test, String what) {
    List<String> names = zones.stream().filter(test).map(Zone::name).toList();
    if (!names.isEmpty()) {
      String others = names.size() == 1 ? "" : " and %d more".formatted(names.size() - 1);
      lacks.add("%s in zone %s%s".formatted(what, names.get(0), others));
    }
  }
}
