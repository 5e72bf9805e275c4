package io.leeway.protocol.seal;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.seal.Packet.Encryption;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Packets have the bytes that other programs give them. */
class PacketTest {
  private static final KeyRing KEY =
      KeyRing.parse(
          "1 "
              + Base64.getEncoder()
                  .encodeToString("0123456789abcdef0123456789abcdef".getBytes(UTF_8)));
  private static final byte[] BODY =
      new WireWriter()
          .octet(5)
          .octet(12)
          .octet(2)
          .text("s1")
          .text("what follows the id takes over two blocks")
          .toBytes();

  /** A build of version 12 sealed this. */
  private static final String OF_VERSION_12 =
      "84000000000000000100000000000000020000000000000003050c0202733143501649094fcd6421"
          + "c328d86da5aa2e56b7762f76368a20a91a6f135da5270e6deb4aaf2eff300745a4078622adb78644"
          + "19e8b2d11d7611a331";

  /** Python's hmac and {@code openssl enc -aes-256-ctr} made this. */
  private static final String OF_VERSION_13 =
      "88000000000000000100000000000000020000000000000003050c020273316ce5cd7d92faca7634"
          + "07905b9d8875a263a81e35607061020339ca5d9788035850baf2d7947ffe71ea7214041b2ac7c35e"
          + "3824452939d422e131";

  private static final Map<Encryption, String> KNOWN =
      Map.of(Encryption.KEY_PER_PACKET, OF_VERSION_12, Encryption.KEY_PER_SOURCE, OF_VERSION_13);

  private final PacketCipher cipher = new PacketCipher();

  @Test
  void knownPacketsAreSealedAndOpened() {
    KNOWN.forEach(
        (encryption, known) -> {
          Packet packet = new Packet(1, 2, 3, ByteBuffer.wrap(BODY), Packet.KEY_IN_USE, encryption);
          Packet opened = open(HexFormat.of().parseHex(known), KEY);

          assertThat(packet.seal(Side.SOURCE, KEY, cipher))
              .asHexString()
              .isEqualToIgnoringCase(known);
          assertThat(opened.body()).isEqualTo(packet.body());
          assertThat(opened.encryption()).isEqualTo(encryption);
        });
  }

  @Test
  void aPacketWithAnyBitChangedIsRefused() {
    for (String known : KNOWN.values()) {
      for (int bit = 0; bit < 4 * known.length(); bit++) {
        byte[] changed = HexFormat.of().parseHex(known);
        changed[bit / 8] ^= (byte) (1 << (bit % 8));

        assertThatThrownBy(() -> open(changed, KEY)).isInstanceOf(MalformedMessageException.class);
      }
    }
  }

  @Test
  void aCipherThatHasServedOtherKeysUsesTheRightOne() {
    List<KeyRing> rings = List.of(KEY, KeyRing.random(), KeyRing.random());
    for (int ring : new int[] {0, 1, 0, 2, 1, 0, 0, 2}) {
      Packet packet = new Packet(1, 2, 3, ByteBuffer.wrap(BODY));
      byte[] sealed = packet.seal(Side.SOURCE, rings.get(ring), new PacketCipher());

      assertThat(open(sealed, rings.get(ring)).body()).isEqualTo(packet.body());
    }
  }

  private Packet open(byte[] bytes, KeyRing keys) {
    return Packet.open(ByteBuffer.wrap(bytes), Side.RELAY, keys, cipher);
  }
}
