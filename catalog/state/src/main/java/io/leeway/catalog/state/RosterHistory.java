package io.leeway.catalog.state;

import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.RosterScanner;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The roster through time. A change counts from a beat that is still some way off when it is
 * proposed, so that by then every coordinator and relay has it and they agree on the members.
 */
public final class RosterHistory {

  /** Longer than any instant is worked on after the change that replaces its roster is made. */
  private static final int VERSIONS_KEPT = 4;

  private final NavigableMap<Long, Roster> byStart = new TreeMap<>();
  private final Map<String, Integer> zoneByName = new HashMap<>();
  private final Map<String, Integer> zoneBySource = new HashMap<>();

  /** The revision that a change would be, and the beat from which it would count. */
  record Effect(long revision, long beatUs) {
    static Effect of(long revision, long stampUs, Timetable timetable) {
      return new Effect(revision, timetable.beatAfter(stampUs + CatalogTimes.ROSTER_NOTICE_US));
    }
  }

  RosterHistory() {
    this(Long.MIN_VALUE, Roster.EMPTY);
  }

  private RosterHistory(long startUs, Roster roster) {
    byStart.put(startUs, roster);
  }

  /** Null for an instant too far in the past. */
  public @Nullable Roster at(long instantUs) {
    Map.Entry<Long, Roster> entry = byStart.floorEntry(instantUs);
    return entry == null ? null : entry.getValue();
  }

  /** With every change made so far, including those that do not count yet. */
  public Roster latest() {
    return byStart.lastEntry().getValue();
  }

  /** In the latest roster. */
  int sources() {
    return zoneBySource.size();
  }

  /** The beat from which the latest roster counts. */
  public long latestStartUs() {
    return byStart.lastKey();
  }

  /** In the latest roster. */
  public @Nullable Zone zoneNamed(String name) {
    Integer number = zoneByName.get(name);
    return number == null ? null : latest().zone(number);
  }

  /** In the latest roster. */
  public @Nullable Zone zoneOf(String source) {
    Integer number = zoneBySource.get(source);
    return number == null ? null : latest().zone(number);
  }

  Outcome declare(Metric metric, Effect effect) {
    if (metric.name().equals(Roster.DELETED.name())) {
      return Outcome.failed(Kind.INVALID, "the metric name " + metric.name() + " is reserved");
    }
    List<Metric> metrics = latest().declaredMetrics();
    if (latest().metricIndex(metric.name()) < 0 && metrics.size() >= Roster.MAX_METRICS) {
      return Outcome.failed(Kind.INVALID, "at most " + Roster.MAX_METRICS + " metrics are allowed");
    }
    if (!metrics.contains(metric)) {
      advance(latest().withMetric(effect.revision(), metric), effect);
    }
    return done(effect);
  }

  Outcome deleteMetric(String name, Effect effect) {
    if (latest().metricIndex(name) >= 0) {
      advance(latest().withoutMetric(effect.revision(), name), effect);
    }
    return done(effect);
  }

  /** In the latest roster. */
  public @Nullable Member member(String source) {
    Zone zone = zoneOf(source);
    return zone == null ? null : zone.members().get(zone.positionOf(source));
  }

  /** Whether it is in the latest roster because its agent applied, and not only as expected. */
  public boolean isEnrolled(String source) {
    Zone zone = zoneOf(source);
    return zone != null && !zone.isOfUnenrolled();
  }

  /** Leaves out any that is not in the latest roster. */
  Map<Zone, List<String>> groupByZone(List<String> sources) {
    Map<Zone, List<String>> byZone = new LinkedHashMap<>();
    for (String source : sources) {
      Zone zone = zoneOf(source);
      if (zone != null) {
        byZone.computeIfAbsent(zone, first -> new ArrayList<>()).add(source);
      }
    }
    return byZone;
  }

  /** Makes a new version of the roster, unless the edit changes nothing. */
  Outcome commit(RosterEdit edit, Map<String, Long> maintenanceUntilUs, Effect effect) {
    Roster roster = latest();
    for (RosterEdit.Draft draft : edit.drafts()) {
      Zone old = latest().zone(draft.number());
      if (old != null) {
        old.members().forEach(member -> zoneBySource.remove(member.id(), draft.number()));
      }
      draft.members().keySet().forEach(id -> zoneBySource.put(id, draft.number()));
      zoneByName.put(draft.name(), draft.number());
      roster =
          roster.withZone(
              effect.revision(),
              draft.number(),
              draft.name(),
              draft.members().values(),
              maintenanceUntilUs);
    }
    if (roster != latest()) {
      advance(roster, effect);
    }
    return done(effect);
  }

  private void advance(Roster roster, Effect effect) {
    byStart.put(Math.max(effect.beatUs(), byStart.lastKey()), roster);
    if (byStart.size() > VERSIONS_KEPT) {
      byStart.pollFirstEntry();
    }
  }

  private Outcome done(Effect effect) {
    return new Outcome(Kind.DONE, effect.revision(), byStart.lastKey(), "");
  }

  /** Only the latest roster is written, so a reader cannot answer for instants before it starts. */
  void write(WireWriter out, RosterScanner scanner) {
    scanner.write(latest(), out.signed(byStart.lastKey()));
  }

  static RosterHistory read(WireReader in, RosterScanner scanner) {
    RosterHistory history = new RosterHistory(in.signed(), scanner.read(in));
    for (Zone zone : scanner.scan(history.latest().zones())) {
      history.zoneByName.put(zone.name(), zone.number());
      zone.members().forEach(member -> history.zoneBySource.put(member.id(), zone.number()));
    }
    return history;
  }
}
