package io.leeway.core.roster;

import io.leeway.core.metric.Metric;
import io.leeway.core.query.Matcher;
import io.leeway.core.query.Selector;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The metrics and sources that count at some instant. Two coordinators with the same version agree
 * on every member of every query. Metrics and zones keep their index for good.
 */
public record Roster(long version, List<Metric> metrics, List<Zone> zones) {
  public static final Roster EMPTY = new Roster(0, List.of(), List.of());
  public static final int MAX_SOURCES = 4_000_000;
  public static final int MAX_ZONES = 50_000;
  public static final int MAX_METRICS = 256;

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
      }
    }
    return cost;
  }

  /** Null if the zone was opened after this version. */
  public @Nullable Zone zone(int number) {
    return number < zones.size() ? zones.get(number) : null;
  }

  /** The zone as it is here: empty, if it was opened after this version. */
  public Zone versionOf(Zone zone) {
    Zone here = zone(zone.number());
    return here != null ? here : new Zone(zone.number(), zone.name(), 0, List.of());
  }

  public Roster withMetric(long newVersion, Metric metric) {
    int index = metricIndex(metric.name());
    return new Roster(newVersion, with(metrics, index < 0 ? metrics.size() : index, metric), zones);
  }

  /** Replaces a zone, or adds one whose number is the next. */
  public Roster withZone(long newVersion, int number, String name, Collection<Member> members) {
    Zone zone = new Zone(number, name, newVersion, members);
    return new Roster(newVersion, metrics, with(zones, number, zone));
  }

  public void write(WireWriter out) {
    out.unsigned(version).list(metrics, Metric::write).list(zones, Zone::write);
  }

  public static Roster read(WireReader in) {
    Roster roster = new Roster(in.unsigned(), in.list(Metric::read), in.list(Zone::read));
    for (int number = 0; number < roster.zones.size(); number++) {
      WireReader.require(roster.zones.get(number).number() == number, "a zone is out of place");
    }
    return roster;
  }

  private static <T> List<T> with(List<T> items, int index, T item) {
    List<T> copy = new ArrayList<>(items);
    if (index == copy.size()) {
      copy.add(item);
    } else {
      copy.set(index, item);
    }
    return Collections.unmodifiableList(copy);
  }
}
