package io.leeway.catalog.zookeeper;

import io.leeway.protocol.time.Clock;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.LongConsumer;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLServerSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whoever connects this member's status, and closes the connection. Big-endian:
 *
 * <pre>
 * | "LWS1" (4) | member id (4) | history zxid (8) | promised epoch (8) | us to a quorum (8) |
 * </pre>
 *
 * <p>Members of earlier releases neither send the last field nor read it.
 */
final class MemberStatusServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberStatusServer.class);
  private static final int MAGIC = 0x4c575331;
  private static final int REPLY_BYTES = 32;
  private static final int TIMEOUT_MS = 2_000;

  /** Throws if it cannot be sure that the status covers all that the member has proposed. */
  interface Source {
    MemberStatus status() throws IOException, InterruptedException;
  }

  private final int id;
  private final ServerSocket socket;

  /** Takes the port. Those who ask are kept waiting until {@link #serve}. */
  MemberStatusServer(int id, InetSocketAddress address, @Nullable SSLContext tls)
      throws IOException {
    this.id = id;
    ServerSocketFactory factory =
        tls == null ? ServerSocketFactory.getDefault() : tls.getServerSocketFactory();
    this.socket = factory.createServerSocket(address.getPort(), 0, address.getAddress());
    if (socket instanceof SSLServerSocket secure) {
      secure.setNeedClientAuth(true);
    }
  }

  static Optional<MemberStatus> ask(int id, InetSocketAddress address, @Nullable SSLContext tls) {
    return ask(id, address, tls, tookUs -> {});
  }

  /** Also tells how many microseconds it took to connect, which is one round trip. */
  static Optional<MemberStatus> ask(
      int id, InetSocketAddress address, @Nullable SSLContext tls, LongConsumer onConnected) {
    try (Socket socket = tls == null ? new Socket() : tls.getSocketFactory().createSocket()) {
      socket.setTcpNoDelay(true);
      long startUs = Clock.SYSTEM.monotonicUs();
      socket.connect(address, TIMEOUT_MS);
      onConnected.accept(Clock.SYSTEM.monotonicUs() - startUs);
      socket.setSoTimeout(TIMEOUT_MS);
      DataInputStream in = new DataInputStream(socket.getInputStream());
      if (in.readInt() != MAGIC || in.readInt() != id) {
        LOG.warn("{} is not member {}: give every member the same list", address, id);
        return Optional.empty();
      }
      return Optional.of(new MemberStatus(in.readLong(), in.readLong(), readDistanceUs(in)));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  void serve(Source source) {
    Threads.daemon("catalog-status-" + id, () -> answerAll(source)).start();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private static long readDistanceUs(DataInputStream in) throws IOException {
    try {
      return in.readLong();
    } catch (EOFException e) {
      return MemberDistances.UNKNOWN;
    }
  }

  private void answerAll(Source source) {
    while (!socket.isClosed()) {
      try (Socket asker = socket.accept()) {
        // A handshake reads, and a caller that says nothing must not hold the port for ever.
        asker.setSoTimeout(TIMEOUT_MS);
        asker.setTcpNoDelay(true);
        MemberStatus status = source.status();
        ByteBuffer reply = ByteBuffer.allocate(REPLY_BYTES).putInt(MAGIC).putInt(id);
        reply.putLong(status.historyZxid()).putLong(status.promisedEpoch());
        reply.putLong(status.toQuorumUs());
        asker.getOutputStream().write(reply.array());
      } catch (IOException e) {
        LOG.debug("Left a status request unanswered", e);
      } catch (InterruptedException e) {
        return;
      }
    }
  }
}
