package io.leeway.bench.network;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures a link by UDP. {@code Probe echo} returns what it gets until its input ends. {@code
 * Probe ADDRESS COUNT BYTES} sends a datagram each millisecond, and prints the round trip of each
 * that returns, in microseconds.
 */
final class Probe {
  private static final int PORT = 7;
  private static final int QUIET_MS = 1_500;
  private static final int BUFFER_BYTES = 4 << 20;

  private Probe() {}

  public static void main(String[] arguments) throws IOException {
    boolean echoes = arguments[0].equals("echo");
    try (DatagramSocket socket = new DatagramSocket(echoes ? PORT : 0)) {
      socket.setReceiveBufferSize(BUFFER_BYTES);
      if (echoes) {
        new Thread(() -> echo(socket)).start();
        System.out.println("ready");
        System.in.readAllBytes();
      } else {
        socket.connect(new InetSocketAddress(arguments[0], PORT));
        int count = Integer.parseInt(arguments[1]);
        int bytes = Integer.parseInt(arguments[2]);
        Thread sender = new Thread(() -> send(socket, count, bytes));
        sender.start();
        printRoundTrips(socket, sender);
      }
    }
  }

  private static void echo(DatagramSocket socket) {
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(new byte[8_192], 8_192);
        socket.receive(packet);
        socket.send(packet);
      }
    } catch (IOException closed) {
      System.err.println(closed.getMessage());
    }
  }

  private static void send(DatagramSocket socket, int count, int bytes) {
    try {
      for (int i = 0; i < count; i++) {
        byte[] stamp = ByteBuffer.allocate(bytes).putLong(System.nanoTime()).array();
        socket.send(new DatagramPacket(stamp, bytes));
        LockSupport.parkNanos(1_000_000);
      }
    } catch (IOException e) {
      System.err.println(e.getMessage());
    }
  }

  private static void printRoundTrips(DatagramSocket socket, Thread sender) throws IOException {
    socket.setSoTimeout(QUIET_MS);
    DatagramPacket packet = new DatagramPacket(new byte[Long.BYTES], Long.BYTES);
    while (true) {
      try {
        socket.receive(packet);
        long sentNs = ByteBuffer.wrap(packet.getData()).getLong();
        System.out.println((System.nanoTime() - sentNs) / 1_000);
      } catch (SocketTimeoutException quiet) {
        if (!sender.isAlive()) {
          return;
        }
      }
    }
  }
}
