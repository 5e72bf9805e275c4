package io.leeway.bench.local;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Finds free ports on the loopback address. It looks below the range that the system hands out, so
 * that no outgoing connection takes the port of a process that is down for a while.
 */
public final class Ports {
  private static final String LOOPBACK = "127.0.0.1";
  private static final int LOWEST = 10_000;
  private static final int LIMIT = 32_768;

  private final BitSet named = new BitSet();
  private int next;
  private int tried;

  public Ports() {
    this(ThreadLocalRandom.current().nextInt(LOWEST, LIMIT));
  }

  /** Searches upwards from this port. */
  Ports(int first) {
    next = first;
  }

  /** These very ports, for when the user has named them. No later block has any of them. */
  List<InetSocketAddress> exactly(int first, int count) throws BindException {
    for (int port = first; port < first + count; port++) {
      if (!isFree(port)) {
        throw new BindException("port " + port + " on " + LOOPBACK + " is in use.");
      }
    }
    named.set(first, first + count);
    return IntStream.range(first, first + count).mapToObj(Ports::address).toList();
  }

  /** The first addresses of so many blocks of consecutive ports. */
  public List<InetSocketAddress> blocks(int count, int portsEach) throws BindException {
    List<InetSocketAddress> firsts = new ArrayList<>();
    int run = 0;
    while (firsts.size() < count) {
      if (++tried > LIMIT - LOWEST) {
        throw new BindException("too few ports from " + LOWEST + " to " + LIMIT + " are free.");
      }
      if (next == LIMIT) {
        next = LOWEST;
        run = 0;
      }
      int port = next++;
      run = !named.get(port) && isFree(port) ? run + 1 : 0;
      if (run == portsEach) {
        firsts.add(address(next - portsEach));
        run = 0;
      }
    }
    return firsts;
  }

  private static boolean isFree(int port) {
    try (ServerSocket stream = new ServerSocket()) {
      stream.bind(address(port));
      new DatagramSocket(address(port)).close();
      return true;
    } catch (IOException taken) {
      return false;
    }
  }

  private static InetSocketAddress address(int port) {
    return new InetSocketAddress(LOOPBACK, port);
  }
}
