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
import io.leeway.model.metric.Sides;
import io.leeway.model.reduction.Extreme;
import io.leeway.model.reduction.PartialAggregate.Peaked;
import io.leeway.model.roster.Positions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** All that one session's digests have said of one instant. */
public final class ZoneEvidence {
  private final RelaySession relaySession;
  private final Claims claims;

  /** The updates for this instant, by source. */
  private final @Nullable Update[] updates;

  /**
   * The groups that the latest digest says are kept, and any others that have been asked for. The
   * former are worked out as the digest arrives, so that less is left to do after the last zone's.
   */
  private final Map<SourceSet, GroupEvidence> groups;

  private Digest latest;

  /** Starts with an instant's first digest, which the session has just applied. */
  ZoneEvidence(RelaySession relaySession, Digest first) {
    this.relaySession = relaySession;
    this.claims = new Claims(relaySession.stateAfter(first));
    this.updates = new Update[relaySession.zone().size()];
    this.groups = new HashMap<>(2 * first.kept().cardinality());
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
    Predicate<SourceSet> affected =
        digest.first() || changesSilentSources(digest) ? group -> true : affectedBy(digest);
    latest = digest;
    claims.add(digest.present(), digest.updates(), digest.groups());
    digest.updates().forEach(update -> updates[update.position()] = update);
    groups.keySet().removeIf(affected);
    PoolPlan plan = relaySession.plan(digest.plan());
    int index = 0;
    for (Pool pool : plan.pools()) {
      if (digest.kept().get(index++) && affected.test(pool.group())) {
        of(pool.group())
            .keepSum(Claims.intersect(claims.sum(pool.group()), claims.sumIfKept(pool)));
      }
    }
    for (Band band : plan.bands()) {
      if (digest.kept().get(index++) && affected.test(band.of().group())) {
        Interval value =
            Claims.intersect(claims.extreme(band.of()), claims.extremeIfKept(band.of()));
        of(band.of().group()).keepFurthest(band.of().extreme(), withPeak(band.of(), value));
      }
    }
  }

  /**
   * The groups of which a later digest has news. What was worked out for the others stays true, and
   * the answer to a probe concerns few of a zone's thousands.
   */
  private static Predicate<SourceSet> affectedBy(Digest digest) {
    BitSet updated = new BitSet();
    digest.updates().forEach(update -> updated.set(update.position()));
    Set<Positions> reported = new HashSet<>();
    digest.groups().forEach(report -> reported.add(report.sources()));
    return group -> reported.contains(group.sources()) || group.sources().anyIn(updated);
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

  /** Valid until a digest has news of the group. Terms that have the same members here share it. */
  public GroupEvidence of(SourceSet group) {
    return groups.computeIfAbsent(group, absent -> new GroupEvidence(this, group));
  }

  /** The sum of a group's members that have values, if the group is not kept. */
  Interval sum(SourceSet group) {
    return claims.sum(group);
  }

  /** The members of a group that have values. */
  Positions known(SourceSet group) {
    return claims.known(group);
  }

  Sides openSides(SourceSet group) {
    return claims.openSides(group);
  }

  /** A group's max or min, if it is not kept. Some member must have a value. */
  Peaked furthest(GroupExtreme of) {
    return withPeak(of, requireNonNull(claims.extreme(of)));
  }

  /** Adds to a group's max or min the furthest that any member has been since the last beat. */
  private Peaked withPeak(GroupExtreme of, Interval value) {
    Extreme extreme = of.extreme();
    long peak = extreme.reached(value, value);
    int metric = of.group().metric();
    Positions members = known(of.group());
    for (int i = 0; i < members.size(); i++) {
      int source = members.get(i);
      // Only an update tells of a member's spikes.
      if (updates[source] != null) {
        Interval reading = requireNonNull(value(source, metric));
        peak = extreme.further(peak, extreme.reached(reading, extremes(source, metric)));
      }
    }
    Extremum reported = claims.extremum(of);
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

  /** Sorts the members of a group that have no value by the reason. */
  List<Absence> explainAbsent(SourceSet group) {
    return explain(group.sources().where(source -> value(source, group.metric()) == null));
  }

  /** Sorts some sources that have no value by the reason. */
  List<Absence> explain(Positions sources) {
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
