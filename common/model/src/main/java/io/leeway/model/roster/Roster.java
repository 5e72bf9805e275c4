package io.leeway.model.roster;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The metrics and sources that count at some instant. Two coordinators with the same version agree
 * on every member of every query. Metrics and zones keep their index for good.
 *
 * <p>Versions that are made from one another share indexes, which are built on demand, and the
 * {@link Progress} that is told of long searches. So they must all be searched on one thread.
 */
public final class Roster {
  public static final Roster EMPTY = empty(Progress.IGNORED);
  public static final int MAX_SOURCES = 4_000_000;
  public static final int MAX_ZONES = 50_000;
  public static final int MAX_METRICS = 256;

  private final long version;
  private final List<Metric> metrics;
  private final Zone[] byNumber;
  private final List<Zone> zones;
  private final Map<String, ZoneIndex> indexByLabel;
  private final Progress progress;

  private Roster(
      long version,
      List<Metric> metrics,
      Zone[] byNumber,
      Map<String, ZoneIndex> indexByLabel,
      Progress progress) {
    this.version = version;
    this.metrics = metrics;
    this.byNumber = byNumber;
    this.zones = Collections.unmodifiableList(Arrays.asList(byNumber));
    this.indexByLabel = indexByLabel;
    this.progress = progress;
  }

  public static Roster empty(Progress progress) {
    return new Roster(0, List.of(), new Zone[0], Map.of(), progress);
  }

  public long version() {
    return version;
  }

  public List<Metric> metrics() {
    return metrics;
  }

  public List<Zone> zones() {
    return zones;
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
    return zones.stream().mapToInt(Zone::size).sum();
  }

  /**
   * What it costs to find a selector's members: instructions, times the values that they run on.
   */
  public long matchingCost(Selector selector) {
    long cost = 0;
    for (Matcher matcher : selector.matchers()) {
      for (Zone zone : matcher.instructions() == 0 ? List.<Zone>of() : zones) {
        cost += (long) matcher.instructions() * zone.byValueOf(matcher.label()).size();
        progress.onStep();
      }
    }
    return cost;
  }

  /** Null if the zone was opened after this version. */
  public @Nullable Zone zone(int number) {
    return number < byNumber.length ? byNumber[number] : null;
  }

  /** The zone as it is here: empty, if it was opened after this version. */
  public Zone versionOf(Zone zone) {
    Zone here = zone(zone.number());
    return here != null ? here : new Zone(zone.number(), zone.name(), 0, List.of());
  }

  public Roster withMetric(long newVersion, Metric metric) {
    List<Metric> changed = new ArrayList<>(metrics);
    int index = metricIndex(metric.name());
    if (index < 0) {
      changed.add(metric);
    } else {
      changed.set(index, metric);
    }
    return next(newVersion, List.copyOf(changed), byNumber);
  }

  /** Replaces a zone, or adds one whose number is the next. */
  public Roster withZone(long newVersion, int number, String name, Collection<Member> members) {
    Zone[] changed = Arrays.copyOf(byNumber, Math.max(byNumber.length, number + 1));
    changed[number] = new Zone(number, name, newVersion, members);
    return next(newVersion, metrics, changed);
  }

  public void write(WireWriter out) {
    out.unsigned(version).list(metrics, Metric::write).unsigned(byNumber.length);
    for (Zone zone : byNumber) {
      zone.write(out);
      progress.onStep();
    }
  }

  public static Roster read(WireReader in, Progress progress) {
    long version = in.unsigned();
    List<Metric> metrics = in.list(Metric::read);
    Zone[] zones = new Zone[in.length()];
    for (int number = 0; number < zones.length; number++) {
      zones[number] = Zone.read(in);
      WireReader.require(zones[number].number() == number, "a zone is out of place");
      progress.onStep();
    }
    return empty(progress).next(version, metrics, zones);
  }

  /** To be told of each step of any work that goes through the whole of it. */
  public Progress progress() {
    return progress;
  }

  /**
   * The numbers, rising, of the zones that are not the same version in both, or are in only one.
   */
  int[] zonesUnlike(Roster other) {
    IntList unlike = new IntArrayList();
    for (int number = 0; number < Math.max(byNumber.length, other.byNumber.length); number++) {
      if (zone(number) != other.zone(number)) {
        unlike.add(number);
      }
    }
    return unlike.toIntArray();
  }

  /** The numbers, rising, of some zones outside which the selector has no members. */
  int[] zonesToSearchFor(Selector selector) {
    IntList fewest = null;
    for (Matcher matcher : selector.matchers()) {
      String value = matcher.onlyValue();
      if (value != null && byNumber.length > 0) {
        IntList having = zonesWith(matcher.label(), value);
        fewest = fewest == null || having.size() < fewest.size() ? having : fewest;
      }
    }
    return fewest == null ? zonesUnlike(EMPTY) : fewest.intStream().sorted().toArray();
  }

  /** An index is kept only for a label that some source has, since clients can make up names. */
  private IntList zonesWith(String label, String value) {
    ZoneIndex index = indexByLabel.computeIfAbsent(label, ZoneIndex::new);
    IntList having = index.zonesWith(value, this);
    if (index.hasOnlyEmptyValue()) {
      indexByLabel.remove(label);
    }
    return having;
  }

  /** One with no zones has no indexes to share, so that it can be a constant. */
  private Roster next(long newVersion, List<Metric> newMetrics, Zone[] newZones) {
    Map<String, ZoneIndex> indexes = byNumber.length == 0 ? new HashMap<>() : indexByLabel;
    return new Roster(newVersion, newMetrics, newZones, indexes, progress);
  }
}
