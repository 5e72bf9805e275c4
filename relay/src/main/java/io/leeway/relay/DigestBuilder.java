package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Centres;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Digest.Sum;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.relay.evidence.InstantSamples;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which reports reach the coordinator. It remembers what it last passed on for each source
 * in this session, and passes a source on again only if its filter has moved, it has spiked, or a
 * pool cannot be kept without it.
 */
final class DigestBuilder {
  /**
   * A source that has gone this much quieter than it was said to be is holding width for nothing.
   */
  private static final float QUIETER = 0.25f;

  private final Assignment assignment;

  /** By source and metric. A source's row is null until it has been passed on. */
  private final @Nullable Sample[][] held;

  private final Centres centres;
  private UpdateSelector pools;

  DigestBuilder(Assignment assignment) {
    this.assignment = assignment;
    this.held = new Sample[assignment.sources().size()][];
    this.centres = new Centres(held.length, assignment.metrics().size());
    this.pools = new UpdateSelector(PoolPlan.NONE, held.length);
  }

  void follow(PoolPlan plan) {
    plan.pools().forEach(pool -> check(pool.group()));
    pools = new UpdateSelector(plan, held.length);
  }

  /** The next digest for an instant, which includes whatever a probe asks for. */
  Digest digest(InstantSamples page, Probe probe, BitSet twins, boolean complete, long nowUs) {
    BitSet chosen = new BitSet();
    BitSet present = page.present();
    for (int source = present.nextSetBit(0); source >= 0; source = present.nextSetBit(source + 1)) {
      if (!page.updated().get(source) && (probe.sources().get(source) || isNews(page, source))) {
        chosen.set(source);
      }
    }

    List<ScaleFactor> scaleFactors = followScaleFactors(page);
    BitSet kept = pools.keep(page, centres, chosen);

    List<Update> updates = new ArrayList<>();
    for (int source = chosen.nextSetBit(0); source >= 0; source = chosen.nextSetBit(source + 1)) {
      held[source] = page.samples(source);
      Update update = new Update(source, Arrays.asList(held[source]));
      centres.update(update);
      updates.add(update);
    }
    page.updated().or(chosen);
    return new Digest(
        assignment.session(),
        nowUs,
        probe.instantUs(),
        page.markDigested(),
        (BitSet) present.clone(),
        twins,
        complete,
        scaleFactors,
        updates,
        pools.planId(),
        kept,
        sums(page, probe.groups()));
  }

  /** Only once for an instant, and only when most of the zone is there to be compared. */
  private List<ScaleFactor> followScaleFactors(InstantSamples page) {
    if (2 * page.present().cardinality() < held.length || !page.takeScaleFactorsTurn()) {
      return List.of();
    }
    List<ScaleFactor> scaleFactors =
        pools
            .metrics()
            .mapToObj(metric -> ScaleFactors.find(metric, page, centres))
            .filter(Objects::nonNull)
            .toList();
    scaleFactors.forEach(centres::follow);
    return scaleFactors;
  }

  private boolean isNews(InstantSamples page, int source) {
    if (held[source] == null) {
      return true;
    }
    for (int metric = 0; metric < held[source].length; metric++) {
      Sample was = held[source][metric];
      Sample now = page.sample(source, metric);
      if (was == null || now == null ? (was == null) != (now == null) : differs(was, now)) {
        return true;
      }
    }
    return false;
  }

  private static boolean differs(Sample was, Sample now) {

    return !was.filter().equals(now.filter())
        || !now.extremes().equals(now.reading())
        || isMuchQuieter(was, now);
  }

  /** An estimate that is far below the value itself has nothing left to give back. */
  private static boolean isMuchQuieter(Sample was, Sample now) {
    return now.noise() < QUIETER * was.noise() && was.noise() > Math.abs(was.centre()) / 200.0;
  }

  private List<Sum> sums(InstantSamples page, List<SourceSet> groups) {
    List<Sum> sums = new ArrayList<>();
    for (SourceSet group : groups) {
      check(group);
      Interval sum = page.sum(group);
      if (sum != null) {
        sums.add(new Sum(group, sum));
      }
    }
    return sums;
  }

  private void check(SourceSet group) {
    WireReader.require(group.fits(held.length, assignment.metrics().size()), "an unknown group");
  }
}
