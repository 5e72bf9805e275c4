package io.leeway.network;

import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.transport.FrameEncoder;
import io.leeway.protocol.text.Notation;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.security.Credentials;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * One machine's links. Each is a TCP connection, which on a long path is helped by datagrams. On
 * the stream a frame is its length, in four big-endian bytes, and then its encoding by the codec.
 */
public final class TcpLinks implements Link.Dialer {
  static final int LENGTH_BYTES = Integer.BYTES;

  /** Every relay of a coordinator that has died dials the next at the same moment. */
  private static final int ACCEPT_BACKLOG = 4_096;

  /**
   * Netty accepts only 16 at a turn. A busy loop would then leave connections in the backlog until
   * their diallers had given up and dialled again, and would shake hands only with those.
   */
  private static final int ACCEPTS_PER_TURN = 256;

  private final FrameEncoder encoder;
  private final LinkDatagrams datagrams;
  private final EventLoops loops;
  private final MachineRunner runner;
  private final TrafficCounter traffic;
  private final @Nullable LinkTls tls;
  private final ChannelGroup channels;
  private final Newcomers newcomers = new Newcomers();

  // The rest belongs to the loop.
  /** By zone. A certificate names one zone, so a relay cannot add entries. */
  private final Map<String, RelayQuota> quotas = new HashMap<>();

  private final Map<String, InetSocketAddress> lastKnown = new HashMap<>();
  private Link.@Nullable Listener listener;
  private @Nullable Channel server;
  private boolean closed;

  /** With no credentials, the links have no TLS. */
  public TcpLinks(
      MessageCodec<Frame> codec,
      EventLoops loops,
      MachineRunner runner,
      TrafficCounter traffic,
      @Nullable Credentials credentials) {
    this.tls = credentials == null ? null : new LinkTls(credentials, loops.handshakes());
    this.encoder = new FrameEncoder(codec);
    this.datagrams = new LinkDatagrams(runner, loops.malformedInput());
    this.loops = loops;
    this.runner = runner;
    this.traffic = traffic;
    this.channels = new DefaultChannelGroup(runner.loop(), true);
  }

  /**
   * Binds a port, for TCP and for UDP, and returns its number. No connection is accepted until
   * {@link #start}.
   */
  public int listen(InetSocketAddress address) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(runner.loop())
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.AUTO_READ, false)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator().maxMessagesPerRead(ACCEPTS_PER_TURN))
            .handler(newcomers)
            .childHandler(acceptor())
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw Addresses.cannotListen("relays and coordinators", address, bound.cause());
    }
    server = bound.channel();
    channels.add(server);
    int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    datagrams.bind(new InetSocketAddress(address.getAddress(), port));
    return port;
  }

  /**
   * Sets the listener and starts accepting. Call it on the loop, in the task that makes the
   * machine.
   */
  public void start(Link.Listener started) {
    listener = started;
    datagrams.start();
    if (server != null) {
      server.config().setAutoRead(true);
    }
  }

  @Override
  public Link dial(String hostAndPort) {
    TcpLink link = TcpLink.dialled(this, hostAndPort);
    try {
      InetSocketAddress target = Notation.address(hostAndPort);
      if (NetUtil.createByteArrayFromIpAddressString(target.getHostString()) != null) {
        resolve(link, target);
      } else {
        loops.resolver().execute(() -> resolve(link, target));
      }
    } catch (IllegalArgumentException | RejectedExecutionException e) {
      link.onEnded(e.toString());
    }
    return link;
  }

  /** Closes every socket. Call it on the loop. */
  public void close() {
    closed = true;
    channels.close();
    datagrams.close();
  }

  MachineRunner runner() {
    return runner;
  }

  TrafficCounter traffic() {
    return traffic;
  }

  @Nullable LinkTls tls() {
    return tls;
  }

  Newcomers newcomers() {
    return newcomers;
  }

  FrameEncoder encoder() {
    return encoder;
  }

  LinkDatagrams datagrams() {
    return datagrams;
  }

  EventLoops loops() {
    return loops;
  }

  RelayQuota quotaOf(String zone) {
    return quotas.computeIfAbsent(zone, first -> new RelayQuota(Clock.SYSTEM.monotonicUs()));
  }

  Link.Listener listener() {
    return Objects.requireNonNull(listener);
  }

  private void resolve(TcpLink link, InetSocketAddress target) {
    InetSocketAddress address = new InetSocketAddress(target.getHostString(), target.getPort());
    runner.execute(() -> connect(link, address));
  }

  /** A name that is not found now is taken to have the address that it last had. */
  void connect(TcpLink link, InetSocketAddress lookedUp) {
    String name = lookedUp.getHostString() + ":" + lookedUp.getPort();
    InetSocketAddress address =
        lastKnown.merge(name, lookedUp, (last, now) -> now.isUnresolved() ? last : now);
    if (address.isUnresolved()) {
      link.onEnded("no such host");
    } else if (!closed && !link.isBroken()) {
      ConnectionRace.start(
          runner.loop(),
          address,
          new ConnectionRace.Listener() {
            @Override
            public void onConnected(SocketChannel channel, long handshakeUs) {
              link.onConnected(handshakeUs);
              setUp(channel, link);
            }

            @Override
            public void onFailed(String why) {
              link.onEnded(why);
            }
          });
    }
  }

  private ChannelInitializer<SocketChannel> acceptor() {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(SocketChannel channel) {
        setUp(channel, TcpLink.accepted(TcpLinks.this, Addresses.format(channel.remoteAddress())));
      }
    };
  }

  /** The one place where a link's channel is set up, whichever end it is. */
  private void setUp(SocketChannel channel, TcpLink link) {
    if (closed || link.isBroken()) {
      channel.close();
      return;
    }
    channels.add(channel);
    channel.config().setTcpNoDelay(true).setKeepAlive(true);
    if (tls != null) {
      channel.pipeline().addLast(tls.handlerFor(channel));
    }
    channel.pipeline().addLast(new FrameSplitter(this)).addLast(link.handler());
  }
}
