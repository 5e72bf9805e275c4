package io.leeway.catalog.state;

import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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
  private Map<String, Long> untilUsBySource = Map.of();
  private Map<String, List<MaintenanceWindow>> windowsBySource = Map.of();
  private long firstEndUs = Long.MAX_VALUE;

  /** By name. */
  public SortedMap<String, MaintenanceWindow> windows() {
    return Collections.unmodifiableSortedMap(byName);
  }

  /** Of any window, or the largest long if there is none. */
  public long firstEndUs() {
    return firstEndUs;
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
    byName.values().stream()
        .filter(other -> !other.owner().isEmpty() && !other.name().equals(window.name()))
        .forEach(other -> out.addAll(other.sources()));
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
        .filter(id -> zoneBySource.containsKey(id) && !rosters.isEnrolled(id))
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
    List<MaintenanceWindow> deploys =
        byName.values().stream().filter(window -> !window.owner().isEmpty()).toList();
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
    replace(window -> false, deploys.stream().map(window -> window.without(released)).toList());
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
        byName.put(window.name(), window);
        sources.addAll(window.sources());
      }
    }
    replace(window -> false, List.of());
    return sources;
  }

  /** Removes some windows and then adds others. Returns the sources whose maintenance changed. */
  Set<String> replace(Predicate<MaintenanceWindow> removed, List<MaintenanceWindow> added) {
    byName.values().removeIf(removed);
    added.forEach(window -> byName.put(window.name(), window));
    Map<String, Long> before = untilUsBySource;
    untilUsBySource = new HashMap<>();
    windowsBySource = new HashMap<>();
    firstEndUs = Long.MAX_VALUE;
    for (MaintenanceWindow window : byName.values()) {
      for (String id : window.sources()) {
        untilUsBySource.merge(id, window.untilUs(), Math::max);
        windowsBySource.computeIfAbsent(id, first -> new ArrayList<>(1)).add(window);
      }
      firstEndUs = Math.min(firstEndUs, window.untilUs());
    }
    zoneBySource.keySet().retainAll(untilUsBySource.keySet());
    return Stream.concat(before.keySet().stream(), untilUsBySource.keySet().stream())
        .filter(id -> !Objects.equals(before.get(id), untilUsBySource.get(id)))
        .collect(Collectors.toSet());
  }

  void write(WireWriter out) {
    out.list(byName.values(), MaintenanceWindow::write);
    out.list(zoneBySource.entrySet(), (one, o) -> o.text(one.getKey()).text(one.getValue()));
    expired.write(out);
  }

  void read(WireReader in) {
    replace(window -> true, in.list(MaintenanceWindow::read));
    for (int left = in.length(); left > 0; left--) {
      zoneBySource.put(in.text(), in.text());
    }
    expired.read(in);
  }
}
