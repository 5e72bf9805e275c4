package io.leeway.coordinator.cluster;

import io.leeway.catalog.state.Acknowledge;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.Hold;
import io.leeway.catalog.state.PendingWrites;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.WriteKey;
import io.leeway.coordinator.frame.LogPosition;
import io.leeway.protocol.time.CatalogTimes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Keeps clients and agents waiting while their writes are {@linkplain PendingWrites pending}. In a
 * healthy cluster that lasts until each coordinator has said that it has applied the write. If one
 * is late, witnesses are told instead, and their word is recorded in the catalog.
 */
public final class Acknowledgements {
  private static final int MOST_SEEN = 1_000;
  private static final int MOST_AHEAD = 256;

  private record Wait(List<String> things, long revision, long untilUs, Consumer<Boolean> done) {}

  /** When this coordinator applied the holds up to a revision. */
  private record Seen(long revision, long atUs) {}

  private final String self;
  private final CatalogReplica replica;
  private final Peers peers;
  private final PeerLog peerLog;
  private final Health health;

  /** By peer, the latest revision that it has told in {@link #history}. */
  private final Map<String, Long> revisions = new HashMap<>();

  /** By peer, the positions that may be of another history until this copy has reached them. */
  private final Map<String, Deque<LogPosition>> ahead = new HashMap<>();

  /** Those that some coordinator may lack, oldest first. */
  private final Deque<Seen> seen = new ArrayDeque<>();

  private List<Wait> waits = new ArrayList<>();
  private HistoryId history = HistoryId.UNKNOWN;

  /** Every listed coordinator has applied this revision. */
  private long floor;

  /** The sequence of the last plan that waited in vain, and what for. */
  private long heldPlan;

  private List<String> heldThings = List.of();

  private long seenRevision;
  private long reviewedRevision;
  private boolean hasNews;
  private boolean isRecording;
  private long nextWaitEndsAtUs = Long.MAX_VALUE;
  private long recordedAtUs = Long.MIN_VALUE;

  public Acknowledgements(
      String self, CatalogReplica replica, Peers peers, PeerLog peerLog, Health health) {
    this.self = self;
    this.replica = replica;
    this.peers = peers;
    this.peerLog = peerLog;
    this.health = health;
  }

  /** Returns a revision that every listed coordinator has applied. */
  public long floor() {
    return history.equals(replica.history()) ? floor : 0;
  }

  /** Returns whether any write of a thing is pending. */
  public boolean isPending(String thing) {
    return pending().isPending(thing, Long.MAX_VALUE, floor());
  }

  /** Returns the coordinators that may lack some pending write. */
  public List<String> laggards() {
    Set<String> ids = new TreeSet<>(pending().beingForgotten());
    peers.ids().stream()
        .filter(peer -> revisions.getOrDefault(peer, 0L) < pending().latestRevision())
        .forEach(ids::add);
    return List.copyOf(ids);
  }

  /**
   * Awaits what a client's write has written. Once a plan has waited in vain, its other writes do
   * not wait while that one is pending, or a thousand changes in a cut would take half an hour.
   */
  public void await(WriteKey key, List<String> things, long nowUs, Consumer<Boolean> done) {
    if (key.check() != WriteKey.Check.PLANNED) {
      await(things, nowUs, done);
    } else if (key.sequence() == heldPlan && heldThings.stream().anyMatch(this::isPending)) {
      done.accept(things.stream().noneMatch(this::isPending));
    } else {
      await(
          things,
          nowUs,
          isOver -> {
            if (!isOver) {
              heldPlan = key.sequence();
              heldThings = things;
            }
            done.accept(isOver);
          });
    }
  }

  /**
   * Calls back with true once the writes of some things so far may be acknowledged, or with false
   * after a time.
   */
  public void await(List<String> things, long nowUs, Consumer<Boolean> done) {
    long revision = replica.catalog().revision();
    long awaited =
        things.stream()
            .mapToLong(thing -> pending().latestPending(thing, revision, floor()))
            .reduce(0, Math::max);
    if (awaited == 0) {
      done.accept(true);
      return;
    }
    // A retry is told sooner, or a client that tries each coordinator briefly would never hear why.
    long sinceUs =
        seen.stream()
            .filter(one -> one.revision() >= awaited)
            .mapToLong(Seen::atUs)
            .findFirst()
            .orElse(nowUs);
    long untilUs =
        Math.max(
            sinceUs + CatalogTimes.giveUpUs(health.catalogRoundTripUs()),
            nowUs + CatalogTimes.RETRY_US);
    waits.add(new Wait(things, revision, untilUs, done));
    nextWaitEndsAtUs = Math.min(nextWaitEndsAtUs, untilUs);
  }

  public void onPosition(String peer, LogPosition position) {
    followHistory();
    if (position.history().equals(history)) {
      Deque<LogPosition> waiting = ahead.computeIfAbsent(peer, first -> new ArrayDeque<>());
      // A peer goes back only if it has restarted, and what it told before may never be reached.
      while (!waiting.isEmpty()
          && (waiting.size() >= MOST_AHEAD || waiting.getLast().index() > position.index())) {
        waiting.removeLast();
      }
      waiting.add(position);
      hasNews = true;
    }
  }

  /** A peer's revision counts once its position is known to be in this copy's history. */
  private void takeReachedPositions() {
    ahead.forEach(
        (peer, waiting) -> {
          while (!waiting.isEmpty() && peerLog.hasReached(waiting.getFirst())) {
            LogPosition position = waiting.removeFirst();
            if (peerLog.includes(position)) {
              revisions.merge(peer, position.revision(), Math::max);
            }
          }
        });
    ahead.values().removeIf(Deque::isEmpty);
  }

  /** Does what is due, and returns when to be called again. */
  public long poll(long nowUs) {
    followHistory();
    long revision = replica.catalog().revision();
    if (hasNews || revision != reviewedRevision || nowUs >= nextWaitEndsAtUs) {
      hasNews = false;
      reviewedRevision = revision;
      tellPeers(nowUs);
      takeReachedPositions();
      raiseFloor();
      endWaits(nowUs);
      if (pending().earliestRevision() <= floor
          && nowUs >= recordedAtUs + CatalogTimes.ACKNOWLEDGEMENT_RECORD_US
          && isFirstInTouch(nowUs)) {
        record(List.of(), nowUs);
      }
    }
    return nextWaitEndsAtUs;
  }

  /** Returns whether there is a hold that some coordinator may lack. */
  public boolean awaitsAnyPeer() {
    return pending().latestRevision() > floor();
  }

  /** Returns the latest revision with which some coordinator has been late since a time, or 0. */
  public long lateSince(long sinceUs, long nowUs) {
    boolean isAnyLost =
        !pending().beingForgotten().isEmpty()
            || peers.ids().stream().anyMatch(peer -> !peers.isInTouch(peer, nowUs));
    long longestUs = Math.max(health.catalogRoundTripUs(), peers.longestRoundTripUs(nowUs));
    long seenByUs = isAnyLost ? sinceUs : sinceUs - CatalogTimes.peerLateUs(longestUs);
    return seen.stream()
        .takeWhile(one -> one.atUs() <= seenByUs)
        .mapToLong(Seen::revision)
        .reduce(0, Math::max);
  }

  /**
   * Has the catalog record the floor and the word of some witnesses, unless it is doing so. A flood
   * of writes makes every peer late, and a record for each of them would add to the flood.
   */
  public void record(List<Acknowledge.Required> required, long nowUs) {
    boolean isTooSoon =
        replica.isCatchingUp(nowUs) && nowUs < recordedAtUs + CatalogTimes.RECORD_GAP_US;
    if (!isRecording && !isTooSoon && health.mayAcknowledge()) {
      isRecording = true;
      recordedAtUs = nowUs;
      replica.submitUrgently(new Acknowledge(floor(), required), outcome -> isRecording = false);
    }
  }

  /** A revision means nothing in another history. */
  private void followHistory() {
    if (!history.equals(replica.history())) {
      history = replica.history();
      revisions.clear();
      ahead.clear();
      floor = 0;
    }
  }

  /** Tells those who may be waiting. The others learn how far this one has read at each beat. */
  private void tellPeers(long nowUs) {
    if (pending().latestRevision() <= seenRevision) {
      return;
    }
    Placement placement = replica.catalog().placement();
    Set<String> waiting = new TreeSet<>();
    for (Hold hold : pending().after(seenRevision)) {
      if (hold.scope() == Hold.Scope.EACH_OF_OWNED) {
        hold.zones().stream()
            .mapToObj(placement::ownerOf)
            .filter(Objects::nonNull)
            .map(CoordinatorEntry::id)
            .forEach(waiting::add);
      } else {
        waiting.addAll(peers.ids());
      }
    }
    seenRevision = pending().latestRevision();
    seen.add(new Seen(seenRevision, nowUs));
    if (seen.size() > MOST_SEEN) {
      // The oldest two count from the same time, so a long cut costs no more memory.
      long firstAtUs = seen.removeFirst().atUs();
      seen.addFirst(new Seen(seen.removeFirst().revision(), firstAtUs));
    }
    LogPosition position = peerLog.position(replica.catalog().revision());
    waiting.forEach(peer -> peers.send(peer, position));
  }

  private void raiseFloor() {
    long own = peerLog.isListedIn(replica.catalog()) ? Long.MAX_VALUE : 0;
    long least =
        replica
            .catalog()
            .appliedByAll(id -> id.equals(self) ? own : revisions.getOrDefault(id, 0L));
    floor = Math.max(floor, least);
    long neededFrom = Math.max(floor + 1, pending().earliestRevision());
    while (!seen.isEmpty() && seen.getFirst().revision() < neededFrom) {
      seen.removeFirst();
    }
  }

  private void endWaits(long nowUs) {
    List<Wait> checked = waits;
    waits = new ArrayList<>();
    for (Wait wait : checked) {
      boolean isOver = isOver(wait);
      if (isOver || nowUs >= wait.untilUs()) {
        wait.done().accept(isOver);
      } else {
        waits.add(wait);
      }
    }
    nextWaitEndsAtUs = waits.stream().mapToLong(Wait::untilUs).reduce(Long.MAX_VALUE, Math::min);
  }

  private boolean isOver(Wait wait) {
    return wait.things().stream()
        .noneMatch(thing -> pending().isPending(thing, wait.revision(), floor()));
  }

  private boolean isFirstInTouch(long nowUs) {
    return peers.ids().stream()
        .filter(replica.catalog().placement()::isActive)
        .noneMatch(peer -> peer.compareTo(self) < 0 && peers.isInTouch(peer, nowUs));
  }

  private PendingWrites pending() {
    return replica.catalog().pending();
  }
}
