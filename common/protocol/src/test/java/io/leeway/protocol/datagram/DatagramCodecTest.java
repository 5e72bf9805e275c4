package io.leeway.protocol.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.Versions;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class DatagramCodecTest {
  private static final int OLD = Versions.SUPPORTED.newest();
  private static final int NEW = OLD + 1;
  private static final InetSocketAddress PEER = new InetSocketAddress("127.0.0.1", 1);
  private static final Datagram HELLO = new Hello("s1", 1, 0, false, new TreeMap<>(), List.of());
  private static final Datagram REPLY = new StandbyReply("s1");

  private final DatagramCodec upgraded = upTo(NEW);

  @Test
  void usesANewVersionOnlyWhileThePeerReadsIt() {
    assertThat(versionOf(upgraded, REPLY)).isEqualTo(OLD);

    hearFrom(upTo(NEW));
    assertThat(versionOf(upgraded, REPLY)).isEqualTo(NEW);

    hearFrom(upTo(OLD));
    assertThat(versionOf(upgraded, REPLY)).isEqualTo(OLD);
  }

  @Test
  void aHelloCanBeReadByARelayThatWasDowngraded() {
    hearFrom(upTo(NEW));

    byte[] hello = upgraded.encode(PEER, HELLO).orElseThrow();

    assertThat(upTo(OLD).decode(PEER, ByteBuffer.wrap(hello))).isEqualTo(HELLO);
  }

  private void hearFrom(DatagramCodec peer) {
    upgraded.decode(PEER, ByteBuffer.wrap(peer.encode(PEER, REPLY).orElseThrow()));
  }

  private static int versionOf(DatagramCodec codec, Datagram datagram) {
    return codec.encode(PEER, datagram).orElseThrow()[0];
  }

  private static DatagramCodec upTo(int newest) {
    return new DatagramCodec(
        new MessageCodec<Datagram>(new Versions(OLD, newest))
            .with(1, Hello.class, Hello::read)
            .with(6, StandbyReply.class, StandbyReply::read));
  }
}
