package io.leeway.catalog;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whoever connects this member's standing, and hangs up. Big-endian:
 *
 * <pre>
 * | "LWS1" (4) | member id (4) | history zxid (8) | promised epoch (8) |
 * </pre>
 */
final class StandingServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StandingServer.class);
  private static final int MAGIC = 0x4c575331;
  private static final int REPLY_BYTES = 24;
  private static final int TIMEOUT_MS = 2_000;

  /** Throws rather than understate. */
  interface Source {
    Standing standing() throws IOException, InterruptedException;
  }

  private final int id;
  private final ServerSocket socket;

  /** Takes the port. Those who ask are kept waiting until {@link #serve}. */
  StandingServer(int id, InetSocketAddress address) throws IOException {
    this.id = id;
    this.socket = new ServerSocket(address.getPort(), 0, address.getAddress());
  }

  static Optional<Standing> ask(int id, InetSocketAddress address) {
    try (Socket socket = new Socket()) {
      socket.connect(address, TIMEOUT_MS);
      socket.setSoTimeout(TIMEOUT_MS);
      DataInputStream in = new DataInputStream(socket.getInputStream());
      if (in.readInt() != MAGIC || in.readInt() != id) {
        LOG.warn("{} is not member {}: give every member the same list", address, id);
        return Optional.empty();
      }
      return Optional.of(new Standing(in.readLong(), in.readLong()));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  void serve(Source source) {
    Threads.daemon("catalog-standing-" + id, () -> answerAll(source)).start();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void answerAll(Source source) {
    while (!socket.isClosed()) {
      try (Socket asker = socket.accept()) {
        Standing standing = source.standing();
        ByteBuffer reply = ByteBuffer.allocate(REPLY_BYTES).putInt(MAGIC).putInt(id);
        reply.putLong(standing.historyZxid()).putLong(standing.promisedEpoch());
        asker.getOutputStream().write(reply.array());
      } catch (IOException e) {
        LOG.debug("Left a roll call unanswered", e);
      } catch (InterruptedException e) {
        return;
      }
    }
  }
}
