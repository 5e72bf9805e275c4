package io.leeway.model.roster;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Pick;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The metrics and sources that count at some instant. Two coordinators with the same version agree
 * on every member of every query. A zone keeps its index for good, and a metric until it is
 * deleted.
 *
 * <p>It is immutable. Versions share the zones that they have in common. A {@link RosterScanner}
 * searches it.
 */
public final class Roster {
  public static final Roster EMPTY = new Roster(0, List.of(), ZoneList.EMPTY);
  public static final int MAX_SOURCES = 4_000_000;
  public static final int MAX_ZONES = 50_000;
  public static final int MAX_METRICS = 256;

  /** Holds a deleted metric's index until another takes it, so that no other metric's changes. */
  public static final Metric DELETED = new Metric("__deleted", "", 0, 1, 1);

  /** What is known of so many metrics is handed on, though some may have been deleted since. */
  static final int METRICS_KEPT = 2 * MAX_METRICS;

  private static final int SOURCES_FOR_ONE_CORE = 20_000;

  private final long version;
  private long revision;
  private final List<Metric> metrics;
  private final ZoneList zones;
  private ExcludingZones excluding = new ExcludingZones();
  private SharedNames names = new SharedNames();

  /** Built on demand, like a zone's indexes, so only for the coordinator's thread. */
  private final Map<String, BitSet> zonesExcludingByMetric = new HashMap<>();

  /** Built on demand, and only for the coordinator's thread. */
  private final Map<String, Set<String>> valuesByLabel = new HashMap<>();

  /* These are built on demand. Two threads that race build equal ones. */
  private volatile @Nullable List<Zone> zonesWithMaintenance;
  private volatile @Nullable List<Zone> zonesOfUnenrolled;
  private volatile int sources = -1;
  private int @Nullable [] sizes;

  Roster(long version, List<Metric> metrics, ZoneList zones) {
    this.version = version;
    this.revision = version;
    this.metrics = metrics;
    this.zones = zones;
  }

  public long version() {
    return version;
  }

  /** By index, so it may have {@link #DELETED} in some places. */
  public List<Metric> metrics() {
    return metrics;
  }

  /** The metrics as users know them. */
  public List<Metric> declaredMetrics() {
    return metrics.stream().filter(metric -> !metric.equals(DELETED)).toList();
  }

  public List<Zone> zones() {
    return zones;
  }

  public List<Zone> zonesWithMaintenance() {
    List<Zone> found = zonesWithMaintenance;
    if (found == null) {
      found = zones.stream().filter(Roster::hasMaintenance).toList();
      zonesWithMaintenance = found;
    }
    return found;
  }

  /** Returns the zones that hold the sources which are expected and not enrolled. */
  public List<Zone> zonesOfUnenrolled() {
    List<Zone> found = zonesOfUnenrolled;
    if (found == null) {
      found = zones.stream().filter(Zone::isOfUnenrolled).toList();
      zonesOfUnenrolled = found;
    }
    return found;
  }

  /** Whether some source has the gauge or may have it, in maintenance or not. */
  public boolean anyoneHas(String gauge) {
    return commonNames().anyHas(gauge);
  }

  /** Returns whether some source's agent has declared the gauge. */
  public boolean anyoneDeclares(String gauge) {
    return commonNames().anyDeclares(gauge);
  }

  /** Whether there are sources and none has the label, so that only series can have it. */
  public boolean lacksLabel(String label) {
    return !labelNames().isEmpty() && !labelNames().contains(label);
  }

  /** Returns whether a pick's shared term has all the members of the term that it stands for. */
  public boolean allows(Pick pick) {
    return !labelNames().contains(pick.label())
        || !valuesByLabel.computeIfAbsent(pick.label(), this::valuesOf).contains(pick.value());
  }

  private Set<String> valuesOf(String label) {
    Set<String> values = new HashSet<>();
    zones.forEach(zone -> values.addAll(zone.byValueOf(label).keySet()));
    return values;
  }

  /** The names of the labels that any source has. The caller must not change the set. */
  public Set<String> labelNames() {
    Set<String> found = names.labels;
    if (found == null) {
      found =
          onEveryCore()
              .filter(zone -> zone.size() > 0)
              .flatMap(zone -> zone.labelNames().stream())
              .collect(Collectors.toSet());
      names.labels = found;
    }
    return found;
  }

  public CommonNames commonNames() {
    CommonNames found = names.common;
    if (found == null) {
      found = CommonNames.ofAll(onEveryCore().map(Zone::commonNames).toList().stream());
      names.common = found;
    }
    return found;
  }

  /** Negative if there is no such metric. */
  public int metricIndex(String name) {
    for (int index = 0; index < metrics.size(); index++) {
      if (metrics.get(index).name().equals(name)) {
        return index;
      }
    }
    return -1;
  }

  public int sources() {
    if (sources < 0) {
      sources = zones.stream().mapToInt(Zone::size).sum();
    }
    return sources;
  }

  /** Returns a zone's size without the cost of fetching the zone. It is for one thread. */
  int sizeOf(int number) {
    if (sizes == null) {
      sizes = zones.stream().mapToInt(Zone::size).toArray();
    }
    return sizes[number];
  }

  /** Null if the zone was opened after this version. */
  public @Nullable Zone zone(int number) {
    return number < zones.size() ? zones.get(number) : null;
  }

  /** The zone as it is here: empty, if it was opened after this version. */
  public Zone versionOf(Zone zone) {
    Zone here = zone(zone.number());
    return here != null ? here : Zone.empty(zone.number(), zone.name());
  }

  /** Returns the catalog's revision that this version is, or is derived from. */
  public long revision() {
    return revision;
  }

  /** Returns the same with some zones {@linkplain Zone#derived derived}, under another version. */
  public Roster derived(long newVersion, List<Zone> others) {
    Roster next = withZones(newVersion, others);
    next.revision = revision;
    return next;
  }

  /**
   * Whether the end of a maintenance window has come by this instant. The roster then leaves out
   * sources that count again, so no answer may rely on it.
   */
  public boolean hasExpiredAt(long instantUs) {
    List<Zone> resting = zonesWithMaintenance();
    for (int index = 0; index < resting.size(); index++) {
      if (resting.get(index).firstExpiryUs() <= instantUs) {
        return true;
      }
    }
    return false;
  }

  public Roster withMetric(long newVersion, Metric metric) {
    List<Metric> changed = new ArrayList<>(metrics);
    int declaredAt = metricIndex(metric.name());
    int index = declaredAt < 0 ? metrics.indexOf(DELETED) : declaredAt;
    if (index < 0) {
      changed.add(metric);
    } else {
      changed.set(index, metric);
    }
    return new Roster(newVersion, List.copyOf(changed), zones);
  }

  public Roster withoutMetric(long newVersion, String name) {
    List<Metric> changed =
        metrics.stream().map(metric -> metric.name().equals(name) ? DELETED : metric).toList();
    return new Roster(newVersion, changed, zones);
  }

  /** Replaces a zone, or adds one whose number is the next. Nobody in it is in maintenance. */
  public Roster withZone(long newVersion, int number, String name, Collection<Member> members) {
    return withZone(newVersion, number, name, members, Map.of());
  }

  /**
   * The same, with maintenance.
   *
   * @param maintenanceUntilUs by source id, for those in maintenance
   */
  public Roster withZone(
      long newVersion,
      int number,
      String name,
      Collection<Member> members,
      Map<String, Long> maintenanceUntilUs) {
    return withZones(
        newVersion, List.of(new Zone(number, name, newVersion, members, maintenanceUntilUs)));
  }

  /** Replaces some zones, and adds those whose numbers are the next. */
  public Roster withZones(long newVersion, List<Zone> others) {
    Roster next = new Roster(newVersion, metrics, zones.with(others));
    int count = sources();
    boolean hasSameNames = true;
    for (Zone zone : others) {
      Zone before = versionOf(zone);
      hasSameNames &= before.sharesNamesWith(zone);
      count += zone.size() - before.size();
    }
    next.sources = count;
    // EMPTY is shared by all threads, so it hands on nothing that changes.
    if (!zones.isEmpty()) {
      next.excluding = excluding;
      next.names = hasSameNames ? names : next.names;
    }
    next.zonesWithMaintenance =
        next.renewed(zonesWithMaintenance(), others, Roster::hasMaintenance);
    next.zonesOfUnenrolled = next.renewed(zonesOfUnenrolled(), others, Zone::isOfUnenrolled);
    return next;
  }

  /** Returns the zones that pass a test, given those that did before some were replaced. */
  private List<Zone> renewed(List<Zone> passed, List<Zone> others, Predicate<Zone> test) {
    if (passed.isEmpty() && others.stream().noneMatch(test)) {
      return passed;
    }
    return Stream.concat(passed.stream(), others.stream().filter(test))
        .filter(zone -> zones.get(zone.number()) == zone)
        .distinct()
        .sorted(Comparator.comparingInt(Zone::number))
        .toList();
  }

  private static boolean hasMaintenance(Zone zone) {
    return !zone.maintenance().isEmpty();
  }

  /**
   * The numbers, rising, of the zones that are not the same version in both, or are in only one.
   */
  public int[] zonesUnlike(Roster other) {
    return zones.unlike(other.zones);
  }

  /** The numbers of the zones in which some source does not count for a metric. */
  BitSet zonesExcluding(String metric) {
    if (zones.isEmpty()) {
      // EMPTY is shared by all threads, so it must cache nothing.
      return new BitSet();
    }
    if (zonesExcludingByMetric.size() > METRICS_KEPT) {
      zonesExcludingByMetric.clear();
    }
    return zonesExcludingByMetric.computeIfAbsent(metric, first -> excluding.in(this, first));
  }

  /**
   * Returns the zones for work that reads every member. A large fleet's first queries need several
   * such passes, which would hold one thread for seconds.
   */
  Stream<Zone> onEveryCore() {
    return sources() < SOURCES_FOR_ONE_CORE ? zones.stream() : zones.parallelStream();
  }
}
