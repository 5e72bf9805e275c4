package io.leeway.network;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TransportTimes;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * Opens one TCP connection. The kernel waits a second before it repeats a lost SYN, so a second
 * attempt is started well before that, and the first to connect is used.
 */
final class ConnectionRace {
  /** Is told the result once, on the loop. */
  interface Listener {
    /** The channel's pipeline is empty, and has not yet been told that it is active. */
    void onConnected(SocketChannel channel, long handshakeUs);

    void onFailed(String why);
  }

  private final EventLoop loop;
  private final InetSocketAddress address;
  private final Listener listener;
  private final List<Channel> attempts = new ArrayList<>();
  private boolean finished;

  private ConnectionRace(EventLoop loop, InetSocketAddress address, Listener listener) {
    this.loop = loop;
    this.address = address;
    this.listener = listener;
  }

  /** Call it on the loop. */
  static void start(EventLoop loop, InetSocketAddress address, Listener listener) {
    ConnectionRace race = new ConnectionRace(loop, address, listener);
    race.attempt();
    loop.schedule(race::attempt, TransportTimes.SECOND_SYN_US, MICROSECONDS);
    loop.schedule(
        () -> race.fail("connection timed out"), TransportTimes.DIAL_TIMEOUT_US, MICROSECONDS);
  }

  private void attempt() {
    if (finished) {
      return;
    }
    long startedAtUs = Clock.SYSTEM.monotonicUs();
    ChannelFuture attempt =
        new Bootstrap()
            .group(loop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .disableResolver()
            .handler(new ChannelInboundHandlerAdapter())
            .connect(address);
    attempts.add(attempt.channel());
    attempt.addListener(done -> onResult(attempt, startedAtUs));
  }

  private void onResult(ChannelFuture attempt, long startedAtUs) {
    if (!attempt.isSuccess()) {
      fail(String.valueOf(attempt.cause().getMessage()));
    } else if (!finished) {
      attempts.remove(attempt.channel());
      finish();
      listener.onConnected(
          (SocketChannel) attempt.channel(), Clock.SYSTEM.monotonicUs() - startedAtUs);
    }
  }

  private void fail(String why) {
    if (!finished) {
      finish();
      listener.onFailed(why);
    }
  }

  private void finish() {
    finished = true;
    attempts.forEach(Channel::close);
  }
}
