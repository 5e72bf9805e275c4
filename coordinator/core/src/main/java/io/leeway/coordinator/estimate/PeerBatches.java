package io.leeway.coordinator.estimate;

import io.leeway.coordinator.frame.PeerMoves;
import io.leeway.coordinator.frame.PeerMoves.Part;
import io.leeway.coordinator.frame.Spike;
import io.leeway.protocol.time.EstimateTimes;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Sends this coordinator's parts and spikes in batches, to the peers that subscribe to their terms.
 */
final class PeerBatches {

  /** Every extreme is repeated this often, for a coordinator that has restarted or lost a link. */
  private static final int PLANS_PER_REPEAT = 8;

  private final EstimateContext context;
  private final TermSet waiting = new TermSet();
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

  void forget(TermEstimate unused) {
    waiting.remove(unused);
  }

  void onPlanned(Collection<TermEstimate> terms) {
    plans++;
    terms.stream()
        .filter(term -> Math.floorMod(term.term().key() + plans, PLANS_PER_REPEAT) == 0)
        .forEach(this::repeat);
  }

  /** A sum's part needs no repeating, since it starts from nothing at each beat. */
  void repeat(TermEstimate term) {
    if (!term.isSum() && term.isEstimated() && Double.isFinite(term.own().value())) {
      waiting.add(term);
    }
  }

  /** Sends a batch if one is due, and returns when to be called again. */
  long poll(long nowUs) {
    if (hasNews() && nowUs >= sendAtUs) {
      int coordinators = context.catalog().placement().coordinators().size();
      sendAtUs =
          nowUs
              + EstimateTimes.sharingGapUs(
                  coordinators, waiting.all().size(), context.longestPeerRoundTripUs());
      List<Part> parts = waiting.all().stream().map(TermEstimate::share).toList();
      context.subscribers().forEach((peer, wanted) -> send(peer, wanted, parts));
      waiting.clear();
      spikes.clear();
    }
    return hasNews() ? sendAtUs : Long.MAX_VALUE;
  }

  private void send(String peer, LongPredicate wanted, List<Part> parts) {
    List<Spike> itsSpikes = new ArrayList<>(spikes);
    itsSpikes.removeIf(noticed -> noticed.terms().stream().noneMatch(wanted::test));
    List<Part> itsParts = new ArrayList<>(parts);
    itsParts.removeIf(part -> !wanted.test(part.term()));
    if (!itsSpikes.isEmpty() || !itsParts.isEmpty()) {
      context.subscribers().send(peer, new PeerMoves(itsSpikes, itsParts));
    }
  }

  private boolean hasNews() {
    return !waiting.isEmpty() || !spikes.isEmpty();
  }
}
