package io.leeway.catalog.zookeeper;

import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.HistoryId;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.Stat;

/**
 * Notices a catalog that was erased, or that lost writes, while it was being read. Going on would
 * give the listener a mixture of two histories. Either event breaks every session, so it is enough
 * to check each new one.
 *
 * <p>A member that fails the check is shunned until it passes. Only if a majority fails is it the
 * catalog that has changed. If it has lost writes, and nobody has accepted that, it is given a
 * {@link RollbackMark}. Any thread may call.
 */
final class HistoryCheck {
  /** How long a member's word waits for others to agree, before it is asked again. */
  private static final long AGREEMENT_WAIT_MS = 2_000;

  /** Where each member that was given takes followers, if it is one of a bundled catalog. */
  private final Set<String> members;

  /** When the catalog of each member that has answered was founded. */
  private final Map<String, Long> foundings = new ConcurrentHashMap<>();

  private final CountDownLatch named = new CountDownLatch(1);
  private final AtomicReference<HistoryId> history = new AtomicReference<>(HistoryId.UNKNOWN);
  private volatile Reading last = Reading.NONE;

  private final ReadingFile memory;

  /** The last position that somebody else has shown, and that the catalog seemed to lack. */
  private volatile Position witnessed = Position.NONE;

  /** How far the peer had read from which entries were last copied. */
  private volatile Position copied = Position.NONE;

  private volatile Outline outline = new Outline();

  /** The members as they name themselves, which does not depend on how they were given. */
  private volatile Set<String> holders = Set.of();

  /** The members that lack something which was read, with no accepted loss to explain it. */
  private final Set<String> rolledBack = ConcurrentHashMap.newKeySet();

  /** What had been delivered when each shunned member last failed the check. */
  private final Map<String, Reading> shunned = new ConcurrentHashMap<>();

  HistoryCheck(List<InetSocketAddress> members, ReadingFile memory) {
    this.memory = memory;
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

  /** Returns the furthest that this coordinator has read, by itself or through a peer. */
  Position position() {
    Reading delivered = last;
    Position ofPeer = copied;
    return ofPeer.reading().binds(history()) && ofPeer.reading().index() > delivered.index()
        ? ofPeer
        : new Position(holders, delivered);
  }

  /** Returns the outline of all that has been delivered. */
  Outline outline() {
    return outline;
  }

  boolean isOfSuccessor(Position position) {
    return position.isOfSuccessor(history(), holders);
  }

  /** Has every later check demand the entries that were copied from a peer at a position. */
  void onCopied(Position position) {
    Reading before = copied.reading();
    if (position.reading().index() > before.index() || !before.binds(history())) {
      copied = position;
      remember();
    }
  }

  /** Has every later check demand what was read at a position. */
  void demand(Position position) {
    witnessed = position;
  }

  int ensembleSize() {
    return holders.size();
  }

  int shunnedMembers() {
    return shunned.size();
  }

  void onEntry(long index, Stat entry) {
    outline.add(index, entry.getCzxid(), entry.getCtime());
    onRead(new Reading(history(), index, entry.getCzxid(), entry.getCtime()));
  }

  void onSnapshot(Manifest manifest) {
    outline = Outline.parse(manifest.outline());
    onRead(new Reading(history(), manifest.index(), manifest.zxid(), manifest.madeAtMs()));
  }

  private void onRead(Reading reading) {
    last = reading;
    remember();
  }

  private synchronized void remember() {
    Reading reading = position().reading();
    Reading remembered = memory.recall(reading.history());
    if (reading.index() > remembered.index() || !remembered.binds(reading.history())) {
      memory.saveLater(reading, holders);
    }
  }

  /**
   * The index of the member's last entry, if its history continues what has been delivered.
   *
   * @param onMark is told if the catalog is marked later
   * @throws RollbackMark.Found if the member lacks writes that any coordinator is known to have
   *     read
   */
  OptionalLong lastIndexIfUnchanged(String name, ZooKeeper member, Watcher onMark)
      throws KeeperException, InterruptedException, IOException {
    // These are taken before the member is asked, or they could be later than its reply.
    Reading delivered = last;
    List<Position> others = new ArrayList<>(memory.recallAll());
    others.add(witnessed);
    others.add(copied);
    CompletableFuture<Set<String>> ensemble = Request.ensemble().sendTo(member);
    // A write, so that a member that only lags is not taken for one that has lost writes. The read
    // is handled after it.
    CompletableFuture<Long> written = Request.confirmation(0).sendTo(member);
    CompletableFuture<Stat> log = Request.stat(Nodes.LOG).sendTo(member);
    CompletableFuture<Stat> root = Request.stat(Nodes.ROOT).sendTo(member);
    CompletableFuture<Optional<Stat>> mark = Request.find(Nodes.ROLLED_BACK, onMark).sendTo(member);
    CompletableFuture<Optional<Stat>> entry =
        Request.find(Nodes.entry(Math.max(1, delivered.index())), null).sendTo(member);
    boolean isContradicted = Request.await(Request.contradiction(delivered).sendTo(member));
    long lastIndex = Request.await(written);
    long zxid = Request.await(root).getMzxid();
    HistoryId shown = new HistoryId(Request.await(log).getCtime(), RollbackMark.lossesAt(zxid));
    Set<String> servers = Request.await(ensemble);
    if (!servers.isEmpty() && 2 * servers.size() < members.size()) {
      shunned.put(name, delivered);
      return OptionalLong.empty();
    }
    Set<String> shownHolders = servers.isEmpty() ? members : servers;
    boolean hasLost = delivered.isLostFrom(shown, lastIndex, isContradicted);
    for (Position other : others) {
      Reading reading = other.reading();
      // Once as much has been delivered again, that shows as much, and a round trip is saved.
      boolean isShown =
          reading.equals(memory.recall(shown)) && reading.index() <= delivered.index();
      if (reading.binds(shown) && !isShown) {
        boolean differs = Request.await(Request.contradiction(reading).sendTo(member));
        hasLost |= reading.isLostFrom(shown, lastIndex, differs);
      }
    }
    others.add(new Position(holders, delivered));
    Set<HistoryId> successors = successorsOf(shown, shownHolders, others, member);
    hasLost |= !successors.isEmpty();
    boolean isMarked =
        Request.await(mark).filter(set -> RollbackMark.stands(set.getMzxid(), zxid)).isPresent();
    if (isMostlyRolledBack(name, hasLost) && !isMarked) {
      RollbackMark.set(member, mostLossesOf(shown, others), successors);
    }
    if (hasLost || isMarked) {
      // A coordinator that has taken no history yet has nothing to give up, and waits.
      if (history().isKnown()) {
        shunned.put(name, delivered);
      }
      throw new RollbackMark.Found();
    }
    awaitHistory(name, servers, shown);
    // An entry that has been dropped may have no outline. That is harmless, unless there has been
    // a loss, or the member is shunned already.
    boolean sameEntry =
        !isContradicted
            && ((delivered.zxid() != 0 && Request.await(entry).isPresent())
                || (!shown.supersedes(history()) && !delivered.equals(shunned.get(name))));
    boolean unchanged =
        shown.foundedAtMs() == history().foundedAtMs()
            && lastIndex >= delivered.index()
            && sameEntry;
    if (!unchanged) {
      shunned.put(name, delivered);
      return OptionalLong.empty();
    }
    shunned.remove(name);
    holders = shownHolders;
    history.updateAndGet(known -> shown.supersedes(known) ? shown : known);
    return OptionalLong.of(lastIndex);
  }

  /** Returns the later catalogs that these members have held, unless their loss was accepted. */
  private static Set<HistoryId> successorsOf(
      HistoryId shown, Set<String> holders, List<Position> positions, ZooKeeper member)
      throws KeeperException, InterruptedException {
    Set<HistoryId> successors = new HashSet<>();
    for (Position position : positions) {
      HistoryId other = position.reading().history();
      if (position.isOfSuccessor(shown, holders)
          && !Request.await(RollbackMark.hasGivenUp(shown, other).sendTo(member))) {
        successors.add(other);
      }
    }
    return successors;
  }

  private static long mostLossesOf(HistoryId shown, List<Position> positions) {
    return positions.stream()
        .map(Position::reading)
        .filter(reading -> reading.binds(shown))
        .mapToLong(reading -> reading.history().losses())
        .max()
        .orElse(0);
  }

  /**
   * Notes whether a member has lost writes, and returns whether it is one of a majority that has.
   */
  private boolean isMostlyRolledBack(String name, boolean hasLost) {
    if (!hasLost) {
      rolledBack.remove(name);
      return false;
    }
    rolledBack.add(name);
    return rolledBack.size() > members.size() / 2;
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
