package io.leeway.coordinator.evidence;

import io.leeway.link.evidence.Centres;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.Sample;
import io.leeway.model.metric.Interval;
import io.leeway.model.metric.Metric;
import io.leeway.model.roster.MemberSet.Slice;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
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

  private static final int EXTRACTS_KEPT = 10_000;

  private final long session;
  private final Zone zone;
  private final List<Metric> metrics;
  private final List<Interval> declaredRanges;

  private final NavigableMap<Long, PoolPlan> plans = new TreeMap<>(Map.of(0L, PoolPlan.NONE));

  /** By source and metric. A source's row is null until its first update. */
  private final @Nullable Sample[][] held;

  private final Centres centres;
  private final int[] escapes;
  private List<GroupEvidence> extractsAsked = new ArrayList<>();
  private @Nullable PositionMap translation;

  public RelaySession(long session, Zone zone, List<Metric> metrics) {
    this.session = session;
    this.zone = zone;
    this.metrics = metrics;
    this.declaredRanges = metrics.stream().map(Metric::anyValue).toList();

    this.held = new Sample[zone.size()][];
    this.centres = new Centres(zone.size(), metrics.size());

    this.escapes = new int[zone.size() * metrics.size()];
  }

  public long session() {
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
    return held[source] == null ? null : held[source][metric];
  }

  /**
   * The same for every source, as of now. A row is replaced and never changed, so none is copied.
   */
  public @Nullable Sample[][] lastSamples() {
    return held.clone();
  }

  /** What stands in for a value in pools, and so the best guess at it. */
  public long centre(int source, int metric) {
    return centres.of(source, metric);
  }

  /** How often a source's filter has been seen to move in this session. */
  public int escapes(int source, int metric) {
    return escapes[source * metrics.size() + metric];
  }

  /**
   * Numbers a plan that is about to be sent, and keeps it to make sense of digests that name it.
   */
  public PoolPlan record(List<PoolPlan.Pool> pools) {
    PoolPlan plan = new PoolPlan(plans.lastKey() + 1, pools);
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

    digest.scaleFactors().forEach(centres::follow);
    for (Update update : digest.updates()) {
      int source = update.position();
      for (int metric = 0; metric < metrics.size(); metric++) {
        compare(source, metric, update.samples().get(metric));
      }
      held[source] = update.samples().toArray(new Sample[0]);
      centres.update(update);
    }
    WireReader.require(
        digest.present().stream().allMatch(source -> held[source] != null),
        "a source is vouched for that was never passed on");
  }

  /**
   * What one beat's terms ask of the zone, the next beat's will mostly ask again. Only one
   * instant's are kept, since they hold on to all its evidence.
   */
  void noteAsked(GroupEvidence extract) {
    boolean sameInstant = extractsAsked.isEmpty() || extractsAsked.get(0).zone() == extract.zone();
    if (sameInstant && extractsAsked.size() < EXTRACTS_KEPT) {
      extractsAsked.add(extract);
    }
  }

  List<GroupEvidence> takeExtractsAsked() {
    List<GroupEvidence> taken = extractsAsked;
    extractsAsked = new ArrayList<>();
    return taken;
  }

  Interval declaredRange(int metric) {
    return declaredRanges.get(metric);
  }

  /** No pools, for a plan that has been forgotten. */
  PoolPlan plan(long id) {
    return plans.getOrDefault(id, PoolPlan.NONE);
  }

  private void compare(int source, int metric, @Nullable Sample now) {
    Sample was = last(source, metric);
    if (was != null && now != null && !was.filter().equals(now.filter())) {
      escapes[source * metrics.size() + metric]++;
    }
  }
}
