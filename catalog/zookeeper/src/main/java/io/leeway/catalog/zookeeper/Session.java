package io.leeway.catalog.zookeeper;

import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.RoundTrip;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.zookeeper.ZooKeeper;

/**
 * One connection to one member: how much of the log that member is known to have, and how quickly
 * it answers. All state belongs to the log's thread, on which replies complete too.
 */
final class Session {
  private final ZooKeeper zooKeeper;
  private final Executor loop;
  private final RoundTrip toMember = new RoundTrip();
  private final RoundTrip throughQuorum = new RoundTrip();

  /** When each unanswered request was sent. A member answers them in order. */
  private final Deque<Long> unansweredSinceUs = new ArrayDeque<>();

  private long lastIndex;
  private long answeredAtUs = Clock.SYSTEM.monotonicUs();

  Session(ZooKeeper zooKeeper, Executor loop) {
    this.zooKeeper = zooKeeper;
    this.loop = loop;
  }

  long lastIndex() {
    return lastIndex;
  }

  void sawEntry(long index) {
    lastIndex = Math.max(lastIndex, index);
  }

  <T> CompletableFuture<T> send(Request<T> request) {

    CompletableFuture<T> onLoop = new CompletableFuture<>();
    unansweredSinceUs.add(Clock.SYSTEM.monotonicUs());
    request
        .sendTo(zooKeeper)
        .whenCompleteAsync(
            (value, failure) -> {
              unansweredSinceUs.remove();
              answeredAtUs = Clock.SYSTEM.monotonicUs();
              if (failure == null) {
                onLoop.complete(value);
              } else {
                onLoop.completeExceptionally(failure);
              }
            },
            loop);

    return onLoop;
  }

  /** A read goes ahead of the confirmation, to measure the link by itself. */
  CompletableFuture<Long> confirm() {
    long sentUs = Clock.SYSTEM.monotonicUs();
    send(Request.stat(Nodes.LOG))
        .thenRun(() -> toMember.onSample(Clock.SYSTEM.monotonicUs() - sentUs));
    CompletableFuture<Long> written = send(Request.confirmation(lastIndex));
    written.thenRun(() -> throughQuorum.onSample(Clock.SYSTEM.monotonicUs() - sentUs));
    return written;
  }

  int unanswered() {
    return unansweredSinceUs.size();
  }

  long roundTripUs() {
    return toMember.leastUs();
  }

  /** Whether writes through the member have been found to cross a long link. */
  boolean isFarFromQuorum() {
    return throughQuorum.samples() > 0 && throughQuorum.leastUs() > CatalogTimes.FAR_LEADER_US;
  }

  /** How long a request may be unanswered here before another member is asked as well. */
  long hedgeUs() {
    return CatalogTimes.hedgeUs(throughQuorum.leastUs());
  }

  /** Whether the member has left a request unanswered for so long that it may be cut off. */
  boolean isOverdue(long nowUs) {
    return waitedUs(nowUs) > hedgeUs();
  }

  /** Returns how long the member has owed a reply and sent none, or zero. */
  long silentUs(long nowUs) {
    return Math.min(waitedUs(nowUs), nowUs - answeredAtUs);
  }

  /** For the oldest request that is unanswered, or zero. */
  long waitedUs(long nowUs) {
    return unansweredSinceUs.isEmpty() ? 0 : nowUs - unansweredSinceUs.element();
  }

  /** Returns at once, although saying goodbye to a member that is gone takes seconds. */
  void close() {
    Threads.daemon("catalog-session-close", this::awaitClosed).start();
  }

  private void awaitClosed() {
    try {
      zooKeeper.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
