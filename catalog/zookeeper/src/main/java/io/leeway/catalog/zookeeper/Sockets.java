package io.leeway.catalog.zookeeper;

import java.io.IOException;
import java.net.Socket;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes sockets without waiting for a peer that may be dead. */
final class Sockets {
  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);

  private Sockets() {}

  /** Makes a later close reset the connection. TLS would otherwise wait for a blocked writer. */
  static void resetOnClose(Socket socket) {
    try {
      socket.setSoLinger(true, 0);
    } catch (IOException e) {
      LOG.debug("{} is closed already", socket, e);
    }
  }

  /** Resets a connection on a thread of its own, and returns at once. */
  static void hangUp(Socket socket) {
    Threads.daemon("catalog-hang-up", () -> close(socket)).start();
  }

  private static void close(Socket socket) {
    resetOnClose(socket);
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Could not hang up on {}", socket, e);
    }
  }
}
