package io.leeway.coordinator.estimate;

import io.leeway.coordinator.frame.PeerMoves;
import io.leeway.link.Spike;
import io.leeway.protocol.time.EstimateTimes;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Sends this coordinator's parts and spikes to the others, in batches. */
final class PeerBatches {

  /** Every extreme is repeated this often, for a coordinator that has restarted or lost a link. */
  private static final int PLANS_PER_REPEAT = 8;

  private final EstimateContext context;
  private final Set<TermEstimate> waiting = new LinkedHashSet<>();
  private final List<Spike> spikes = new ArrayList<>();
  private long sendAtUs = Long.MIN_VALUE;
  private long plans;

  PeerBatches(EstimateContext context) {
    this.context = context;
  }

  void addSpikes(List<Spike> noticed) {
    spikes.addAll(noticed);
  }

  void onChanged(TermEstimate term) {
    if (term.isWorthSharing()) {
      waiting.add(term);
    }
  }

  void onPlanned(List<TermEstimate> terms) {
    plans++;
    terms.stream()
        .filter(term -> Math.floorMod(term.term().key() + plans, PLANS_PER_REPEAT) == 0)
        .filter(term -> !term.isSum() && Double.isFinite(term.own().value()))
        .forEach(waiting::add);
  }

  /** Sends a batch if one is due, and returns when to be called again. */
  long poll(long nowUs) {
    if (hasNews() && nowUs >= sendAtUs) {
      int coordinators = context.catalog().placement().coordinators().size();
      sendAtUs =
          nowUs
              + EstimateTimes.sharingGapUs(
                  coordinators, waiting.size(), context.longestPeerRoundTripUs());
      context.sendToPeers(
          new PeerMoves(List.copyOf(spikes), waiting.stream().map(TermEstimate::share).toList()));
      waiting.clear();
      spikes.clear();
    }
    return hasNews() ? sendAtUs : Long.MAX_VALUE;
  }

  private boolean hasNews() {
    return !waiting.isEmpty() || !spikes.isEmpty();
  }
}
