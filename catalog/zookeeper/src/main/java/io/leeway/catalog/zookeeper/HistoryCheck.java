package io.leeway.catalog.zookeeper;

import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * Notices a catalog that was erased, or that lost writes, while it was being read. Going on would
 * give the listener a mixture of two histories. Either event breaks every session, so it is enough
 * to check each new one.
 *
 * <p>A member that fails the check is shunned until it passes. Only if a majority fails is it the
 * catalog that has changed. Any thread may call.
 */
final class HistoryCheck {
  private static final long UNKNOWN = 0;

  private record Delivered(long index, @Nullable Stat entry) {}

  private final AtomicLong foundedAtMs = new AtomicLong(UNKNOWN);
  private volatile Delivered last = new Delivered(0, null);

  /** What had been delivered when each shunned member last failed the check. */
  private final Map<String, Delivered> shunned = new ConcurrentHashMap<>();

  long deliveredIndex() {
    return last.index();
  }

  int shunnedMembers() {
    return shunned.size();
  }

  void onEntry(long index, Stat entry) {
    last = new Delivered(index, entry);
  }

  void onSnapshot(long index) {
    last = new Delivered(index, null);
  }

  /** The index of the member's last entry, if its history continues what has been delivered. */
  OptionalLong lastIndexIfUnchanged(String name, ZooKeeper member)
      throws KeeperException, InterruptedException {
    Delivered delivered = last;
    // A write, so that a member that only lags is not taken for one that has lost writes. The read
    // is handled after it.
    CompletableFuture<Stat> written = Request.confirmation().sendTo(member);
    Stat now = member.exists(Nodes.entry(Math.max(1, delivered.index())), false);
    Stat log = Request.await(written);
    foundedAtMs.compareAndSet(UNKNOWN, log.getCtime());
    Stat then = delivered.entry();
    // Once the entry has been dropped it cannot be compared, which does not clear a shunned member.
    boolean sameEntry =
        then == null || now == null
            ? !delivered.equals(shunned.get(name))
            : now.getCzxid() == then.getCzxid();
    boolean unchanged =
        foundedAtMs.get() == log.getCtime()
            && Nodes.lastIndex(log) >= delivered.index()
            && sameEntry;
    if (!unchanged) {
      shunned.put(name, delivered);
      return OptionalLong.empty();
    }
    shunned.remove(name);
    return OptionalLong.of(Nodes.lastIndex(log));
  }
}
