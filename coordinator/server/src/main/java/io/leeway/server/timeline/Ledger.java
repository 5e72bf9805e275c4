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
 * ledger: | head | copied until | count | a peer's id, and its disk | ... | appends
 *         | count | a peer's id, its run and its appends | ... |
 * card:   | head | run | appends when opened | appends | is mending |
 * head:   | disk | count | a restored catalog's founding, and its cluster | ... |
 * </pre>
 */
final class Ledger {
  /** Stands for the time until which all is copied, once a peer has lost its copies. */
  private static final long LOST = -1;

  /** What a peer's card shows that it has lost since its last. */
  enum Loss {
    NONE,
    /** It has restarted, and may lack what it was given just before. */
    LATEST,
    ANY
  }

  /**
   * What a timeline tells its peers of its folder. One that is put back from a snapshot keeps its
   * number, but has had fewer appends than its peers remember.
   *
   * @param run tells one start of its process from another
   * @param appends how many appends of hours and transitions would outlast a loss of power
   * @param isMending whether it has yet to copy again what a peer has lost
   */
  record Card(long disk, long run, long appendsWhenOpened, long appends, boolean isMending) {}

  private record Seen(long run, long appends) {
    void write(WireWriter out) {
      out.fixed64(run).unsigned(appends);
    }
  }

  private final Map<Long, Long> clusterByFounding = new ConcurrentSkipListMap<>();
  private final Map<String, Long> diskByPeer = new TreeMap<>();

  private final Map<String, Seen> seenByPeer = new TreeMap<>();
  private final long run = new SecureRandom().nextLong();
  private final Set<String> damaged = new HashSet<>();

  /** A folder that has been lost, or has lost hours or transitions, takes another number. */
  private long disk = new SecureRandom().nextLong();

  private long copiedUntilUs;
  private long appends;
  private long appendsWhenOpened;
  private long savedAppends;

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

  /** Returns whether a peer has lost copies that have not all been made again. */
  synchronized boolean isMending() {
    return copiedUntilUs == LOST;
  }

  synchronized void onAppended() {
    appends++;
  }

  synchronized long appends() {
    return appends;
  }

  /** Notes that so many appends are on the disk, and that the stored ledger says so. */
  synchronized void onSaved(long synced) {
    savedAppends = synced;
  }

  /** Returns what it tells its peers. */
  synchronized byte[] card() {
    return writeHead(new WireWriter())
        .fixed64(run)
        .unsigned(appendsWhenOpened)
        .unsigned(savedAppends)
        .flag(isMending())
        .toBytes();
  }

  /** Reads a peer's card, and takes in its clusters. */
  Card readCard(byte[] bytes) {
    WireReader in = WireReader.ofTrusted(bytes);
    return new Card(readHead(in), in.fixed64(), in.unsigned(), in.unsigned(), in.flag());
  }

  synchronized Loss onCard(String peer, Card card) {
    Long diskBefore = diskByPeer.put(peer, card.disk);
    Seen before = seenByPeer.put(peer, new Seen(card.run, card.appends));
    boolean hasRestarted = before != null && before.run != card.run;
    boolean isRolledBack =
        before != null && hasRestarted && card.appendsWhenOpened < before.appends;
    if (noteLoss((diskBefore != null && diskBefore != card.disk) || isRolledBack)) {
      return Loss.ANY;
    }
    return hasRestarted ? Loss.LATEST : Loss.NONE;
  }

  /** Forgets all other peers, and returns whether there were any. */
  synchronized boolean keepOnly(Set<String> peers) {
    seenByPeer.keySet().retainAll(peers);
    return noteLoss(diskByPeer.keySet().retainAll(peers));
  }

  /** Takes the number of appends that have been synced. */
  synchronized byte[] toBytes(long synced) {
    return writeHead(new WireWriter())
        .signed(copiedUntilUs)
        .list(diskByPeer.entrySet(), (one, to) -> to.text(one.getKey()).signed(one.getValue()))
        .unsigned(synced)
        .list(seenByPeer.entrySet(), (one, to) -> one.getValue().write(to.text(one.getKey())))
        .toBytes();
  }

  synchronized Ledger load(WireReader in) {
    disk = readHead(in);
    copiedUntilUs = in.signed();
    for (int left = in.length(); left > 0; left--) {
      diskByPeer.put(in.text(), in.signed());
    }
    if (in.hasRemaining()) {
      appends = in.unsigned();
      appendsWhenOpened = appends;
      savedAppends = appends;
      for (int left = in.length(); left > 0; left--) {
        seenByPeer.put(in.text(), new Seen(in.fixed64(), in.unsigned()));
      }
    }
    return this;
  }

  /** Returns the disk that a head names, and takes in its clusters. */
  private long readHead(WireReader in) {
    long named = in.signed();
    for (int left = in.length(); left > 0; left--) {
      clusterByFounding.putIfAbsent(in.signed(), in.signed());
    }
    return named;
  }

  private boolean noteLoss(boolean isLost) {
    copiedUntilUs = isLost ? LOST : copiedUntilUs;
    return isLost;
  }

  private WireWriter writeHead(WireWriter out) {
    return out.signed(disk)
        .list(
            new TreeMap<>(clusterByFounding).entrySet(),
            (one, to) -> to.signed(one.getKey()).signed(one.getValue()));
  }
}
