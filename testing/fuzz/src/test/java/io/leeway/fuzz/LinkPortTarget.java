package io.leeway.fuzz;

import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.NewCertificate;
import io.leeway.link.PeerHello;
import io.leeway.link.RelayHello;
import io.leeway.network.EventLoops;
import io.leeway.network.MachineRunner;
import io.leeway.network.TcpLinks;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.security.Credentials;
import io.leeway.security.Role;
import io.leeway.security.authority.Authority;
import io.leeway.security.authority.KeyFolder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateEncodingException;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/**
 * A relay or a coordinator that has its certificate sends any frames to a coordinator's real port,
 * which may only refuse them.
 */
final class LinkPortTarget implements Target {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String ZONE = "a";
  private static final int PATIENCE_MS = 20_000;

  private record Script(boolean isRelay, List<byte[]> frames) {
    byte[] toBytes() {
      return new WireWriter().flag(isRelay).list(frames, (frame, to) -> to.bytes(frame)).toBytes();
    }

    static Script read(WireReader in) {
      return new Script(in.flag(), in.list(WireReader::bytes));
    }
  }

  private final Target frames;
  private @Nullable Ends ends;

  /** Takes the target whose seeds are frames. */
  LinkPortTarget(Target frames) {
    this.frames = frames;
  }

  @Override
  public void accept(byte[] input) {
    try {
      ends().play(WireReader.decode(ByteBuffer.wrap(input), Script::read));
    } catch (MalformedMessageException noScript) {
      return;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ends()
        .loops
        .malformedInput()
        .lastBug()
        .ifPresent(
            bug -> {
              throw bug;
            });
  }

  /** Each kind of frame, after the hello of each kind of sender. */
  @Override
  public List<byte[]> seeds() {
    List<byte[]> kinds = new ArrayList<>(frames.seeds());
    try {
      byte[] certificate = ends().relay.ownKey().certificate().getEncoded();
      kinds.add(encode(new NewCertificate(certificate, new byte[1])));
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException(e);
    }
    List<byte[]> seeds = new ArrayList<>();
    for (byte[] frame : kinds) {
      seeds.add(
          new Script(true, List.of(encode(new RelayHello(ZONE, "r", 0, 0)), frame)).toBytes());
      seeds.add(new Script(false, List.of(encode(new PeerHello("c2")), frame)).toBytes());
    }
    return seeds;
  }

  private static byte[] encode(Frame frame) {
    return CoordinatorFrames.WIRE.encode(frame);
  }

  private Ends ends() {
    try {
      ends = ends == null ? new Ends() : ends;
      return ends;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static final class Ends implements Link.Listener {
    final EventLoops loops = new EventLoops("fuzz", 1);
    final Credentials relay;
    private final Credentials coordinator;

    Ends() throws IOException {
      Path folder = Files.createTempDirectory(Files.createDirectories(Path.of("target")), "keys");
      KeyFolder keys = new KeyFolder(folder.resolve("cluster"));
      Authority authority = Authority.initialise(keys, List.of("localhost"));
      relay = Credentials.open(authority.issueRelay(ZONE, List.of()), Role.RELAY);
      coordinator = Credentials.open(keys.coordinator(), Role.COORDINATOR);
    }

    /** Each script has a port of its own, so that none finds its zone's quota spent. */
    void play(Script script) throws IOException {
      MachineRunner runner = loops.newRunner();
      TcpLinks links =
          new TcpLinks(CoordinatorFrames.WIRE, loops, runner, new Uncounted(), coordinator);
      int port = links.listen(new InetSocketAddress(LOOPBACK, 0));
      runner.execute(() -> links.start(this));
      SSLContext tls = (script.isRelay() ? relay : coordinator).contextFor(Role.COORDINATOR);
      try (SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket(LOOPBACK, port)) {
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(PATIENCE_MS);
        socket.startHandshake();
        sendAndAwaitEnd(socket, script.frames());
      } finally {
        runner.stop(links::close);
      }
    }

    private static void sendAndAwaitEnd(Socket socket, List<byte[]> frames)
        throws SocketTimeoutException {
      try {
        for (byte[] frame : frames) {
          ByteBuffer framed = ByteBuffer.allocate(Integer.BYTES + frame.length);
          socket.getOutputStream().write(framed.putInt(frame.length).put(frame).array());
        }
        // No frame is empty, so the port hangs up once it has read this far.
        socket.getOutputStream().write(new byte[Integer.BYTES]);
        socket.getInputStream().readAllBytes();
      } catch (SocketTimeoutException stuck) {
        throw stuck;
      } catch (IOException hungUp) {
        // The port has refused a frame.
      }
    }

    @Override
    public void onFrame(Link link, Frame frame) {}

    @Override
    public void onClosed(Link link) {}
  }
}
