package io.leeway.server.timeline;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.leeway.server.store.Entry;
import io.leeway.server.store.Shelf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Keeps hours and transitions on two disks when the {@link Copier}s alone would not. It makes a
 * pass over what this coordinator has stored since all was last known to be copied, and hands that
 * to them again. A pass follows each start, and each overflow of their queues.
 *
 * <p>When a peer restarts, a pass covers the time since it was last heard. When it loses its disk,
 * comes back with an older one or is forgotten, the pass is over everything, the copies held for
 * others included. A receiver leaves out what it has already. Any thread may call.
 */
final class CopyMender {
  private static final long MINUTE_US = 60_000_000;
  private static final long DAY_US = 24 * 60 * MINUTE_US;

  /** An hour's summary is stored up to about an hour after its time. */
  private static final long MARGIN_US = 120 * MINUTE_US;

  /** The ledger is rewritten no more often than this for the sake of the copies. */
  private static final long MARK_US = 10 * MINUTE_US;

  private static final int STEP_BYTES = 448 << 10;
  private static final int STEP_KEYS = 1_000;

  /** A pass goes on only while so little waits, so that it holds up no new transition. */
  private static final int ROOMY_BYTES = 64 << 10;

  /** A pass goes back a day at a time, and through each day's hours and then its transitions. */
  private record Place(long floorUs, long untilUs, Kind kind, String afterKey) {
    long fromUs() {
      return Math.max(floorUs, untilUs - DAY_US);
    }

    @Nullable Place nextShelf() {
      if (kind == Kind.HOURS) {
        return new Place(floorUs, untilUs, Kind.TRANSITIONS, "");
      }
      return fromUs() == floorUs ? null : new Place(floorUs, fromUs(), Kind.HOURS, "");
    }
  }

  private record Step(Kind kind, List<Entry> entries, @Nullable Place next) {}

  private final Ledger ledger;
  private final Disk disk;
  private final Map<Kind, Copier> copiers;
  private final Predicate<Entry> isOfCluster;
  private CompletableFuture<Boolean> stepping = completedFuture(false);
  private final Map<String, Long> heardAtUsByPeer = new HashMap<>();
  private final Set<String> mendingPeers = new TreeSet<>();
  private @Nullable Place place;
  private boolean isPassDue = true;

  CopyMender(Ledger ledger, Disk disk, Map<Kind, Copier> copiers, Predicate<Entry> isOfCluster) {
    this.ledger = ledger;
    this.disk = disk;
    this.copiers = copiers;
    this.isOfCluster = isOfCluster;
  }

  synchronized void onCard(String peer, Ledger.Card card, long nowUs) {
    Ledger.Loss loss = ledger.onCard(peer, card);
    Long heardAtUs = heardAtUsByPeer.put(peer, nowUs);
    if (loss == Ledger.Loss.LATEST && heardAtUs != null) {
      ledger.setCopiedUntil(Math.min(ledger.copiedUntilUs(), heardAtUs));
    }
    isPassDue |= loss != Ledger.Loss.NONE;
    mendingPeers.remove(peer);
    if (card.isMending()) {
      mendingPeers.add(peer);
    }
  }

  /** Returns those of some peers that last said that they have copies to make again. */
  synchronized List<String> mendingAmong(Set<String> peers) {
    return mendingPeers.stream().filter(peers::contains).toList();
  }

  synchronized void onPeers(Set<String> peers) {
    heardAtUsByPeer.keySet().retainAll(peers);
    mendingPeers.retainAll(peers);
    isPassDue |= ledger.keepOnly(peers);
  }

  /** Takes the next step of a pass, if it can, and completes with whether it did. */
  synchronized CompletableFuture<Boolean> poll(long nowUs) {
    long waiting = copiers.values().stream().mapToLong(Copier::waitingBytes).sum();
    if (!stepping.isDone()) {
      return stepping;
    } else if (waiting > ROOMY_BYTES) {
      return completedFuture(false);
    }
    copiers.values().forEach(copier -> isPassDue |= copier.takeOverflow());
    if (isPassDue) {
      long sinceUs = Math.min(nowUs, ledger.copiedUntilUs()) - MARGIN_US;
      long floorUs = Math.max(sinceUs, nowUs - Kind.HOURS.keptUs);
      place = new Place(floorUs, nowUs + MARGIN_US, Kind.HOURS, "");
      isPassDue = false;
    }
    Place from = place;
    if (from == null) {
      if (waiting == 0) {
        ledger.setCopiedUntil(nowUs - nowUs % MARK_US);
      }
      return completedFuture(false);
    }
    stepping =
        disk.read(archive -> stepFrom(from, archive))
            .thenApply(this::onStep)
            .exceptionally(failure -> false);
    return stepping;
  }

  private synchronized boolean onStep(Step step) {
    copiers.forEach((kind, copier) -> copier.add(kind == step.kind ? step.entries : List.of()));
    place = step.next;
    return true;
  }

  private Step stepFrom(Place first, Archive archive) throws IOException {
    List<Entry> found = new ArrayList<>();
    for (Place at = first; at != null; at = at.nextShelf()) {
      Shelf shelf = archive.shelf(at.kind);
      Entry.Visitor visitor = archive.startingIn(at.fromUs(), at.untilUs, found::add);
      int keys = 0;
      int counted = 0;
      long bytes = 0;
      for (String key : new TreeSet<>(shelf.keys(visitor)).tailSet(at.afterKey, false)) {
        shelf.read(key, visitor);
        while (counted < found.size()) {
          bytes += found.get(counted++).bytes();
        }
        if (++keys == STEP_KEYS || bytes >= STEP_BYTES) {
          return stepOf(at.kind, found, new Place(at.floorUs, at.untilUs, at.kind, key));
        }
      }
      if (!found.isEmpty()) {
        return stepOf(at.kind, found, at.nextShelf());
      }
    }
    return stepOf(first.kind, found, null);
  }

  private Step stepOf(Kind kind, List<Entry> found, @Nullable Place next) {
    return new Step(kind, found.stream().filter(isOfCluster).toList(), next);
  }
}
