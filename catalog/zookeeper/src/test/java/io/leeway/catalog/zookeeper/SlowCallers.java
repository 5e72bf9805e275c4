package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;

/** Strangers that begin a TLS handshake, and send the rest of it one byte at a time. */
final class SlowCallers implements AutoCloseable {
  private static final byte[] HEADER_OF_A_LONG_RECORD = {22, 3, 3, 0x3f, (byte) 0xff};
  private static final long BYTE_MS = 100;

  private final ScheduledExecutorService loop = Threads.loop("slow-callers");
  private final List<Socket> sockets = new ArrayList<>();

  void call(InetSocketAddress port, int connections) throws IOException {
    for (int i = 0; i < connections; i++) {
      Socket socket = new Socket(port.getAddress(), port.getPort());
      sockets.add(socket);
      socket.getOutputStream().write(HEADER_OF_A_LONG_RECORD);
      loop.scheduleAtFixedRate(() -> sendByte(socket), BYTE_MS, BYTE_MS, MILLISECONDS);
    }
  }

  @Override
  public void close() throws IOException {
    loop.shutdownNow();
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  private static void sendByte(Socket socket) {
    try {
      socket.getOutputStream().write(0);
    } catch (IOException e) {
      // The member has hung up, as it should.
    }
  }
}
