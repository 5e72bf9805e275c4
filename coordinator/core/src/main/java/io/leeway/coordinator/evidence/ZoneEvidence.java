package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.link.evidence.Claims;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.GroupReport.Extremum;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.PoolPlan.Band;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.PartialAggregate.Peaked;
import io.leeway.model.roster.Positions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All that one session's digests have said of one instant. */
public final class ZoneEvidence {
  private final RelaySession relaySession;
  private final Claims claims;

  /** The updates for this instant, by source. */
  private final @Nullable Update[] updates;

  /** For each of the latest digest's kept pools, the sharpest that is known of its sum. */
  private final Map<SourceSet, Interval> sums = new HashMap<>();

  /** Likewise, for its kept bands. */
  private final Map<GroupExtreme, Interval> extremes = new HashMap<>();

  private final Map<SourceSet, GroupEvidence> groups = new HashMap<>();
  private Digest latest;

  /** Starts with an instant's first digest, which the session has just applied. */
  ZoneEvidence(RelaySession relaySession, Digest first) {
    this.relaySession = relaySession;
    this.claims = new Claims(relaySession.stateAfter(first));
    this.updates = new Update[relaySession.zone().size()];
    this.latest = first;
    add(first);
  }

  public RelaySession relaySession() {
    return relaySession;
  }

  /** Whether a digest would change who counts as present or missing, and not only sharpen them. */
  public boolean changesSilentSources(Digest digest) {
    return !latest.present().equals(digest.present())
        || !latest.twins().equals(digest.twins())
        || !latest.unasked().equals(digest.unasked())
        || latest.complete() != digest.complete();
  }

  /** Takes in a digest that the session has just applied. */
  void add(Digest digest) {
    relaySession.stateAfter(digest);
    latest = digest;
    claims.add(digest.present(), digest.updates(), digest.groups());
    digest.updates().forEach(update -> updates[update.position()] = update);
    groups.clear();
    sums.clear();
    extremes.clear();
    PoolPlan plan = relaySession.plan(digest.plan());
    int index = 0;
    for (Pool pool : plan.pools()) {
      if (digest.kept().get(index++)) {
        sums.put(pool.group(), Claims.intersect(claims.sum(pool.group()), claims.sumIfKept(pool)));
      }
    }
    for (Band band : plan.bands()) {
      if (digest.kept().get(index++)) {
        extremes.put(
            band.of(),
            Claims.intersect(claims.extreme(band.of()), claims.extremeIfKept(band.of())));
      }
    }
  }

  /**
   * The sources that are known to have said nothing in time. Meaningful at a beat, when all are
   * expected. Twins are missing but not silent, and must not be retired as dead.
   */
  public BitSet silent() {
    BitSet silent = new BitSet();
    if (latest.complete()) {
      silent.set(0, updates.length);
      silent.andNot(latest.present());
      silent.andNot(latest.twins());
    }
    return silent;
  }

  /** Where a source's value was, or null if there is no evidence. */
  public @Nullable Interval value(int source, int metric) {
    return claims.value(source, metric);
  }

  /** Whether a probe could add nothing. */
  public boolean isSharp(int source) {
    return claims.isUpdated(source);
  }

  public boolean isSharp(SourceSet group) {
    return claims.subtotal(group) != null || claims.areAllUpdated(group);
  }

  public boolean isSharp(GroupExtreme of) {
    return claims.extremum(of) != null || claims.areAllUpdated(of.group());
  }

  /** Valid until the next digest. Terms that have the same members here share it. */
  public GroupEvidence of(SourceSet group) {
    return groups.computeIfAbsent(group, absent -> new GroupEvidence(this, group));
  }

  /** The sharpest that is known of the sum of a group's members that have values. */
  Interval sum(SourceSet group) {
    Interval pooled = sums.get(group);
    return pooled != null ? pooled : claims.sum(group);
  }

  /** Sharpens the max or min that a group's members give by what was claimed of the group. */
  Peaked sharpen(GroupExtreme of, Peaked ofMembers) {
    Extreme extreme = of.extreme();
    Extremum reported = claims.extremum(of);
    Interval kept = extremes.get(of);
    Interval value = kept != null ? kept : requireNonNull(claims.extreme(of));
    long peak = extreme.further(ofMembers.peak(), extreme.reached(value, value));
    return new Peaked(value, reported == null ? peak : extreme.further(peak, reported.peak()));
  }

  /** Null if no ranks were reported. Only a later digest can have readings that sharpen them. */
  @Nullable List<Interval> ranked(SourceSet group) {
    return latest.first() ? claims.ranked(group) : claims.rankedWithReadings(group);
  }

  /** A known value, stretched to take in any spikes since the last beat. */
  Interval extremes(int source, int metric) {
    Sample sample = updates[source] == null ? null : updates[source].samples().get(metric);
    return sample == null ? requireNonNull(value(source, metric)) : sample.extremes();
  }

  /** Sorts some sources that have no value by the reason. */
  List<Absence> explain(BitSet sources) {
    Map<Reason, BitSet> byReason = new EnumMap<>(Reason.class);
    sources.stream()
        .forEach(
            source ->
                byReason.computeIfAbsent(whyAbsent(source), reason -> new BitSet()).set(source));
    List<Absence> absences = new ArrayList<>();
    byReason.forEach(
        (reason, some) -> {
          boolean awaited = reason == Reason.SOURCE_SILENT && mayYetReport(some);
          absences.add(
              new Absence(relaySession.zone().number(), Positions.of(some), reason, awaited));
        });
    return absences;
  }

  /** Between beats, the poll for a source may still have been on its way to the relay. */
  private boolean mayYetReport(BitSet sources) {
    return !latest.complete() || latest.unasked().intersects(sources);
  }

  private Reason whyAbsent(int source) {
    if (claims.isPresent(source)) {
      return Reason.VALUE_UNKNOWN;
    }
    return latest.twins().get(source) ? Reason.DUPLICATE_SOURCE : Reason.SOURCE_SILENT;
  }
}
