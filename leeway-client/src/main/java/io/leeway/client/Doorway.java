package io.leeway.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * The way to one coordinator, which watches share. It lets streams connect a few at a time, and
 * spares them the trouble while others hear that the coordinator is unhealthy. Any thread may call.
 *
 * <p>A fault sends every watch of a process looking for a coordinator at the same moment, and their
 * TLS handshakes share the socket thread. Begun together, they would all be late and be given up,
 * and would hold up the heartbeats of good streams, whose watches would then join in.
 */
final class Doorway {
  static final int AT_A_TIME = 4;

  /** So that a watch whose listener is stuck keeps no other out. */
  private static final long LONGEST_TURN_US = 1_000_000;

  /** Two heartbeats. */
  private static final long NEWS_LASTS_US = 500_000;

  private static final Map<HttpClient, Map<URI, Doorway>> ALL = new WeakHashMap<>();

  private final LocalClock clock = new LocalClock();
  private final Map<Runnable, Long> turnEndsUs = new HashMap<>();

  /** In order of arrival. A watch has one place at most. */
  private final Set<Runnable> waiting = new LinkedHashSet<>();

  private long lastPassedUs;
  private long unhealthyUntilUs;

  /** The one that is shared by all who reach this coordinator through this socket thread. */
  static Doorway of(HttpClient http, URI coordinator) {
    synchronized (ALL) {
      return ALL.computeIfAbsent(http, any -> new HashMap<>())
          .computeIfAbsent(coordinator, any -> new Doorway());
    }
  }

  /** Runs the task, which must not block, when its turn comes. The task stands for its stream. */
  synchronized void join(Runnable connect) {
    waiting.add(connect);
    admitNext();
  }

  /** The stream has its connection. */
  synchronized void pass(Runnable connect) {
    lastPassedUs = clock.nowUs();
    leave(connect);
  }

  /** Gives up a place or a turn, if the stream still has one. */
  synchronized void leave(Runnable connect) {
    waiting.remove(connect);
    turnEndsUs.remove(connect);
    admitNext();
  }

  /** For how long no stream has passed, which is all of a wait that is the coordinator's fault. */
  synchronized long stalledUs() {
    return clock.nowUs() - lastPassedUs;
  }

  synchronized void onHeartbeat(boolean healthy) {
    unhealthyUntilUs = healthy ? 0 : clock.nowUs() + NEWS_LASTS_US;
  }

  synchronized boolean isKnownUnhealthy() {
    return clock.nowUs() < unhealthyUntilUs;
  }

  private void admitNext() {
    long nowUs = clock.nowUs();
    turnEndsUs.values().removeIf(endUs -> endUs <= nowUs);
    while (turnEndsUs.size() < AT_A_TIME && !waiting.isEmpty()) {
      Runnable next = waiting.iterator().next();
      waiting.remove(next);
      turnEndsUs.put(next, nowUs + LONGEST_TURN_US);
      next.run();
    }
  }
}
