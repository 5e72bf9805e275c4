package io.leeway.protocol.datagram;

import java.net.InetSocketAddress;

/** Where a machine sends datagrams. Never blocks, and drops what it cannot send. */
public interface DatagramPort {
  void send(InetSocketAddress to, Datagram datagram);
}
