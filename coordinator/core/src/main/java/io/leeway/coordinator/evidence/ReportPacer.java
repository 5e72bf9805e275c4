package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.LastReport;
import io.leeway.link.evidence.LastReports;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Paces the last reports that one coordinator sends its peers, over all its zones together. They go
 * ahead of partials on the same links, and a region's weigh tens of megabytes.
 *
 * <p>Only values wait. The peers are told at once that a report is pending, so they never hold one
 * that is outdated.
 */
final class ReportPacer {
  /**
   * So much may go ahead of a beat's partials, or in a greeting, and as much after the beat has
   * closed. It is enough for one site.
   */
  private static final long BYTES_AT_ONCE = 2 << 20;

  /** The reports of a zone's few dead servers never wait behind those of other zones. */
  private static final long BYTES_OF_A_FEW = 32 << 10;

  /** By zone, the servers whose reports the peers have as pending. */
  private final Map<Integer, Set<String>> owed = new TreeMap<>();

  private long bytesLeft = BYTES_AT_ONCE;

  /** Returns what to send now for some changes of a zone. */
  ReportChanges pace(int zone, LastReports.Changes changes) {
    Set<String> waiting = owed.get(zone);
    if (waiting != null) {
      changes.told().forEach(report -> waiting.remove(report.server()));
    }
    long weight =
        changes.told().stream().filter(LastReport::hasValues).mapToLong(LastReport::weight).sum();
    if (weight > Math.max(bytesLeft, BYTES_OF_A_FEW)) {
      return defer(zone, changes);
    }
    bytesLeft -= weight;
    return new ReportChanges(/* first= */ false, zone, changes);
  }

  /** Returns what a peer on a new link is told of some zones, the lightest first. */
  List<ReportChanges> greeting(Map<Integer, LastReports> byZone) {
    List<Integer> zones = new ArrayList<>(new TreeMap<>(byZone).keySet());
    zones.sort(Comparator.comparingLong(zone -> reportsOf(byZone, zone).weight()));
    List<ReportChanges> frames = new ArrayList<>();
    long bytes = 0;
    for (int zone : zones) {
      LastReports.Changes all = reportsOf(byZone, zone).changesSince(LastReports.NONE);
      bytes += all.weight();
      frames.add(
          bytes <= BYTES_AT_ONCE
              ? new ReportChanges(/* first= */ false, zone, all)
              : defer(zone, all));
    }
    return frames;
  }

  /**
   * Returns the reports whose turn has come at the close of a beat. Each zone's go together if they
   * fit, since every term adds up a zone's reports again whenever they change.
   */
  List<ReportChanges> takeDue(Map<Integer, LastReports> byZone) {
    owed.forEach(
        (zone, servers) -> servers.removeIf(server -> reportsOf(byZone, zone).of(server) == null));
    List<Map.Entry<Integer, Set<String>>> zones = new ArrayList<>(owed.entrySet());
    zones.sort(Comparator.comparingInt(zone -> zone.getValue().size()));
    List<ReportChanges> frames = new ArrayList<>();
    long bytes = 0;
    for (Map.Entry<Integer, Set<String>> zone : zones) {
      List<LastReport> told = new ArrayList<>();
      for (LastReport report : reportsOf(byZone, zone.getKey()).all()) {
        if (bytes < BYTES_AT_ONCE && zone.getValue().remove(report.server())) {
          bytes += report.weight();
          told.add(report);
        }
      }
      if (!told.isEmpty()) {
        frames.add(
            new ReportChanges(
                /* first= */ false, zone.getKey(), new LastReports.Changes(told, List.of())));
      }
    }
    owed.values().removeIf(Set::isEmpty);
    bytesLeft = bytes < BYTES_AT_ONCE ? BYTES_AT_ONCE : 0;
    return frames;
  }

  boolean isDone() {
    return owed.isEmpty();
  }

  private ReportChanges defer(int zone, LastReports.Changes changes) {
    List<LastReport> told = new ArrayList<>();
    for (LastReport report : changes.told()) {
      if (report.hasValues()) {
        owed.computeIfAbsent(zone, first -> new HashSet<>()).add(report.server());
      }
      told.add(report.hasValues() ? LastReport.pending(report.server()) : report);
    }
    return new ReportChanges(
        /* first= */ false, zone, new LastReports.Changes(told, changes.withdrawn()));
  }

  private static LastReports reportsOf(Map<Integer, LastReports> byZone, int zone) {
    return byZone.getOrDefault(zone, LastReports.NONE);
  }
}
