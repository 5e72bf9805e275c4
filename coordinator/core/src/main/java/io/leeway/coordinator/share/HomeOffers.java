package io.leeway.coordinator.share;

import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.frame.HomeOffer;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Every coordinator's {@link HomeOffer}, this one's included. An offer counts from the close of the
 * beat after its own, so that all coordinators change a query's home between the same two beats.
 */
final class HomeOffers {
  private record Offer(String coordinator, IntSet idHashes) {}

  private final List<Offer> offers = new ArrayList<>();

  /** By coordinator, the offer that does not count yet. */
  private final Map<String, HomeOffer> pending = new HashMap<>();

  private boolean hasChanged;

  void put(String coordinator, HomeOffer offer) {
    HomeOffer earlier = pending.put(coordinator, offer);
    if (earlier != null) {
      accept(coordinator, earlier);
    }
  }

  /** Returns whether other offers count than when the last beat closed. */
  boolean onBeatClosed(long beat) {
    pending.forEach(
        (coordinator, offer) -> {
          if (offer.beat() != beat) {
            accept(coordinator, offer);
          }
        });
    pending.values().removeIf(offer -> offer.beat() != beat);
    boolean hadChanged = hasChanged;
    hasChanged = false;
    return hadChanged;
  }

  private void accept(String coordinator, HomeOffer offer) {
    hasChanged |= offers.removeIf(old -> old.coordinator().equals(coordinator));
    if (!offer.idHashes().isEmpty()) {
      hasChanged = true;
      offers.add(new Offer(coordinator, new IntOpenHashSet(offer.idHashes())));
    }
  }

  /** Forgets the offers of the peers that have left the cluster. A new link brings them again. */
  void keepThoseIn(Placement placement, String self) {
    offers.removeIf(
        offer ->
            !offer.coordinator().equals(self)
                && placement.coordinator(offer.coordinator()) == null);
  }

  /**
   * Returns the home of a query whose zone has this owner. It is the owner unless only others have
   * offered, and then one of those by lot.
   */
  String homeOf(int idHash, String owner, Set<String> active) {
    String home = owner;
    long highest = Long.MIN_VALUE;
    for (Offer offer : offers) {
      if (offer.idHashes().contains(idHash) && active.contains(offer.coordinator())) {
        if (offer.coordinator().equals(owner)) {
          return owner;
        }
        long lot = HashCommon.murmurHash3((long) idHash << 32 ^ offer.coordinator().hashCode());
        home = lot > highest ? offer.coordinator() : home;
        highest = Math.max(highest, lot);
      }
    }
    return home;
  }
}
