package io.leeway.catalog.zookeeper;

import io.leeway.catalog.zookeeper.MemberStatus.Stage;
import io.leeway.protocol.time.Clock;
import io.leeway.security.authority.ProcessKey;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells whoever connects this member's status, and closes the connection. Big-endian:
 *
 * <pre>
 * | "LWS1" (4) | member id (4) | history zxid (8) | promised epoch (8) | us to a quorum (8) |
 * | catalog id (8) | stage (1) | leads (1) | losses are known (1) | count (4) | epoch (8) | id (8) | ...
 * | copies (1) | is misplaced (1) | run (8) | count (1) | host (UTF) | port (2) | ...
 * | count (4) | epoch (8) | id (8) | from zxid (8) | ...
 * | count (1) | member id (1) | host (UTF) | run (8) | ...
 * | the process's key, or nothing without TLS (UTF) |
 * </pre>
 *
 * <p>Members of earlier releases send and read only a beginning of this.
 */
final class MemberStatusServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MemberStatusServer.class);
  private static final int MAGIC = 0x4c575331;
  private static final int TIMEOUT_MS = 2_000;

  /** Throws if it cannot be sure that the status covers all that the member has proposed. */
  interface Source {
    MemberStatus status() throws IOException, InterruptedException;
  }

  private interface Reader<T> {
    T read(DataInputStream in) throws IOException;
  }

  private final int id;
  private final ServerSocket socket;
  private final @Nullable SSLContext tls;
  private final Handshakes handshakes;
  private volatile CompletableFuture<?> accepting = CompletableFuture.completedFuture(null);

  /** Takes the port. Those who ask are kept waiting until {@link #serve}. */
  MemberStatusServer(int id, InetSocketAddress address, @Nullable SSLContext tls)
      throws IOException {
    if (address.isUnresolved()) {
      throw new UnknownHostException(
          "cannot find this member's own host '%s'".formatted(address.getHostString()));
    }
    this.id = id;
    this.tls = tls;
    this.handshakes = new Handshakes("catalog-status-" + id);
    this.socket = new ServerSocket(address.getPort(), 0, address.getAddress());
  }

  static Optional<MemberStatus> ask(int id, InetSocketAddress address, @Nullable SSLContext tls) {
    return ask(id, address, tls, tookUs -> {});
  }

  /** Also tells how many microseconds it took to connect, which is one round trip. */
  static Optional<MemberStatus> ask(
      int id, InetSocketAddress address, @Nullable SSLContext tls, LongConsumer onConnected) {
    return fetch(id, address, tls, onConnected, MemberStatusServer::readStatus);
  }

  static Optional<String> askProcessKey(int id, InetSocketAddress address, SSLContext tls) {
    Reader<String> afterStatus =
        in -> {
          readStatus(in);
          return in.readUTF();
        };
    return fetch(id, address, tls, tookUs -> {}, afterStatus);
  }

  private static <T> Optional<T> fetch(
      int id,
      InetSocketAddress address,
      @Nullable SSLContext tls,
      LongConsumer onConnected,
      Reader<T> reader) {
    try (Socket socket = tls == null ? new Socket() : tls.getSocketFactory().createSocket()) {
      socket.setTcpNoDelay(true);
      long startUs = Clock.SYSTEM.monotonicUs();
      socket.connect(address, TIMEOUT_MS);
      onConnected.accept(Clock.SYSTEM.monotonicUs() - startUs);
      socket.setSoTimeout(TIMEOUT_MS);
      DataInputStream in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      if (in.readInt() != MAGIC || in.readInt() != id) {
        LOG.warn("{} is not member {}: give every member the same list", address, id);
        return Optional.empty();
      }
      return Optional.of(reader.read(in));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  void serve(Source source) {
    accepting =
        CompletableFuture.runAsync(
            () -> answerAll(source), task -> Threads.daemon("catalog-status-" + id, task).start());
  }

  /** Returns once the port is free, which it is not while a thread still waits there. */
  @Override
  public void close() throws IOException {
    socket.close();
    accepting.join();
  }

  private static MemberStatus readStatus(DataInputStream in) throws IOException {
    long historyZxid = in.readLong();
    long promisedEpoch = in.readLong();
    long toQuorumUs = MemberDistances.UNKNOWN;
    try {
      toQuorumUs = in.readLong();
      long catalogId = in.readLong();
      Stage stage = Stage.values()[in.readUnsignedByte()];
      boolean leads = in.readBoolean();
      Losses losses = Losses.read(in);
      int copies = in.read();
      if (copies < 0) {
        return new MemberStatus(
            historyZxid, promisedEpoch, toQuorumUs, catalogId, stage, leads, losses);
      }
      return new MemberStatus(
          historyZxid,
          promisedEpoch,
          toQuorumUs,
          catalogId,
          stage,
          leads,
          losses,
          copies == 1,
          in.readBoolean(),
          MemberRun.read(in),
          Ancestry.read(in),
          Sighting.readAll(in));
    } catch (EOFException e) {
      return new MemberStatus(historyZxid, promisedEpoch, toQuorumUs);
    }
  }

  private void answerAll(Source source) {
    while (!socket.isClosed()) {
      try {
        Socket asker = socket.accept();
        handshakes.start(asker, () -> answer(asker, source));
      } catch (IOException e) {
        LOG.debug("Could not accept a status request", e);
      }
    }
  }

  private void answer(Socket plain, Source source) {
    try (plain;
        Socket asker = authenticate(plain)) {
      MemberStatus status = source.status();
      DataOutputStream reply =
          new DataOutputStream(new BufferedOutputStream(asker.getOutputStream()));
      reply.writeInt(MAGIC);
      reply.writeInt(id);
      reply.writeLong(status.historyZxid());
      reply.writeLong(status.promisedEpoch());
      reply.writeLong(status.toQuorumUs());
      reply.writeLong(status.catalogId());
      reply.writeByte(status.stage().ordinal());
      reply.writeBoolean(status.leads());
      status.losses().write(reply);
      reply.writeBoolean(status.copies());
      reply.writeBoolean(status.isMisplaced());
      status.run().write(reply);
      status.ancestry().write(reply);
      Sighting.writeAll(status.sightings(), reply);
      reply.writeUTF(tls == null ? "" : ProcessKey.name());
      reply.flush();
    } catch (IOException | InterruptedException e) {
      LOG.debug("Left a status request unanswered", e);
    }
  }

  private Socket authenticate(Socket plain) throws IOException {
    plain.setSoTimeout(TIMEOUT_MS);
    plain.setTcpNoDelay(true);
    if (tls == null) {
      return plain;
    }
    SSLSocket secure = (SSLSocket) tls.getSocketFactory().createSocket(plain, null, true);
    secure.setNeedClientAuth(true);
    secure.startHandshake();
    return secure;
  }
}
