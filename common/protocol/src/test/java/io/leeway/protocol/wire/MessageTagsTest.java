package io.leeway.protocol.wire;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MessageTagsTest {
  private record Empty() implements MessageCodec.Message {
    @Override
    public void write(WireWriter out) {}
  }

  @Test
  void aTagCannotBeGivenTwice() {
    MessageCodec<Empty> codec = new MessageCodec<Empty>().with(7, Empty.class, in -> new Empty());

    assertThatThrownBy(() -> codec.with(7, Empty.class, in -> new Empty()))
        .hasMessageContaining("tag 7");
  }
}
