package io.leeway.client;

import java.net.URI;
import java.net.http.HttpClient;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.LongSupplier;

/**
 * Limits how many streams of a process connect to one coordinator at a time, and remembers whether
 * that coordinator last said it was unhealthy, so that other streams need not connect to find out.
 * Any thread may call.
 *
 * <p>A fault sends every watch of a process looking for a coordinator at the same moment, and their
 * TLS handshakes share the socket thread. Begun together, they would all be late and be given up,
 * and would hold up the heartbeats of good streams, whose watches would then join in.
 *
 * <p>But over a long path an opening is mostly waiting, and a few at a time would take seconds. So
 * more are let in for as long as that makes them no slower.
 */
final class ConnectionLimiter {
  static final int AT_A_TIME = 4;

  private static final int MOST_AT_A_TIME = 64;

  /**
   * Openings quicker than this do not adjust the limit: they may have reused an idle connection,
   * and at this speed the queue empties soon anyway.
   */
  private static final long QUICK_US = 30_000;

  /** An opening that takes this much longer than the quickest has been queueing for a processor. */
  private static final long QUEUEING_US = 80_000;

  /** A turn ends after this long, so that a watch whose listener is stuck blocks no other. */
  private static final long LONGEST_TURN_US = 1_000_000;

  /** How long a report of bad health is believed: two heartbeats. */
  private static final long HEALTH_VALID_US = 500_000;

  private static final Map<HttpClient, Map<URI, ConnectionLimiter>> ALL = new WeakHashMap<>();

  private final LongSupplier clockUs;
  private final Map<Runnable, Long> turnEndsUs = new HashMap<>();

  /** In order of arrival. A watch has one place at most. */
  private final Set<Runnable> waiting = new LinkedHashSet<>();

  private int atATime = AT_A_TIME;
  private long quickestUs = Long.MAX_VALUE;
  private long lastPassedUs;
  private long unhealthyUntilUs;

  ConnectionLimiter(LongSupplier clockUs) {
    this.clockUs = clockUs;
  }

  /** The one that is shared by all who reach this coordinator through this socket thread. */
  static ConnectionLimiter of(HttpClient http, URI coordinator) {
    synchronized (ALL) {
      return ALL.computeIfAbsent(http, any -> new HashMap<>())
          .computeIfAbsent(coordinator, any -> new ConnectionLimiter(new LocalClock()::nowUs));
    }
  }

  /**
   * Runs the task, which must not block, when its turn comes. The task also identifies its stream.
   */
  synchronized void join(Runnable connect) {
    waiting.add(connect);
    admitNext();
  }

  /** The stream has its connection. */
  synchronized void pass(Runnable connect) {
    lastPassedUs = clockUs.getAsLong();
    Long turnEndUs = turnEndsUs.get(connect);
    if (turnEndUs != null) {
      adjustTo(lastPassedUs - (turnEndUs - LONGEST_TURN_US));
    }
    leave(connect);
  }

  /** Gives up a place or a turn, if the stream still has one. */
  synchronized void leave(Runnable connect) {
    waiting.remove(connect);
    turnEndsUs.remove(connect);
    admitNext();
  }

  /**
   * The time since a stream last connected. Only this part of a wait counts against the
   * coordinator.
   */
  synchronized long stalledUs() {
    return clockUs.getAsLong() - lastPassedUs;
  }

  synchronized void onHeartbeat(boolean healthy) {
    unhealthyUntilUs = healthy ? 0 : clockUs.getAsLong() + HEALTH_VALID_US;
  }

  synchronized boolean isKnownUnhealthy() {
    return clockUs.getAsLong() < unhealthyUntilUs;
  }

  private void adjustTo(long tookUs) {
    if (waiting.isEmpty()) {
      quickestUs = Long.MAX_VALUE;
      atATime = AT_A_TIME;
    } else if (tookUs >= QUICK_US) {
      quickestUs = Math.min(quickestUs, tookUs);
      boolean queueing = tookUs > quickestUs + QUEUEING_US;
      atATime = queueing ? Math.max(AT_A_TIME, atATime / 2) : Math.min(MOST_AT_A_TIME, atATime + 2);
    }
  }

  private void admitNext() {
    long nowUs = clockUs.getAsLong();
    turnEndsUs.values().removeIf(endUs -> endUs <= nowUs);
    while (turnEndsUs.size() < atATime && !waiting.isEmpty()) {
      Runnable next = waiting.iterator().next();
      waiting.remove(next);
      turnEndsUs.put(next, nowUs + LONGEST_TURN_US);
      next.run();
    }
  }
}
