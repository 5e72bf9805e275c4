package io.leeway.catalog.zookeeper;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** Finds free ports, below those that the kernel gives to outgoing connections. */
final class Ports {
  private static final int LOWEST = 10_000;
  private static final int RANGE = 20_000;

  /** A member's ports are not all open all the time, so tests that run at once take turns here. */
  private static final AtomicInteger NEXT =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(RANGE));

  private Ports() {}

  static List<InetSocketAddress> forMembers(int count) {
    while (true) {
      int first = LOWEST + NEXT.getAndAdd(count * MemberConfig.PORTS) % RANGE;
      if (IntStream.range(first, first + count * MemberConfig.PORTS).allMatch(Ports::isFree)) {
        return IntStream.range(0, count)
            .mapToObj(i -> new InetSocketAddress("127.0.0.1", first + i * MemberConfig.PORTS))
            .toList();
      }
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
