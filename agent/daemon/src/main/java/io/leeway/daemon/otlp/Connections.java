package io.leeway.daemon.otlp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.daemon.input.HttpServers;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Numbers the server's connections, which are known only by their addresses, in the order of their
 * first requests.
 */
final class Connections {
  /**
   * The server has closed a connection that is idle for this long, so its port may be in use again.
   */
  private static final long IDLE_US = MICROSECONDS.convert(HttpServers.MAX_IDLE.plusMinutes(1));

  private static final int MAX_REMEMBERED = 1_000;

  private record Seen(long number, long atUs) {}

  /** The one that was used least recently is first. */
  private final Map<InetSocketAddress, Seen> seen = new LinkedHashMap<>();

  private long count;

  long numberOf(InetSocketAddress sender, long nowUs) {
    Iterator<Seen> oldest = seen.values().iterator();
    while (oldest.hasNext()
        && (nowUs - oldest.next().atUs() > IDLE_US || seen.size() > MAX_REMEMBERED)) {
      oldest.remove();
    }
    Seen before = seen.remove(sender);
    long number = before == null ? ++count : before.number();
    seen.put(sender, new Seen(number, nowUs));
    return number;
  }

  /** Notes that a connection has ended, so that the next one from its port is a new one. */
  void onClose(InetSocketAddress sender) {
    seen.remove(sender);
  }
}
