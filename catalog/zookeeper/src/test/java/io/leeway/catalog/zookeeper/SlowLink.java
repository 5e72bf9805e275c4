package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;

/** A port on loopback that leads to a member, and delays what passes each way. */
final class SlowLink implements AutoCloseable {
  private static final int SMALL_BYTES = 4_000;

  private final ServerSocket port;
  private final ScheduledExecutorService delayLine = Threads.loop("slow-link");
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final AtomicLong bytesCarried = new AtomicLong();
  private final InetSocketAddress member;
  private final long oneWayMs;
  private volatile long bytesPerMs = Long.MAX_VALUE;
  private volatile boolean hasVanished;
  private volatile boolean isDeaf;

  SlowLink(InetSocketAddress member, Duration roundTrip) throws IOException {
    this(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), member, roundTrip);
  }

  SlowLink(InetSocketAddress entrance, InetSocketAddress member, Duration roundTrip)
      throws IOException {
    this.port = new ServerSocket(entrance.getPort(), 0, entrance.getAddress());
    this.member = new InetSocketAddress(member.getHostString(), member.getPort());
    this.oneWayMs = roundTrip.toMillis() / 2;
    Threads.daemon("slow-link-accept", this::acceptAll).start();
  }

  String address() {
    return "127.0.0.1:" + port.getLocalPort();
  }

  /** From now on each connection carries no more than this, as TCP does when packets are lost. */
  void limitTo(long bytesPerSecond) {
    bytesPerMs = bytesPerSecond / 1_000;
  }

  /** From now on nothing is read or passed on, not even a close, as when a host has lost power. */
  void vanish() {
    hasVanished = true;
  }

  /** From the next large message on, nothing is read of what is sent to the member. */
  void deafen() {
    isDeaf = true;
  }

  long bytesCarried() {
    return bytesCarried.get();
  }

  @Override
  public void close() throws IOException {
    port.close();
    delayLine.shutdownNow();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private void acceptAll() {
    while (!port.isClosed()) {
      try {
        Socket client = port.accept();
        sockets.add(client);
        Socket server = connectOrClose(client);
        sockets.add(server);
        Threads.daemon("slow-link-up", () -> copy(client, server)).start();
        Threads.daemon("slow-link-down", () -> copy(server, client)).start();
      } catch (IOException e) {
        // The member has not started yet, or this link is closed.
      }
    }
  }

  private Socket connectOrClose(Socket client) throws IOException {
    try {
      return new Socket(member.getAddress(), member.getPort());
    } catch (IOException e) {
      client.close();
      throw e;
    }
  }

  private void copy(Socket from, Socket to) {
    byte[] buffer = new byte[65_536];
    try {
      to.setTcpNoDelay(true);
      for (int length; !hasVanished && (length = from.getInputStream().read(buffer)) > 0; ) {
        if (isDeaf && length > SMALL_BYTES && from.getLocalPort() == port.getLocalPort()) {
          return;
        }
        byte[] bytes = Arrays.copyOf(buffer, length);
        bytesCarried.addAndGet(length);
        MILLISECONDS.sleep(length / bytesPerMs);
        later(() -> to.getOutputStream().write(bytes));
      }
      later(to::shutdownOutput);
    } catch (IOException | InterruptedException e) {
      later(to::close);
    }
  }

  private void later(MemberDisk.Action action) {
    delayLine.schedule(
        () -> {
          if (!hasVanished) {
            action.run();
          }
          return null;
        },
        oneWayMs,
        MILLISECONDS);
  }
}
