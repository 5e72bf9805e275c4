package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.net.InetAddress;
import java.net.Socket;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Greets each caller of a port on a thread of its own, so that a slow one holds up no other.
 *
 * <p>A caller has not shown a certificate yet, and may be anyone. So each has a deadline for the
 * whole greeting. When there are too many, the host with the most loses its oldest, which leaves a
 * stranger no way to fill the port with connections that are already open. Any thread may call.
 */
final class Handshakes {
  private static final int MAX_CALLERS = 32;
  private static final int DEADLINE_S = 10;

  private final String threadName;

  /** Each caller's host, the oldest caller first. */
  private final Map<Socket, InetAddress> callers = new LinkedHashMap<>();

  Handshakes(String threadName) {
    this.threadName = threadName;
  }

  /** Returns at once. Once the greeting has ended, the socket is no longer looked after. */
  synchronized void start(Socket caller, Runnable greeting) {
    if (callers.size() == MAX_CALLERS) {
      hangUp(oldestOfBusiestHost());
    }
    callers.put(caller, caller.getInetAddress());
    CompletableFuture.runAsync(greeting, task -> Threads.daemon(threadName, task).start())
        .orTimeout(DEADLINE_S, SECONDS)
        .whenComplete((nothing, failure) -> onEnded(caller, failure == null));
  }

  private synchronized void onEnded(Socket caller, boolean inGoodOrder) {
    if (inGoodOrder) {
      callers.remove(caller);
    } else {
      hangUp(caller);
    }
  }

  private Socket oldestOfBusiestHost() {
    Map<InetAddress, Long> perHost =
        callers.values().stream().collect(groupingBy(host -> host, counting()));
    Long most = Collections.max(perHost.values());
    return callers.keySet().stream()
        .filter(caller -> most.equals(perHost.get(callers.get(caller))))
        .findFirst()
        .orElseThrow();
  }

  private void hangUp(Socket caller) {
    callers.remove(caller);
    Sockets.hangUp(caller);
  }
}
