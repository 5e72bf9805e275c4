package io.leeway.server.timeline;

import io.leeway.catalog.state.HistoryId;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.server.store.Entry;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What a timeline knows about its entries: which cluster they belong to, and how far they have been
 * copied. The {@link Archive} stores it. Any thread may call.
 *
 * <p>A row names only its catalog, so the ledger keeps the cluster of each restored one. The
 * present catalog says which its own is, and the timelines tell each other of the earlier ones.
 *
 * <pre>
 * ledger: | card | copied until | count | a peer's id, and its disk | ... |
 * card:   | disk | count | a restored catalog's founding, and its cluster | ... |
 * </pre>
 */
final class Ledger {
  private final Map<Long, Long> clusterByFounding = new ConcurrentSkipListMap<>();
  private final Map<String, Long> diskByPeer = new TreeMap<>();

  private final Set<String> damaged = new HashSet<>();

  /** A folder that has been lost, or has lost hours or transitions, takes another number. */
  private long disk = new SecureRandom().nextLong();

  private long copiedUntilUs;

  long clusterOf(HistoryId history) {
    return clusterByFounding.getOrDefault(history.foundedAtMs(), history.foundedAtMs());
  }

  void onNamed(HistoryId history, long cluster) {
    clusterByFounding.put(history.foundedAtMs(), cluster);
  }

  /** Returns false if a row or a transition is known to be of another cluster than the present. */
  boolean isOfCluster(Entry entry, HistoryId present) {
    HistoryId own = HistoryId.read(WireReader.ofTrusted(entry.body()));
    return !present.isKnown() || !own.isKnown() || clusterOf(own) == clusterOf(present);
  }

  /** All the hours and transitions that were stored before this time are on another disk too. */
  synchronized long copiedUntilUs() {
    return copiedUntilUs;
  }

  synchronized void setCopiedUntil(long atUs) {
    copiedUntilUs = atUs;
  }

  /** Has the peers copy everything again, once for each file of hours or transitions. */
  synchronized void onDamage(String file) {
    Path shelf = Path.of(file).getParent();
    if (shelf != null
        && (shelf.endsWith(Kind.HOURS.folder()) || shelf.endsWith(Kind.TRANSITIONS.folder()))
        && damaged.add(file)) {
      disk++;
    }
  }

  /** Returns what it tells its peers. */
  synchronized byte[] card() {
    return writeCard(new WireWriter()).toBytes();
  }

  /** Takes in a peer's card, and returns whether that peer has lost the disk that it had. */
  synchronized boolean onCard(String peer, byte[] card) {
    long present = readCard(WireReader.ofTrusted(card));
    Long before = diskByPeer.put(peer, present);
    return noteLoss(before != null && before != present);
  }

  /** Forgets all other peers, and returns whether there were any. */
  synchronized boolean keepOnly(Set<String> peers) {
    return noteLoss(diskByPeer.keySet().retainAll(peers));
  }

  synchronized byte[] toBytes() {
    return writeCard(new WireWriter())
        .signed(copiedUntilUs)
        .list(diskByPeer.entrySet(), (one, to) -> to.text(one.getKey()).signed(one.getValue()))
        .toBytes();
  }

  synchronized Ledger load(WireReader in) {
    disk = readCard(in);
    copiedUntilUs = in.signed();
    for (int left = in.length(); left > 0; left--) {
      diskByPeer.put(in.text(), in.signed());
    }
    return this;
  }

  /** Returns the disk that a card names, and takes in its clusters. */
  long readCard(WireReader in) {
    long named = in.signed();
    for (int left = in.length(); left > 0; left--) {
      clusterByFounding.putIfAbsent(in.signed(), in.signed());
    }
    return named;
  }

  private boolean noteLoss(boolean isLost) {
    copiedUntilUs = isLost ? 0 : copiedUntilUs;
    return isLost;
  }

  private WireWriter writeCard(WireWriter out) {
    return out.signed(disk)
        .list(
            new TreeMap<>(clusterByFounding).entrySet(),
            (one, to) -> to.signed(one.getKey()).signed(one.getValue()));
  }
}
