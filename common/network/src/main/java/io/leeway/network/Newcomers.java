package io.leeway.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Limits a port's connections that have yet to finish their handshakes. Each holds about 40 kB
 * outside the heap, and can ask for work of the port's thread at a moment of its choosing. When
 * there are too many, the host that has the most loses its oldest. The newer half are spared, or
 * strangers at many addresses could make a victim of any host that dials a few at once. So are a
 * few handshakes of each host that has shown a token before, however many strangers follow them.
 *
 * <p>It is a handler of the listening channel. Any thread may call.
 */
@ChannelHandler.Sharable
public final class Newcomers extends ChannelInboundHandlerAdapter {
  /** Every relay of a large fleet can dial at once, with room to spare. */
  public static final int MOST = 2_000;

  private static final int KNOWN_HOSTS_KEPT = 20_000;

  /** A known host is a stranger again while it has more handshakes than this under way. */
  private static final int MOST_OF_KNOWN_HOST = 100;

  /** The least recently vouched for first. */
  private final Set<InetAddress> knownHosts = new LinkedHashSet<>();

  /** Each connection's host, the oldest connection first. */
  private final Map<Channel, InetAddress> hosts = new LinkedHashMap<>();

  private final Map<InetAddress, Integer> counts = new HashMap<>();

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel channel = (Channel) accepted;
    Channel loser =
        channel.remoteAddress() instanceof InetSocketAddress from ? add(channel, from) : null;
    channel.closeFuture().addListener(closed -> forget(channel));
    context.fireChannelRead(channel);
    if (loser != null) {
      loser.close();
    }
  }

  /** Stops counting a connection, which has finished its handshake or is closed. */
  public synchronized void forget(Channel channel) {
    InetAddress host = hosts.remove(channel);
    if (host != null) {
      counts.computeIfPresent(host, (same, count) -> count == 1 ? null : count - 1);
    }
  }

  /** Notes that a connection's host has shown a token. */
  public synchronized void vouchFor(Channel channel) {
    if (channel.remoteAddress() instanceof InetSocketAddress from) {
      knownHosts.remove(from.getAddress());
      knownHosts.add(from.getAddress());
      if (knownHosts.size() > KNOWN_HOSTS_KEPT) {
        knownHosts.remove(knownHosts.iterator().next());
      }
    }
  }

  /** Returns the connection that must make room, if one must. */
  private synchronized @Nullable Channel add(Channel channel, InetSocketAddress from) {
    hosts.put(channel, from.getAddress());
    counts.merge(from.getAddress(), 1, Integer::sum);
    return hosts.size() > MOST ? takeOldestOfBusiestHost() : null;
  }

  private Channel takeOldestOfBusiestHost() {
    Channel oldest =
        hosts.entrySet().stream()
            .limit(MOST / 2)
            .max(Comparator.comparingInt(entry -> blameOf(entry.getValue())))
            .orElseThrow()
            .getKey();
    forget(oldest);
    return oldest;
  }

  private int blameOf(InetAddress host) {
    int count = counts.getOrDefault(host, 0);
    return count <= MOST_OF_KNOWN_HOST && knownHosts.contains(host) ? 0 : count;
  }
}
