package io.leeway.bench.network;

import java.net.InetSocketAddress;
import java.util.List;

/**
 * Where a process runs.
 *
 * @param commandPrefix the words that make a command run there
 */
public record Host(String address, List<String> commandPrefix) {
  public static final Host LOOPBACK = new Host("127.0.0.1", List.of());

  public InetSocketAddress at(int port) {
    return new InetSocketAddress(address, port);
  }
}
