package io.leeway.relay.evidence;

import static java.util.Objects.requireNonNull;

import io.leeway.link.evidence.Claims;
import io.leeway.link.evidence.Digest;
import io.leeway.link.evidence.Digest.ScaleFactor;
import io.leeway.link.evidence.Digest.Sum;
import io.leeway.link.evidence.Digest.Update;
import io.leeway.link.evidence.PoolPlan;
import io.leeway.link.evidence.PoolPlan.Pool;
import io.leeway.link.evidence.Sample;
import io.leeway.link.evidence.SessionState;
import io.leeway.link.evidence.SourceSet;
import java.util.BitSet;
import java.util.List;

/**
 * Makes a session's digests, and so decides what a relay claims. Other code proposes what to pass
 * on. This class adds every source whose filter does not hold its reading, and calls a pool kept
 * only if the coordinator's own calculation holds the true sum.
 */
public final class DigestChecker {
  /**
   * What would make a digest cheap and useful. Any proposal gives a true digest.
   *
   * @param updates the sources whose readings to pass on
   * @param sums the groups whose exact sums to pass on
   */
  public record Proposal(
      List<ScaleFactor> scaleFactors, BitSet updates, PoolPlan plan, List<SourceSet> sums) {}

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
    sent.apply(proposal.scaleFactors(), updates);
    claims.add(present, updates);

    return new Digest(
        session,
        nowUs,
        samples.instantUs(),
        first,
        present,
        twins,
        complete,
        proposal.scaleFactors(),
        updates,
        proposal.plan().id(),
        keptPools(samples, claims, proposal.plan().pools()),
        sums(samples, proposal.sums()));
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

  private static BitSet keptPools(InstantSamples samples, Claims claims, List<Pool> pools) {
    BitSet kept = new BitSet();
    for (int index = 0; index < pools.size(); index++) {
      Pool pool = pools.get(index);
      kept.set(
          index,
          pool.group().sources().allIn(samples.expected())
              && claims.sumIfKept(pool).contains(samples.sum(pool.group())));
    }
    return kept;
  }

  private static List<Sum> sums(InstantSamples samples, List<SourceSet> groups) {
    return groups.stream()
        .filter(samples::knowsAll)
        .map(group -> new Sum(group, samples.sum(group)))
        .toList();
  }
}
