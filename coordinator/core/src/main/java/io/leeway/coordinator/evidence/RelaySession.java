package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.ExpressionDigest;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.Outliers;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SessionState;
import io.leeway.link.evidence.SourceSet;
import io.leeway.link.evidence.TallyDecoder;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.keyed.KeyPool;
import io.leeway.protocol.wire.WireReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's copy of what a relay has passed on in one session. It starts empty, so a new
 * coordinator or relay can vouch for nothing until the sources have been heard again.
 */
public final class RelaySession {
  /** A relay follows the last plan that it was sent, so only plans in flight need be kept. */
  private static final int PLANS_KEPT = 8;

  private final long session;
  private final Zone zone;
  private final List<Metric> metrics;

  private final NavigableMap<Long, PoolPlan> plans = new TreeMap<>(Map.of(0L, PoolPlan.NONE));

  private final SessionState state;
  private final TallyDecoder tallies = new TallyDecoder();
  private final Map<Integer, Outliers> seriesOutliers = new HashMap<>();
  private final int[] escapes;
  private @Nullable PositionMap translation;
  private @Nullable Digest lastApplied;

  public RelaySession(long session, Zone zone, List<Metric> metrics) {
    this.session = session;
    this.zone = zone;
    this.metrics = metrics;

    this.state = new SessionState(zone.size(), metrics.size());

    this.escapes = new int[zone.size() * metrics.size()];
  }

  public long id() {
    return session;
  }

  public Zone zone() {
    return zone;
  }

  public List<Metric> metrics() {
    return metrics;
  }

  /** Whether positions and ticks mean the same in this session as in a roster. */
  public boolean matches(Roster roster) {
    Zone there = roster.zone(zone.number());
    return there != null && there.version() == zone.version() && roster.metrics().equals(metrics);
  }

  /**
   * Whether the session can speak of a roster's sources at all. Its ticks must mean the same, but
   * its zone may be another version: see {@link #positionsOf}.
   */
  public boolean canSpeakOf(Roster roster) {
    return roster.zone(zone.number()) != null && roster.metrics().equals(metrics);
  }

  /** Where a slice's members are in this session. Those that it does not have are left out. */
  public Positions positionsOf(Slice slice) {
    if (slice.zone().version() == zone.version()) {
      return slice.positions();
    }
    if (translation == null || !translation.isFrom(slice.zone())) {
      translation = new PositionMap(slice.zone(), zone);
    }
    return translation.apply(slice.positions());
  }

  /** The last sample passed on, which is evidence only for instants at which it was vouched for. */
  public @Nullable Sample last(int source, int metric) {
    return state.last(source, metric);
  }

  /** What stands in for a value in pools, and so the best guess at it. */
  public long centre(int source, int metric) {
    return state.centre(source, metric);
  }

  /** Of a value's move from one beat to the next, in ticks. */
  public double variance(int source, int metric) {
    return state.variance(source, metric);
  }

  /** The last one passed on, which is evidence only for instants at which it was kept. */
  public Interval filter(GroupExtreme group) {
    return state.filter(group);
  }

  /** How often a source's filter has been seen to move in this session. */
  public int escapes(int source, int metric) {
    return escapes[source * metrics.size() + metric];
  }

  /**
   * Numbers a plan that is about to be sent, and keeps it to make sense of digests that name it.
   */
  public PoolPlan record(
      List<PoolPlan.Pool> pools,
      List<PoolPlan.Band> bands,
      List<PoolPlan.Window> windows,
      List<SourceSet> filtered) {
    PoolPlan plan = new PoolPlan(plans.lastKey() + 1, pools, bands, windows, filtered);
    plans.put(plan.id(), plan);
    if (plans.size() > PLANS_KEPT) {
      plans.pollFirstEntry();
    }
    return plan;
  }

  /** The plan that the relay follows, or is about to. */
  public PoolPlan latestPlan() {
    return plan(plans.lastKey());
  }

  /**
   * Every digest of the session must be applied, in order, whether or not its instant matters. If
   * this throws, the session must end.
   */
  public void apply(Digest digest) {
    DigestValidator.check(digest, zone.size(), metrics.size());
    plans.headMap(Math.min(digest.plan(), plans.lastKey())).clear();

    digest.updates().forEach(this::countEscapes);
    state.apply(digest.present(), digest.scaleFactors(), digest.updates(), digest.groups());
    WireReader.require(
        digest.present().stream().allMatch(state::hasUpdateOf),
        "a source is vouched for that was never passed on");
    lastApplied = digest;
  }

  /** Likewise, every one of these must be decoded, in order. */
  public Tallies decode(ExpressionDigest digest, KeyPool keys) {
    for (Outliers found : digest.outliers()) {
      WireReader.require(found.areAmong(metrics.size(), zone.size()), "an unknown outlier");
      seriesOutliers.merge(found.metric(), found, Outliers::and);
    }
    return new Tallies(this, digest.instantUs(), tallies.decode(digest, keys));
  }

  /** Those that the relay has ever found in server expressions; null if there are none. */
  @Nullable Outliers seriesOutliers(int metric) {
    return seriesOutliers.get(metric);
  }

  /** The state as a digest left it. That digest must be the last one applied. */
  SessionState stateAfter(Digest digest) {
    if (digest != lastApplied) {
      throw new IllegalStateException("a digest was read against another state than its own");
    }
    return state;
  }

  /** No pools, for a plan that has been forgotten. */
  PoolPlan plan(long id) {
    return plans.getOrDefault(id, PoolPlan.NONE);
  }

  private void countEscapes(Update update) {
    for (int metric = 0; metric < metrics.size(); metric++) {
      Sample was = last(update.position(), metric);
      Sample now = update.samples().get(metric);
      if (was != null && now != null && !was.filter().equals(now.filter())) {
        escapes[update.position() * metrics.size() + metric]++;
      }
    }
  }
}
