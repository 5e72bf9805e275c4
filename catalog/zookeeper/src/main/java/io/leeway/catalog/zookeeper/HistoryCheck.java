package io.leeway.catalog.zookeeper;

import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.HistoryId;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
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

  /** How long a member's word waits for others to agree, before it is asked again. */
  private static final long AGREEMENT_WAIT_MS = 2_000;

  /** Where each member that was given takes followers, if it is one of a bundled catalog. */
  private final Set<String> members;

  /** When the catalog of each member that has answered was founded. */
  private final Map<String, Long> foundings = new ConcurrentHashMap<>();

  private final CountDownLatch named = new CountDownLatch(1);
  private final AtomicReference<HistoryId> history = new AtomicReference<>(HistoryId.UNKNOWN);
  private volatile Delivered last = new Delivered(0, null);

  /** What had been delivered when each shunned member last failed the check. */
  private final Map<String, Delivered> shunned = new ConcurrentHashMap<>();

  HistoryCheck(List<InetSocketAddress> members) {
    this.members =
        members.stream()
            .map(one -> InetSocketAddress.createUnresolved(one.getHostString(), one.getPort() + 1))
            .map(Addresses::format)
            .collect(toSet());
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
      throws KeeperException, InterruptedException, IOException {
    Delivered delivered = last;
    CompletableFuture<Set<String>> ensemble = Request.ensemble().sendTo(member);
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
    Set<String> servers = Request.await(ensemble);
    if (!servers.isEmpty() && 2 * servers.size() < members.size()) {
      shunned.put(name, delivered);
      return OptionalLong.empty();
    }
    awaitHistory(name, servers, shown);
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

  /**
   * One member can name the history only if its ensemble is exactly the members that were given.
   * Otherwise it may be another catalog's, so half of those members must show the same catalog.
   */
  private void awaitHistory(String name, Set<String> servers, HistoryId shown)
      throws InterruptedException, IOException {
    foundings.put(name, shown.foundedAtMs());
    int agreeing = Collections.frequency(foundings.values(), shown.foundedAtMs());
    if (servers.equals(members) || 2 * agreeing >= members.size()) {
      history.compareAndSet(HistoryId.UNKNOWN, shown);
      named.countDown();
    } else if (!named.await(AGREEMENT_WAIT_MS, TimeUnit.MILLISECONDS)) {
      throw new IOException(
          "it lists other members than this coordinator was given, and too few of those have"
              + " shown that they hold the same catalog");
    }
  }
}
