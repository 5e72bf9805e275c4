package io.leeway.network;

import io.leeway.link.transport.DatagramCipher;
import io.leeway.link.transport.LinkAccepted;
import io.leeway.link.transport.LinkEndpoint.Role;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** One link's use of the shared UDP socket: its key, and where the other end is. */
final class DatagramRoute implements LinkDatagrams.Receiver {
  private final LinkDatagrams socket;
  private final DatagramCipher cipher;
  private final Role role;
  private final Consumer<DatagramCipher.Opened> receiver;
  private InetSocketAddress peer;
  private long highestPacket;

  /** Starts receiving. The peer's address is that of the link's TCP connection. */
  DatagramRoute(
      LinkDatagrams socket,
      LinkAccepted accepted,
      Role role,
      InetSocketAddress peer,
      Consumer<DatagramCipher.Opened> receiver) {
    this.socket = socket;
    this.cipher = new DatagramCipher(accepted, role);
    this.role = role;
    this.peer = peer;
    this.receiver = receiver;
    socket.register(cipher.linkId(), this);
  }

  void send(long packetNumber, byte[] body) {
    socket.send(peer, cipher.seal(packetNumber, body));
  }

  /**
   * The accepting end replies to the port of the newest datagram, which a NAT may change. It
   * ignores any other host, so that it cannot be made to send datagrams to a third party.
   */
  @Override
  public void onDatagram(InetSocketAddress from, ByteBuffer datagram) {
    if (role == Role.ACCEPTING && !from.getAddress().equals(peer.getAddress())) {
      return;
    }
    DatagramCipher.Opened opened = cipher.open(datagram);
    if (role == Role.ACCEPTING && opened.packetNumber() > highestPacket) {
      highestPacket = opened.packetNumber();
      peer = from;
    }
    receiver.accept(opened);
  }

  void close() {
    socket.unregister(cipher.linkId(), this);
  }
}
