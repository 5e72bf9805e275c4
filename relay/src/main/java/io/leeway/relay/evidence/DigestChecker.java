package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Claims;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.GroupExtreme;
import io.leeway.link.evidence.GroupReport;
import io.leeway.link.evidence.GroupReport.Extremum;
import io.leeway.link.evidence.GroupReport.Subtotal;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.PoolPlan.Band;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.Ranks;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SessionState;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.metric.Interval;
import io.leeway.model.roster.Positions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * Makes a session's digests, and so decides what a relay claims. Other code proposes what to pass
 * on. This class adds every source whose filter does not hold its reading, and calls a group kept
 * only if the coordinator's own calculation holds its true sum, max or min.
 */
public final class DigestChecker {
  /**
   * What would make a digest cheap and useful. Any proposal gives a true digest.
   *
   * @param updates the sources whose readings to pass on
   */
  public record Proposal(
      List<ScaleFactor> scaleFactors, BitSet updates, List<GroupUpdate> groups, PoolPlan plan) {}

  /**
   * A group to report as one.
   *
   * @param shifts for each metric whose sum to give, how far to shift the members' centres
   * @param filters for each max or min to give, its next filter
   * @param windows those about which to give ranks
   */
  public record GroupUpdate(
      Positions sources,
      SortedMap<Integer, Long> shifts,
      Map<GroupExtreme, Interval> filters,
      List<PoolPlan.Window> windows) {}

  private final long session;
  private final SessionState sent;

  public DigestChecker(long session, int sources, int metrics) {
    this.session = session;
    this.sent = new SessionState(sources, metrics);
  }

  /** What the coordinator has, once it has received every digest made so far. */
  public SessionState sent() {
    return sent;
  }

  /** The next digest for an instant. Each one must be sent, in order, or the session must end. */
  public Digest digest(
      InstantSamples samples, Proposal proposal, BitSet twins, boolean complete, long nowUs) {
    boolean first = samples.claims == null;
    Claims claims = samples.claims == null ? new Claims(sent) : samples.claims;
    samples.claims = claims;

    BitSet present = samples.present();
    List<Update> updates =
        present.stream()
            .filter(source -> proposal.updates().get(source) || needsUpdate(samples, source))
            .mapToObj(samples::update)
            .toList();
    List<GroupReport> groups =
        proposal.groups().stream().map(group -> report(samples, group)).toList();
    sent.apply(present, proposal.scaleFactors(), updates, groups);
    claims.add(present, updates, groups);

    return new Digest(
        session,
        nowUs,
        samples.instantUs(),
        first,
        present,
        twins,
        samples.unasked(),
        complete,
        proposal.scaleFactors(),
        updates,
        proposal.plan().id(),
        kept(samples, claims, proposal.plan()),
        groups);
  }

  /** Whether the coordinator would be misled if the source were only marked present. */
  private boolean needsUpdate(InstantSamples samples, int source) {
    if (requireNonNull(samples.claims).isPresent(source)) {
      return false;
    }
    for (int metric = 0; metric < sent.metrics(); metric++) {
      Sample was = sent.last(source, metric);
      Sample now = samples.sample(source, metric);
      boolean holds = was != null && now != null && was.filter().contains(now.reading());
      if (!holds && (was != null || now != null)) {
        return true;
      }
    }
    return !sent.hasUpdateOf(source);
  }

  private static BitSet kept(InstantSamples samples, Claims claims, PoolPlan plan) {
    BitSet kept = new BitSet();
    int index = 0;
    for (Pool pool : plan.pools()) {
      kept.set(index++, claims.sumIfKept(pool).contains(samples.sum(pool.group())));
    }
    for (Band band : plan.bands()) {
      Interval truth = samples.extreme(band.of());
      kept.set(index++, truth != null && claims.extremeIfKept(band.of()).contains(truth));
    }
    return kept;
  }

  private static GroupReport report(InstantSamples samples, GroupUpdate group) {
    List<Subtotal> subtotals = new ArrayList<>();
    group
        .shifts()
        .forEach(
            (metric, shift) -> {
              SourceSet summed = new SourceSet(metric, group.sources());
              subtotals.add(
                  new Subtotal(metric, samples.sum(summed), shift, samples.noise(summed)));
            });
    List<Extremum> extrema = new ArrayList<>();
    group
        .filters()
        .forEach(
            (proposed, filter) -> {
              int metric = proposed.group().metric();
              GroupExtreme of =
                  new GroupExtreme(new SourceSet(metric, group.sources()), proposed.extreme());
              Interval value = samples.extreme(of);
              if (value != null) {
                extrema.add(new Extremum(metric, of.extreme(), value, samples.peak(of), filter));
              }
            });
    List<Ranks> ranks = new ArrayList<>();
    for (PoolPlan.Window window : group.windows()) {
      int metric = window.group().metric();
      List<Interval> readings = samples.readings(new SourceSet(metric, group.sources()));
      ranks.add(Ranks.of(metric, window.expected(), window.detail(), readings));
    }
    return new GroupReport(group.sources(), subtotals, extrema, ranks);
  }
}
