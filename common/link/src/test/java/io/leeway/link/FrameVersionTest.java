package io.leeway.link;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.Versions;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class FrameVersionTest {
  @Test
  void aFrameOfAnEarlierVersionIsRefusedAndItsSenderIsToBeUpgraded() {
    assertThatThrownBy(() -> receiveIn(Versions.CURRENT - 1))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageEndingWith("upgrade the process that wrote it");
  }

  @Test
  void aFrameOfALaterVersionIsRefusedAndItsReceiverIsToBeUpgraded() {
    assertThatThrownBy(() -> receiveIn(Versions.CURRENT + 1))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageEndingWith("upgrade this process");
  }

  private static Frame receiveIn(int version) {
    byte[] bytes = Frame.relayCodec().encode(new RelayHello("z", "r", 0, 0));
    bytes[0] = (byte) version;
    return Frame.relayCodec().decode(ByteBuffer.wrap(bytes));
  }
}
