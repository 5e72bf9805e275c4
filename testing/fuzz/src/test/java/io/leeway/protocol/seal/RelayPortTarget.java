package io.leeway.protocol.seal;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.fuzz.Target;
import io.leeway.fuzz.Uncounted;
import io.leeway.network.EventLoops;
import io.leeway.network.MachineRunner;
import io.leeway.network.UdpPort;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.Fragment;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.keyed.Decoded;
import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.Versions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import io.leeway.relay.expression.AgentExpressions;
import io.leeway.relay.expression.Reassembler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A server that has its key answers the challenge of a relay's real port, and then sends packets
 * with any numbers and bodies. From a session's first packet on, the port may only refuse them.
 */
public final class RelayPortTarget implements Target {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final String SOURCE = "a1";
  private static final int PATIENCE_MS = 20_000;

  private record Sent(long number, byte[] body) {
    void write(WireWriter out) {
      out.signed(number).bytes(body);
    }

    static Sent read(WireReader in) {
      return new Sent(in.signed(), in.bytes());
    }
  }

  private final Target datagrams;
  private final KeyRing zoneKeys = KeyRing.random();
  private final KeyRing keys = zoneKeys.forSource(SOURCE);
  private @Nullable EventLoops loops;

  /** Takes the target whose seeds are datagrams. */
  public RelayPortTarget(Target datagrams) {
    this.datagrams = datagrams;
  }

  @Override
  public void accept(byte[] input) {
    List<Sent> script;
    try {
      script = WireReader.decode(ByteBuffer.wrap(input), in -> in.list(Sent::read));
    } catch (MalformedMessageException noScript) {
      return;
    }
    loops = loops == null ? new EventLoops("fuzz", 1) : loops;
    try {
      play(script, loops);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    loops
        .malformedInput()
        .lastBug()
        .ifPresent(
            bug -> {
              throw bug;
            });
  }

  /** Each kind of datagram, as a session's first with awkward numbers, and then as its next. */
  @Override
  public List<byte[]> seeds() {
    return datagrams.seeds().stream()
        .map(RelayPortTarget::fromOurSource)
        .flatMap(
            body ->
                LongStream.of(1, 0, -5, Long.MAX_VALUE)
                    .mapToObj(first -> List.of(new Sent(first, body), new Sent(2, body))))
        .map(script -> new WireWriter().list(script, Sent::write).toBytes())
        .toList();
  }

  /** The small cluster's ids all have two characters, which follow the header and their length. */
  private static byte[] fromOurSource(byte[] datagram) {
    ByteBuffer.wrap(datagram).put(MessageCodec.HEADER_BYTES + 1, SOURCE.getBytes(UTF_8));
    return datagram;
  }

  private void play(List<Sent> script, EventLoops on) throws IOException {
    MachineRunner runner = on.newRunner();
    UdpPort port =
        new UdpPort(
            new InetSocketAddress(LOOPBACK, 0), () -> zoneKeys, on, runner, new Uncounted());
    try (DatagramSocket agent = new DatagramSocket(0, LOOPBACK)) {
      SeriesReader reader = new SeriesReader();
      runner.execute(() -> port.start((from, datagram) -> reader.read(datagram)));
      agent.connect(port.address());
      agent.setSoTimeout(PATIENCE_MS);
      send(
          agent,
          new Packet(
              1,
              0,
              1,
              Packet.challenge(1, 0, SOURCE, Packet.KEY_IN_USE, Packet.Encryption.KEY_PER_SOURCE)
                  .body()));
      DatagramPacket reply = new DatagramPacket(new byte[Datagram.MAX_BYTES], Datagram.MAX_BYTES);
      agent.receive(reply);
      ByteBuffer challenge = ByteBuffer.wrap(reply.getData(), 0, reply.getLength());
      long offer = Packet.open(challenge, Side.SOURCE, keys, new PacketCipher()).senderNonce();
      for (Sent sent : script) {
        send(agent, new Packet(1, offer, sent.number(), ByteBuffer.wrap(sent.body())));
      }
    } finally {
      runner.stop(
          () -> {
            port.drain();
            port.close();
          });
    }
  }

  private void send(DatagramSocket agent, Packet packet) throws IOException {
    byte[] bytes = packet.seal(Side.SOURCE, keys, new PacketCipher());
    agent.send(new DatagramPacket(bytes, bytes.length));
  }

  /** Does with a report's series what a relay does. */
  private static final class SeriesReader {
    private final Reassembler pieces = new Reassembler();
    private final AgentExpressions expressions = new AgentExpressions(Versions.CURRENT);

    void read(Datagram datagram) {
      Datagram whole = datagram instanceof Fragment piece ? pieces.add(piece, 0) : datagram;
      Readings readings = whole instanceof Report report ? expressions.accept(report) : null;
      if (readings != null) {
        Decoded.of(readings);
      }
    }
  }
}
