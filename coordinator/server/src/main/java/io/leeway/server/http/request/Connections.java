package io.leeway.server.http.request;

import io.leeway.network.Newcomers;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TokenBucket;
import io.leeway.server.http.request.SharedLimit.Order;
import io.netty.channel.ChannelHandlerContext;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the clients' connections, and the memory that they tie up with requests half sent and
 * replies not read. Each connection is charged to the token that it last showed, or to the
 * strangers. When something runs short it closes a connection of the client that holds most:
 * turning newcomers away instead would let one stalled client shut out all the others.
 */
public final class Connections {
  private static final Logger LOG = LoggerFactory.getLogger(Connections.class);

  /** Twice as many as can watch. */
  private static final int MAX_OPEN = 20_000;

  /** About what a connection with ordinary requests takes. Only strangers are charged for that. */
  private static final int ORDINARY_BYTES = 8 << 10;

  private static final double WARNINGS_PER_SECOND = 0.1;

  private static final class Usage {
    String client = Authorizer.ANONYMOUS;
    long headBytes;
    long heldBytes;

    long chargeForHeads() {
      boolean isStranger = client.equals(Authorizer.ANONYMOUS);
      return isStranger ? headBytes + ORDINARY_BYTES : headBytes - ORDINARY_BYTES;
    }
  }

  private final long maxHeldBytes;
  private final Newcomers newcomers;
  private final TokenBucket warnings =
      new TokenBucket(1, WARNINGS_PER_SECOND, Clock.SYSTEM.monotonicUs());
  private final Map<HttpConnection, Usage> usages = new HashMap<>();
  private final SharedLimit<HttpConnection> open = new SharedLimit<>(MAX_OPEN, Order.OLDEST_FIRST);
  private final SharedLimit<HttpConnection> heads;
  private final SharedLimit<HttpConnection> held;

  /** The one connection whose large body or reply, such as a backup, is outside the limit. */
  private @Nullable HttpConnection exempt;

  /** Takes the limit on bodies and replies. The heads of requests may take as much again. */
  public Connections(long maxHeldBytes, Newcomers newcomers) {
    this.newcomers = newcomers;
    this.maxHeldBytes = maxHeldBytes;
    this.heads = new SharedLimit<>(maxHeldBytes, Order.LARGEST_FIRST);
    this.held = new SharedLimit<>(maxHeldBytes, Order.OLDEST_FIRST);
  }

  /** Takes over a connection whose handshake has ended. */
  public void admit(HttpConnection connection) {
    usages.put(connection, new Usage());
    connection.closeHandler(closed -> forget(connection));
    ChannelHandlerContext netty = nettyContextOf(connection);
    newcomers.forget(netty.channel());
    Runnable onExceeded = () -> hangUp(connection, "it sends requests and reads no replies");
    netty.pipeline().addBefore(netty.name(), "pipeline-limit", new PipelineLimit(onExceeded));
    HeadMeter.install(netty, bytes -> change(connection, usage -> usage.headBytes = bytes));
    change(connection, usage -> {});
  }

  /** Charges a connection to the owner of its latest request, if that needed a token. */
  void identify(HttpConnection connection, String owner) {
    if (!owner.equals(Authorizer.ANONYMOUS)) {
      newcomers.vouchFor(nettyContextOf(connection).channel());
      change(connection, usage -> usage.client = owner);
    }
  }

  void hold(HttpConnection connection, long bytes) {
    change(connection, usage -> usage.heldBytes += bytes);
  }

  void release(HttpConnection connection, long bytes) {
    change(connection, usage -> usage.heldBytes = Math.max(0, usage.heldBytes - bytes));
  }

  /** The first to hold over a quarter of the limit is exempt from it, until it holds nothing. */
  private void change(HttpConnection connection, Consumer<Usage> change) {
    Usage usage = usages.get(connection);
    if (usage == null) {
      return;
    }
    change.accept(usage);
    if (exempt == null && usage.heldBytes > maxHeldBytes / 4) {
      exempt = connection;
    } else if (connection.equals(exempt) && usage.heldBytes == 0) {
      exempt = null;
    }
    open.set(connection, usage.client, 1);
    heads.set(connection, usage.client, usage.chargeForHeads());
    held.set(connection, usage.client, connection.equals(exempt) ? 0 : usage.heldBytes);
    enforce(open, "there are " + MAX_OPEN + " connections; add a coordinator");
    enforce(heads, "its requests are large or unfinished, and memory is short");
    enforce(held, "it is too slow to send its request or read its reply, and memory is short");
  }

  private void enforce(SharedLimit<HttpConnection> limit, String reason) {
    for (HttpConnection loser = limit.excess(); loser != null; loser = limit.excess()) {
      hangUp(loser, reason);
    }
  }

  private void forget(HttpConnection connection) {
    Usage usage = usages.remove(connection);
    if (usage != null) {
      List.of(open, heads, held).forEach(limit -> limit.set(connection, usage.client, 0));
    }
    if (connection.equals(exempt)) {
      exempt = null;
    }
  }

  private void hangUp(HttpConnection connection, String reason) {
    forget(connection);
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
