package io.leeway.catalog.zookeeper;

import io.leeway.catalog.state.HistoryId;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.util.ZxidUtils;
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
  private record Delivered(long index, @Nullable Stat entry) {}

  private final int members;
  private final AtomicReference<HistoryId> history = new AtomicReference<>(HistoryId.UNKNOWN);
  private volatile Delivered last = new Delivered(0, null);

  /** What had been delivered when each shunned member last failed the check. */
  private final Map<String, Delivered> shunned = new ConcurrentHashMap<>();

  HistoryCheck(int members) {
    this.members = members;
  }

  /** The latest that a member has shown, of those that continue what has been delivered. */
  HistoryId history() {
    return Objects.requireNonNull(history.get());
  }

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
    CompletableFuture<Long> ensembleSize = Request.ensembleSize().sendTo(member);
    // A write, so that a member that only lags is not taken for one that has lost writes. The read
    // is handled after it.
    CompletableFuture<Long> written = Request.confirmation(0).sendTo(member);
    CompletableFuture<Stat> log = Request.stat(Nodes.LOG).sendTo(member);
    CompletableFuture<Stat> root = Request.stat(Nodes.ROOT).sendTo(member);
    Stat now = member.exists(Nodes.entry(Math.max(1, delivered.index())), false);
    long lastIndex = Request.await(written);
    long epoch = ZxidUtils.getEpochFromZxid(Request.await(root).getMzxid());
    HistoryId shown =
        new HistoryId(
            Request.await(log).getCtime(), epoch / StatusSurvey.EPOCHS_SKIPPED_AFTER_LOSS);
    // The first to answer names the history, so it must not be a catalog apart from most members.
    long size = Request.await(ensembleSize);
    if (size > 0 && 2 * size < members) {
      shunned.put(name, delivered);
      return OptionalLong.empty();
    }
    history.compareAndSet(HistoryId.UNKNOWN, shown);
    Stat then = delivered.entry();
    // Once the entry has been dropped it cannot be compared. That is harmless, unless there has
    // been a loss, or the member is shunned already.
    boolean sameEntry =
        then == null || now == null
            ? !shown.supersedes(history()) && !delivered.equals(shunned.get(name))
            : now.getCzxid() == then.getCzxid();
    boolean unchanged =
        shown.foundedAtMs() == history().foundedAtMs()
            && lastIndex >= delivered.index()
            && sameEntry;
    if (!unchanged) {
      shunned.put(name, delivered);
      return OptionalLong.empty();
    }
    shunned.remove(name);
    history.updateAndGet(known -> shown.supersedes(known) ? shown : known);
    return OptionalLong.of(lastIndex);
  }
}
