package io.leeway.catalog.zookeeper;

import java.net.InetSocketAddress;

/** Writes addresses as ZooKeeper reads them. */
final class Addresses {
  private Addresses() {}

  static String format(InetSocketAddress address) {
    String host = address.getHostString();
    boolean needsBrackets = host.contains(":") && !host.startsWith("[");
    return (needsBrackets ? "[" + host + "]" : host) + ":" + address.getPort();
  }
}
