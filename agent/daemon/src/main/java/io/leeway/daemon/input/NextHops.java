package io.leeway.daemon.input;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
import java.net.StandardProtocolFamily;
import java.nio.channels.DatagramChannel;
import java.util.HashSet;
import java.util.Set;

/** Finds the interfaces of a default route that has several next hops, which /proc hides. */
interface NextHops {
  /** So many destinations seldom miss even a next hop that has a tenth of the weight. */
  int DESTINATIONS = 64;

  /** Returns none if it cannot tell the next hops apart, or there is only one. */
  Set<String> interfaces() throws IOException;

  /**
   * The kernel gives a connected socket the address of the next hop's interface, and chooses that
   * hop by a hash of the destination. Nothing is sent, and the destinations belong to nobody.
   */
  static Set<String> askKernel() throws IOException {
    Set<InetAddress> sources = new HashSet<>();
    for (int host = 1; host <= DESTINATIONS; host++) {
      try (DatagramChannel channel = DatagramChannel.open(StandardProtocolFamily.INET)) {
        channel.connect(new InetSocketAddress("203.0.113." + host, host));
        sources.add(((InetSocketAddress) channel.getLocalAddress()).getAddress());
      } catch (SocketException e) {
        // A host may refuse to route these destinations.
        return Set.of();
      }
    }
    Set<String> names = new HashSet<>();
    if (sources.size() > 1) {
      for (InetAddress source : sources) {
        NetworkInterface owner = NetworkInterface.getByInetAddress(source);
        if (owner != null) {
          names.add(owner.getName());
        }
      }
    }
    return names;
  }
}
