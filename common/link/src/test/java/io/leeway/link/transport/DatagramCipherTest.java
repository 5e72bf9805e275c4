package io.leeway.link.transport;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.link.transport.LinkEndpoint.Role;
import io.leeway.protocol.wire.MalformedMessageException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class DatagramCipherTest {
  private static final byte[] BODY = "a secret digest".getBytes(ISO_8859_1);

  private final LinkAccepted link = new LinkAccepted(7, new byte[LinkAccepted.KEY_BYTES]);
  private final DatagramCipher dialling = new DatagramCipher(link, Role.DIALLING);
  private final DatagramCipher accepting = new DatagramCipher(link, Role.ACCEPTING);
  private final ByteBuffer sealed = dialling.seal(3, BODY);

  @Test
  void onlyTheOtherEndCanReadIt() {
    assertThat(new String(sealed.array(), ISO_8859_1)).doesNotContain("secret");
    assertThat(accepting.open(sealed))
        .isEqualTo(new DatagramCipher.Opened(3, ByteBuffer.wrap(BODY)));
    assertRefused(dialling, sealed);
  }

  @Test
  void anyChangeIsRefused() {
    for (int at = 0; at < sealed.limit(); at++) {
      byte[] changed = sealed.array().clone();
      changed[at] ^= 1;
      assertRefused(accepting, ByteBuffer.wrap(changed));
      assertRefused(accepting, sealed.slice(0, at));
    }
  }

  @Test
  void theLongestDatagramFitsAnyPath() {
    ShardLayout layout = new ShardLayout(1_160 * 900);
    Shard shard =
        new Shard(1L << 48, layout, 7, 0, Long.MIN_VALUE, 1_000, new byte[layout.shardBytes()]);

    assertThat(dialling.seal(4, TwoEnds.CODEC.encode(shard)).limit()).isLessThanOrEqualTo(1_232);
  }

  private static void assertRefused(DatagramCipher receiver, ByteBuffer datagram) {
    assertThatThrownBy(() -> receiver.open(datagram)).isInstanceOf(MalformedMessageException.class);
  }
}
