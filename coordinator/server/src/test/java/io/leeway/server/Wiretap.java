package io.leeway.server;

import io.leeway.protocol.datagram.Datagram;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Passes datagrams between one loop of agents and a relay, and can send in the name of either. */
final class Wiretap implements AutoCloseable {
  record Captured(SocketAddress from, SocketAddress to, byte[] bytes) {}

  private final DatagramSocket socket = new DatagramSocket(Cluster.ANY_PORT);
  private final List<Captured> captured = new CopyOnWriteArrayList<>();

  Wiretap(InetSocketAddress relay) throws IOException {
    socket.setReceiveBufferSize(4 << 20);
    new Thread(() -> forward(relay), "wiretap").start();
  }

  InetSocketAddress address() {
    return (InetSocketAddress) socket.getLocalSocketAddress();
  }

  List<Captured> captured() {
    return List.copyOf(captured);
  }

  void send(byte[] bytes, SocketAddress to) throws IOException {
    socket.send(new DatagramPacket(bytes, bytes.length, to));
  }

  @Override
  public void close() {
    socket.close();
  }

  private void forward(InetSocketAddress relay) {
    DatagramPacket packet =
        new DatagramPacket(new byte[2 * Datagram.MAX_BYTES], 2 * Datagram.MAX_BYTES);
    SocketAddress agents = relay;
    try {
      while (true) {
        socket.receive(packet);
        SocketAddress from = packet.getSocketAddress();
        agents = from.equals(relay) ? agents : from;
        SocketAddress to = from.equals(relay) ? agents : relay;
        byte[] bytes = Arrays.copyOf(packet.getData(), packet.getLength());
        send(bytes, to);
        captured.add(new Captured(from, to, bytes));
      }
    } catch (IOException e) {
      // The test has closed the socket.
    }
  }
}
