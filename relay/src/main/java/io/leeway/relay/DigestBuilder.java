package io.leeway.relay;

import io.leeway.link.Assignment;
import io.leeway.link.Probe;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SessionState;
import io.leeway.link.evidence.SourceSet;
import io.leeway.protocol.wire.WireReader;
import io.leeway.relay.evidence.DigestChecker;
import io.leeway.relay.evidence.DigestChecker.Proposal;
import io.leeway.relay.evidence.InstantSamples;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Proposes which reports reach the coordinator: those whose filter has moved, that have spiked, or
 * that a pool cannot be kept without. {@link DigestChecker} then decides what is claimed.
 */
final class DigestBuilder {
  /**
   * A source whose noise falls to this share of what was passed on has more width than it needs.
   */
  private static final float QUIETER = 0.25f;

  /** Noise below this share of a value takes too little width to be worth a report. */
  private static final double NEGLIGIBLE_NOISE = 200.0;

  private final DigestChecker checker;
  private final SessionState sent;
  private PoolPlan plan = PoolPlan.NONE;
  private UpdateSelector selector;

  DigestBuilder(Assignment assignment) {
    int sources = assignment.sources().size();
    this.checker = new DigestChecker(assignment.session(), sources, assignment.metrics().size());
    this.sent = checker.sent();
    this.selector = new UpdateSelector(plan, sources);
  }

  void follow(PoolPlan next) {
    next.pools().forEach(pool -> check(pool.group()));
    plan = next;
    selector = new UpdateSelector(next, sent.sources());
  }

  /** The next digest for an instant, which includes whatever a probe asks for. */
  Digest digest(InstantSamples samples, Probe probe, BitSet twins, boolean complete, long nowUs) {
    probe.groups().forEach(this::check);
    BitSet updates = new BitSet();
    samples.present().stream()
        .filter(source -> !samples.isUpdated(source))
        .filter(source -> probe.sources().get(source) || hasChanged(samples, source))
        .forEach(updates::set);
    List<ScaleFactor> scaleFactors = findScaleFactors(samples);
    selector.addUpdates(samples, scaledCentres(scaleFactors), updates);
    Proposal proposal = new Proposal(scaleFactors, updates, plan, probe.groups());
    return checker.digest(samples, proposal, twins, complete, nowUs);
  }

  /** Only once for an instant, and only when most of the zone is there to be compared. */
  private List<ScaleFactor> findScaleFactors(InstantSamples samples) {
    if (2 * samples.present().cardinality() < sent.sources() || !samples.markScaled()) {
      return List.of();
    }
    return plan.pools().stream()
        .map(pool -> pool.group().metric())
        .distinct()
        .map(metric -> ScaleFactors.find(metric, samples, sent))
        .filter(Objects::nonNull)
        .toList();
  }

  /** By metric and source. */
  private long[][] scaledCentres(List<ScaleFactor> scaleFactors) {
    long[][] centres = new long[sent.metrics()][sent.sources()];
    for (int metric = 0; metric < centres.length; metric++) {
      for (int source = 0; source < sent.sources(); source++) {
        centres[metric][source] = sent.centre(source, metric);
      }
    }
    for (ScaleFactor factor : scaleFactors) {
      long[] ofMetric = centres[factor.metric()];
      Arrays.setAll(ofMetric, source -> factor.scale(ofMetric[source]));
    }
    return centres;
  }

  private boolean hasChanged(InstantSamples samples, int source) {
    for (int metric = 0; metric < sent.metrics(); metric++) {
      if (differs(sent.last(source, metric), samples.sample(source, metric))) {
        return true;
      }
    }
    return !sent.hasUpdateOf(source);
  }

  private static boolean differs(@Nullable Sample was, @Nullable Sample now) {
    if (was == null || now == null) {
      return was != null || now != null;
    }
    return !was.filter().equals(now.filter())
        || !now.extremes().equals(now.reading())
        || isMuchQuieter(was, now);
  }

  private static boolean isMuchQuieter(Sample was, Sample now) {
    return now.noise() < QUIETER * was.noise()
        && was.noise() > Math.abs(was.centre()) / NEGLIGIBLE_NOISE;
  }

  private void check(SourceSet group) {
    WireReader.require(group.fits(sent.sources(), sent.metrics()), "an unknown group");
  }
}
