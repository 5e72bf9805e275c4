package io.leeway.catalog.state;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The maintenance windows, and the limits on who may start which. */
public final class Maintenance {
  private static final int MAX_WINDOWS = 10_000;

  // Tokens that are not an administrator's can together hide only so much of the fleet.
  private static final Share DEPLOYS_OF_A_ZONE = new Share(25);
  private static final Share DEPLOYS_OF_THE_FLEET = new Share(10);

  private final SortedMap<String, MaintenanceWindow> byName = new TreeMap<>();

  /** The zone that each source was last enrolled in when a deploy token took it out. */
  private final SortedMap<String, String> zoneBySource = new TreeMap<>();

  private final ExpiredWindows expired = new ExpiredWindows();

  // These follow from the windows. A change of one window looks only at its own sources.
  private final Map<String, Long> untilUsBySource = new HashMap<>();
  private final Map<String, List<MaintenanceWindow>> windowsBySource = new HashMap<>();
  private final Map<String, MaintenanceWindow> deploysByName = new HashMap<>();
  private final NavigableSet<MaintenanceWindow> byEnd =
      new TreeSet<>(
          comparingLong(MaintenanceWindow::untilUs).thenComparing(MaintenanceWindow::name));

  /** By name. */
  public SortedMap<String, MaintenanceWindow> windows() {
    return Collections.unmodifiableSortedMap(byName);
  }

  /** Of any window, or the largest long if there is none. */
  public long firstEndUs() {
    return byEnd.isEmpty() ? Long.MAX_VALUE : byEnd.first().untilUs();
  }

  ExpiredWindows expired() {
    return expired;
  }

  /** A source that is in several windows is out until the last of them ends. */
  Map<String, Long> untilUsBySource() {
    return untilUsBySource;
  }

  /** Returns whether a window has the source at an instant, even if the source has no record. */
  public boolean holds(String source, long instantUs) {
    return windowsBySource.getOrDefault(source, List.of()).stream()
        .anyMatch(window -> expired.isInForce(window, instantUs));
  }

  /** Whether a token may replace or end the window of this name, if there is one. */
  boolean mayChange(String name, String owner) {
    MaintenanceWindow window = byName.get(name);
    return window == null || owner.isEmpty() || window.owner().equals(owner);
  }

  /** Why a token may not ask for so long, or null if it may. */
  static @Nullable String problemWithDuration(long durationUs, String owner) {
    long longestUs =
        owner.isEmpty() ? CatalogTimes.LONGEST_MAINTENANCE_US : CatalogTimes.LONGEST_DEPLOY_US;
    return durationUs > 0 && durationUs <= longestUs
        ? null
        : "the duration must be above zero, and for this token at most %d hours"
            .formatted(Duration.of(longestUs, ChronoUnit.MICROS).toHours());
  }

  /** Which limit a window would break, or null if none. */
  @Nullable String problemWith(MaintenanceWindow window, RosterHistory rosters) {
    if (byName.size() >= MAX_WINDOWS && !byName.containsKey(window.name())) {
      return "there are " + MAX_WINDOWS + " maintenance windows; end some";
    }
    return window.owner().isEmpty() ? null : problemWithDeploy(window, rosters);
  }

  private @Nullable String problemWithDeploy(MaintenanceWindow window, RosterHistory rosters) {
    List<String> out = new ArrayList<>(window.sources());
    for (MaintenanceWindow other : deploysByName.values()) {
      if (!other.name().equals(window.name())) {
        out.addAll(other.sources());
      }
    }
    if (out.size() > DEPLOYS_OF_THE_FLEET.of(rosters.sources())) {
      return tooMany(out.size(), "the fleet", DEPLOYS_OF_THE_FLEET.of(rosters.sources()));
    }

    Map<Zone, List<String>> outByZone = rosters.groupByZone(out);
    Map<String, Long> retiredByZone = countRetiredByZone(out, rosters);
    for (Zone zone : rosters.groupByZone(window.sources()).keySet()) {
      int retired = retiredByZone.getOrDefault(zone.name(), 0L).intValue();
      int count = outByZone.getOrDefault(zone, List.of()).size() + retired;
      int allowed = DEPLOYS_OF_A_ZONE.of(zone.size() + retired);
      if (count > allowed) {
        return tooMany(count, "zone " + zone.name(), allowed);
      }
    }
    return null;
  }

  /** A server that retires as it stops is still in maintenance when it comes back to its zone. */
  private Map<String, Long> countRetiredByZone(List<String> out, RosterHistory rosters) {
    return out.stream()
        .filter(id -> !rosters.isEnrolled(id) && zoneBySource.containsKey(id))
        .collect(Collectors.groupingBy(zoneBySource::get, Collectors.counting()));
  }

  /** Remembers where the sources of a deploy's window are, in case they retire during it. */
  void noteZones(MaintenanceWindow window, RosterHistory rosters) {
    if (!window.owner().isEmpty()) {
      rosters
          .groupByZone(window.sources().stream().filter(rosters::isEnrolled).toList())
          .forEach((zone, ids) -> ids.forEach(id -> zoneBySource.put(id, zone.name())));
    }
  }

  /**
   * A source that was in no zone, or in another, when a deploy token took it out has not been
   * counted against this one. It leaves the deploys' windows if the zone's share has no room for
   * it.
   *
   * @param enrolling the sources that are about to join the zone
   */
  void admit(List<String> enrolling, String zone, RosterHistory rosters) {
    List<String> held = enrolling.stream().filter(untilUsBySource::containsKey).toList();
    if (held.isEmpty()) {
      return;
    }
    Collection<MaintenanceWindow> deploys = deploysByName.values();
    Set<String> out = new HashSet<>();
    deploys.forEach(window -> out.addAll(window.sources()));
    List<String> counted = out.stream().filter(id -> zone.equals(zoneBySource.get(id))).toList();
    Set<String> absent = new HashSet<>(enrolling);
    counted.stream().filter(id -> !rosters.isEnrolled(id)).forEach(absent::add);
    Zone known = rosters.zoneNamed(zone);
    int room =
        DEPLOYS_OF_A_ZONE.of((known == null ? 0 : known.size()) + absent.size()) - counted.size();
    Set<String> released = new HashSet<>();
    for (String id : held) {
      boolean isUncounted = out.contains(id) && !zone.equals(zoneBySource.get(id));
      if (isUncounted && room-- > 0) {
        zoneBySource.put(id, zone);
      } else if (isUncounted) {
        released.add(id);
      }
    }
    replace(
        List.of(),
        deploys.stream()
            .filter(window -> window.sources().stream().anyMatch(released::contains))
            .map(window -> window.without(released))
            .toList());
  }

  private static String tooMany(int count, String where, int allowed) {
    return "deploy tokens would have %d sources of %s in maintenance, and may have %d; take fewer, wait for a window to end, or use an admin token"
        .formatted(count, where, allowed);
  }

  /**
   * Puts back the expired windows that are in force at a beat, as far as the limits allow. Returns
   * their sources.
   */
  Set<String> putBackExpired(long beatUs, RosterHistory rosters) {
    Set<String> sources = new HashSet<>();
    for (MaintenanceWindow window : expired.inForceAt(beatUs)) {
      if (problemWith(window, rosters) == null) {
        expired.onStarted(window.name(), beatUs);
        noteZones(window, rosters);
        replace(List.of(), List.of(window));
        sources.addAll(window.sources());
      }
    }
    return sources;
  }

  /**
   * Removes the windows of some names, and then adds or replaces others. Returns the sources whose
   * maintenance changed.
   */
  Set<String> replace(List<String> removed, List<MaintenanceWindow> added) {
    Set<String> touched = new HashSet<>();
    removed.forEach(name -> touched.addAll(remove(name)));
    for (MaintenanceWindow window : added) {
      touched.addAll(remove(window.name()));
      touched.addAll(window.sources());
      add(window);
    }
    touched.removeIf(id -> !updateEndOf(id));
    return touched;
  }

  /** Returns the sources that the window had. */
  private List<String> remove(String name) {
    MaintenanceWindow window = byName.remove(name);
    if (window == null) {
      return List.of();
    }
    deploysByName.remove(name);
    byEnd.remove(window);
    for (String id : window.sources()) {
      requireNonNull(windowsBySource.get(id)).removeIf(other -> other.name().equals(name));
    }
    return window.sources();
  }

  private void add(MaintenanceWindow window) {
    byName.put(window.name(), window);
    byEnd.add(window);
    if (!window.owner().isEmpty()) {
      deploysByName.put(window.name(), window);
    }
    for (String id : window.sources()) {
      windowsBySource.computeIfAbsent(id, first -> new ArrayList<>(1)).add(window);
    }
  }

  /** Returns whether the source's end has changed. */
  private boolean updateEndOf(String id) {
    List<MaintenanceWindow> windows = requireNonNull(windowsBySource.get(id));
    if (windows.isEmpty()) {
      windowsBySource.remove(id);
      zoneBySource.remove(id);
      return untilUsBySource.remove(id) != null;
    }
    Long untilUs = windows.stream().mapToLong(MaintenanceWindow::untilUs).max().orElseThrow();
    return !untilUs.equals(untilUsBySource.put(id, untilUs));
  }

  void write(WireWriter out) {
    out.list(byName.values(), MaintenanceWindow::write);
    out.list(zoneBySource.entrySet(), (one, o) -> o.text(one.getKey()).text(one.getValue()));
    expired.write(out);
  }

  void read(WireReader in) {
    replace(List.copyOf(byName.keySet()), in.list(MaintenanceWindow::read));
    for (int left = in.length(); left > 0; left--) {
      zoneBySource.put(in.text(), in.text());
    }
    expired.read(in);
  }
}
