package io.leeway.server.http.request;

import io.vertx.core.http.HttpConnection;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * How many clients' writes the catalog is known to have had, now and before a request was sent. Use
 * it on the API's loop, except where a method says otherwise.
 *
 * <p>A request may have waited in a socket for as long as the process was paused. It was sent after
 * its connection's previous request, though, and a new connection is accepted within a few ticks of
 * the loop. Ticks are counted and not timed, so a pause of any length is only one of them.
 */
public final class WriteSequence {
  public static final long TICK_MS = 1_000;

  private static final int TICKS_KEPT = 3;

  private final Deque<Long> atTicks = new ArrayDeque<>(List.of(0L));
  private final Map<HttpConnection, Long> beforeNextRequest = new WeakHashMap<>();
  private volatile long latest;

  /** Takes in a reading, on the coordinator's thread. */
  public void set(long sequence) {
    latest = sequence;
  }

  public long latest() {
    return latest;
  }

  public void tick() {
    atTicks.addLast(latest);
    if (atTicks.size() > TICKS_KEPT) {
      atTicks.removeFirst();
    }
  }

  public void onConnected(HttpConnection connection) {
    beforeNextRequest.put(connection, atTicks.getFirst());
  }

  /** Returns a value from before this request was sent. */
  long onRequest(HttpConnection connection) {
    Long before = beforeNextRequest.put(connection, atTicks.getFirst());
    return before == null ? 0 : before;
  }
}
