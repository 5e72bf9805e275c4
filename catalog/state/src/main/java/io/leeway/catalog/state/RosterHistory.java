package io.leeway.catalog.state;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The roster through time. A change counts from a beat that is still some way off when it is
 * proposed, so that by then every coordinator and relay has it and they agree on the members.
 * {@link RosterSchedule} says what happens if they do not.
 */
public final class RosterHistory {
  private RosterSchedule schedule;
  private final Map<String, Integer> zoneByName = new HashMap<>();
  private final Map<String, Integer> zoneBySource;
  private final DerivedRosters derived = new DerivedRosters();
  private Amendments amendments = new Amendments();
  private DerivedRosters.@Nullable Records records;

  /** The revision that a change would be, and the beat from which it would count. */
  record Effect(long revision, long stampUs, long beatUs) {
    static Effect of(long revision, long stampUs, Timetable timetable) {
      return new Effect(
          revision, stampUs, timetable.beatAfter(stampUs + CatalogTimes.ROSTER_NOTICE_US));
    }

    Effect from(long startUs) {
      return new Effect(revision, stampUs, startUs);
    }
  }

  RosterHistory() {
    this(new RosterSchedule(Long.MIN_VALUE, Roster.EMPTY));
  }

  private RosterHistory(RosterSchedule schedule) {
    this.schedule = schedule;
    this.zoneBySource = new HashMap<>(2 * latest().sources());
  }

  /**
   * The roster to expect, which is certain only if {@link #isSettledAt}. Null for an instant too
   * far in the past.
   */
  public @Nullable Roster at(long instantUs) {
    return schedule.at(instantUs);
  }

  /** The same, without the changes that are only proposed. */
  public @Nullable Roster settledAt(long instantUs) {
    return schedule.settledAt(instantUs);
  }

  /**
   * Returns the roster that answers go by. That is the settled one with its amendments, and without
   * the maintenance that has ended by the instant.
   */
  public @Nullable Roster inForceAt(long instantUs) {
    Roster settled = settledAt(instantUs);
    return settled == null
        ? null
        : derived.at(settled, instantUs, amendments, requireNonNull(records));
  }

  /** Returns the same with the changes that are proposed, unless the first has missed its beat. */
  public @Nullable Roster expectedAt(long beatUs) {
    Roster expected = unsettledFromUs() < beatUs ? settledAt(beatUs) : at(beatUs);
    return expected == null
        ? null
        : derived.at(expected, beatUs, amendments, requireNonNull(records));
  }

  public Amendments amendments() {
    return amendments;
  }

  /** Returns a zone of the latest roster, with the latest of its amendments. */
  public Zone amended(Zone zone) {
    return amendments.latestOf(zone.number()).isEmpty()
        ? zone
        : derived.latest(zone, amendments, requireNonNull(records));
  }

  /** Returns the {@link #amended} zone of a server, which may have joined it unrecorded. */
  public @Nullable Zone homeOf(String source) {
    Zone recorded = zoneOf(source);
    int joined = recorded == null ? amendments.zoneJoinedBy(source) : -1;
    Zone home = joined < 0 ? null : latest().zone(joined);
    return home == null || amended(home).positionOf(source) < 0 ? recorded : amended(home);
  }

  /** Returns the slots of a zone that are occupied at any instant whose roster is still known. */
  public BitSet slotsInUse(Zone zone) {
    return schedule.slotsInUse(zone);
  }

  /** Takes the records by which amendments are judged. */
  void follow(DerivedRosters.Records latest) {
    records = latest;
  }

  /**
   * Takes over the amendments of the history that this one replaces, since no snapshot has them.
   */
  void succeed(RosterHistory replaced) {
    amendments = replaced.amendments;
    amendments.onRecordsChanged();
  }

  /** Whether no change that is only proposed could count at this instant. */
  public boolean isSettledAt(long instantUs) {
    return schedule.isSettledAt(instantUs);
  }

  /** Returns the beat of the first change that is only proposed, or the greatest time. */
  public long unsettledFromUs() {
    return schedule.unsettledFromUs();
  }

  /** Returns whether a change should have been settled by an instant, and has not been. */
  public boolean isOverdueAt(long instantUs) {
    return unsettledFromUs() <= instantUs - CatalogTimes.SETTLING_WAIT_US;
  }

  /** Returns the last revision up to which every change is settled, given the catalog's. */
  public long settledRevision(long latest) {
    return schedule.settledRevision(latest);
  }

  /** Whether a beat is sure to go by this version of the roster. */
  public boolean isSettledOn(long version, long instantUs) {
    Roster settled = unsettledFromUs() == instantUs ? null : inForceAt(instantUs);
    return settled != null && settled.version() == version;
  }

  /** Whether every change up to this revision of the catalog has been settled. */
  public boolean isSettledUpTo(long revision) {
    return schedule.isSettledUpTo(revision);
  }

  /** The beat from which a revision counts, or the proposed one if no other is known. */
  public long settledStartUs(long revision, long proposedUs) {
    return schedule.settledStartUs(revision, proposedUs);
  }

  /** With every change made so far, including those that do not count yet. */
  public Roster latest() {
    return schedule.latest();
  }

  /** In the latest roster. */
  int sources() {
    return zoneBySource.size();
  }

  /** The beat from which the latest roster counts. */
  public long latestStartUs() {
    return schedule.latestStartUs();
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

  /**
   * Returns whether a recent roster has a source, without searching the zones that are the same.
   */
  public boolean isIn(Roster recent, String source) {
    Zone home = zoneOf(source);
    return (home != null && recent.versionOf(home).positionOf(source) >= 0)
        || Arrays.stream(recent.zonesUnlike(latest()))
            .mapToObj(recent::zone)
            .anyMatch(zone -> zone != null && zone.positionOf(source) >= 0);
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
    return zone == null ? null : zone.member(zone.positionOf(source));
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
    List<Zone> zones = new ArrayList<>();
    for (RosterEdit.Draft draft : edit.drafts()) {
      Zone old = draft.zone();
      draft
          .changes()
          .forEach(
              (id, member) -> {
                if (member == null) {
                  zoneBySource.remove(id, old.number());
                } else {
                  zoneBySource.put(id, old.number());
                }
              });
      zoneByName.put(old.name(), old.number());
      zones.add(
          old.next(
              effect.revision(), draft.changes(), schedule.slotsInUse(old), maintenanceUntilUs));
    }
    if (!zones.isEmpty()) {
      advance(latest().withZones(effect.revision(), zones), effect);
    }
    return done(effect);
  }

  /** Settles the latest roster, and leaves the instants before its start without one. */
  void keepOnlyLatest() {
    schedule = new RosterSchedule(latestStartUs(), latest());
  }

  void settle(long revision, long seenUs, Timetable timetable) {
    schedule.settle(revision, seenUs, timetable);
  }

  /** Proposes the latest roster for an earlier beat than it has. */
  void reschedule(Effect effect) {
    schedule.propose(effect.revision(), effect.beatUs(), latest());
  }

  private void advance(Roster roster, Effect effect) {
    long startUs = Math.max(effect.beatUs(), latestStartUs());
    schedule.propose(effect.revision(), startUs, roster);
    amendments.onRecordsChanged();
  }

  private Outcome done(Effect effect) {
    return new Outcome(Kind.DONE, effect.revision(), latestStartUs(), "");
  }

  void write(SnapshotDraft draft) {
    draft.later(schedule.copy()::write);
  }

  static RosterHistory read(WireReader in) {
    RosterHistory history = new RosterHistory(RosterSchedule.read(in));
    for (Zone zone : history.latest().zones()) {
      history.zoneByName.put(zone.name(), zone.number());
      Integer number = zone.number();
      zone.members().forEach(member -> history.zoneBySource.put(member.id(), number));
    }
    return history;
  }
}
