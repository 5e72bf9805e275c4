package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets each follower of one leader take as long to catch up as it makes progress.
 *
 * <p>ZooKeeper's leader has one limit for the whole copy, which a large catalog on a slow link
 * never meets. Its follower applies the same limit to each read, and so gives up just when the copy
 * stalls. The leader therefore waits for as long as the follower says that it is copying. Any
 * thread may call.
 */
final class CatchUps {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUps.class);
  private static final long REVIEW_MS = 1_000;

  private final VoteGuard guard;
  private final long silenceUs;
  private final Set<Socket> copying = ConcurrentHashMap.newKeySet();

  CatchUps(VoteGuard guard, long silenceMs) {
    this.guard = guard;
    this.silenceUs = MILLISECONDS.toMicros(silenceMs);
  }

  /**
   * Takes over the limit on a follower's socket. ZooKeeper sets another when the copy has ended.
   */
  void onStarted(int id, long epoch, Socket follower) throws IOException {
    follower.setSoTimeout(0);
    copying.add(follower);
    Threads.daemon("catalog-catch-up-" + id, () -> watch(id, epoch, follower)).start();
  }

  void onEnded(Socket follower) {
    copying.remove(follower);
  }

  boolean isAnyUnderWay() {
    return !copying.isEmpty();
  }

  private void watch(int id, long epoch, Socket follower) {
    try {
      long heardUs = Clock.SYSTEM.monotonicUs();
      while (Clock.SYSTEM.monotonicUs() - heardUs < silenceUs) {
        Thread.sleep(REVIEW_MS);
        if (follower.isClosed() || !copying.contains(follower)) {
          onEnded(follower);
          return;
        } else if (guard.isCopying(id, epoch)) {
          heardUs = Clock.SYSTEM.monotonicUs();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    if (copying.remove(follower)) {
      LOG.warn("Hanging up on catalog member {}, which has stopped catching up", id);
      Sockets.hangUp(follower);
    }
  }
}
