package io.leeway.server.http.request;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the clients' connections, and the memory that they tie up with bodies half sent and
 * replies not read. When memory runs short it closes the connection that has held memory longest:
 * turning newcomers away instead would let one stalled client shut out all the others.
 */
public final class Connections {
  private static final Logger LOG = LoggerFactory.getLogger(Connections.class);

  /** Twice as many as can watch. */
  private static final int MAX_OPEN = 20_000;

  private static final double WARNINGS_PER_SECOND = 0.1;

  private final long maxHeldBytes;
  private final TokenBucket warnings =
      new TokenBucket(1, WARNINGS_PER_SECOND, Clock.SYSTEM.monotonicUs());

  /** The one that has been holding something for longest comes first. */
  private final Map<HttpConnection, Long> held = new LinkedHashMap<>();

  private long heldBytes;
  private int open;

  /** The one connection whose large body or reply, such as a backup, is outside the limit. */
  private @Nullable HttpConnection exempt;

  public Connections(long maxHeldBytes) {
    this.maxHeldBytes = maxHeldBytes;
  }

  public void admit(HttpConnection connection) {
    open++;
    connection.closeHandler(
        closed -> {
          open--;
          release(connection, Long.MAX_VALUE);
        });
    ChannelHandlerContext netty = nettyContextOf(connection);
    Runnable onExceeded = () -> hangUp(connection, "it sends requests and reads no replies");
    netty.pipeline().addBefore(netty.name(), "pipeline-limit", new PipelineLimit(onExceeded));
    if (open > MAX_OPEN) {
      hangUp(connection, "there are " + MAX_OPEN + " connections; add a coordinator");
    }
  }

  /** The first to hold over a quarter of the limit is exempt from it, until it holds nothing. */
  void hold(HttpConnection connection, long bytes) {
    long holding = held.merge(connection, bytes, Long::sum);
    heldBytes += bytes;
    if (exempt == null && holding > maxHeldBytes / 4) {
      exempt = connection;
    }
    while (heldBytes - held.getOrDefault(exempt, 0L) > maxHeldBytes) {
      HttpConnection slowest =
          held.keySet().stream().filter(each -> !each.equals(exempt)).findFirst().orElseThrow();
      release(slowest, Long.MAX_VALUE);
      hangUp(slowest, "it is too slow to send its request or read its reply, and memory is short");
    }
  }

  void release(HttpConnection connection, long bytes) {
    long freed = Math.min(bytes, held.getOrDefault(connection, 0L));
    held.computeIfPresent(connection, (same, holding) -> holding > freed ? holding - freed : null);
    heldBytes -= freed;
    if (!held.containsKey(exempt)) {
      exempt = null;
    }
  }

  private void hangUp(HttpConnection connection, String reason) {
    if (warnings.tryTake(Clock.SYSTEM.monotonicUs())) {
      LOG.warn("Hung up on the client at {}: {}", connection.remoteAddress(), reason);
    }
    // Vert.x's own ways to close first wait for what was written to be read, which may be never.
    nettyContextOf(connection).close();
  }

  private static ChannelHandlerContext nettyContextOf(HttpConnection connection) {
    return ((ConnectionBase) connection).channelHandlerContext();
  }
}
