package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Absence;
import io.leeway.coordinator.answer.Reason;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Claims;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Sum;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All that one session's digests have said of one instant. */
public final class ZoneEvidence {
  private final RelaySession relaySession;
  private final Claims claims;

  /** The updates for this instant, by source. */
  private final @Nullable Update[] updates;

  /** The sums that the latest digest's pools give. */
  private final Map<SourceSet, Interval> pooled = new HashMap<>();

  /** Limited to twice what probes ask for, since a change of roster starts them afresh. */
  private final Map<SourceSet, Interval> probed = new HashMap<>();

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
        || latest.complete() != digest.complete();
  }

  /** Takes in a digest that the session has just applied. */
  void add(Digest digest) {
    relaySession.stateAfter(digest);
    latest = digest;
    claims.add(digest.present(), digest.updates());
    digest.updates().forEach(update -> updates[update.position()] = update);
    groups.clear();
    pooled.clear();
    List<Pool> pools = relaySession.plan(digest.plan()).pools();
    for (int index = 0; index < pools.size(); index++) {
      if (digest.kept().get(index)) {
        Pool pool = pools.get(index);
        pooled.put(pool.group(), checked(pool.group(), claims.sumIfKept(pool)));
      }
    }
    for (Sum sum : digest.sums()) {
      if (probed.size() < 2 * (updates.length + Probe.SPARE_GROUPS)) {
        probed.put(sum.group(), checked(sum.group(), sum.value()));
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
    return probed.containsKey(group)
        || IntStream.range(0, group.sources().size())
            .map(group.sources()::get)
            .allMatch(this::isSharp);
  }

  /** Valid until the next digest. Terms that have the same members here share it. */
  public GroupEvidence of(SourceSet group) {
    return groups.computeIfAbsent(group, absent -> new GroupEvidence(this, group));
  }

  /** The sharpest that is known of the sum of a group's members that have values. */
  Interval sum(SourceSet group) {
    Interval sum = sharpen(sumOfValues(group), pooled.get(group));
    return probed.isEmpty() ? sum : sharpen(sum, probed.get(of(group).reporting()));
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
          boolean awaited = reason == Reason.SOURCE_SILENT && !latest.complete();
          absences.add(
              new Absence(relaySession.zone().number(), Positions.of(some), reason, awaited));
        });
    return absences;
  }

  private Reason whyAbsent(int source) {
    if (claims.isPresent(source)) {
      return Reason.VALUE_UNKNOWN;
    }
    return latest.twins().get(source) ? Reason.DUPLICATE_SOURCE : Reason.SOURCE_SILENT;
  }

  /** Two true claims about one sum overlap, so a relay whose claims do not has a fault. */
  private Interval checked(SourceSet group, Interval claim) {
    WireReader.require(claim.overlaps(sum(group)), "two claims about one sum do not overlap");
    return claim;
  }

  private Interval sumOfValues(SourceSet group) {
    long lo = 0;
    long hi = 0;
    for (int i = 0; i < group.sources().size(); i++) {
      Interval value = value(group.sources().get(i), group.metric());
      lo += value == null ? 0 : value.lo();
      hi += value == null ? 0 : value.hi();
    }
    return new Interval(lo, hi);
  }

  private static Interval sharpen(Interval known, @Nullable Interval other) {
    return other != null && other.overlaps(known) ? known.intersection(other) : known;
  }
}
