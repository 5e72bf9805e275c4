package io.leeway.protocol.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class KeyTableTest {
  @Test
  void aHintFromOneTableIsNotBelievedInAnother() {
    KeyTable source = new KeyTable();
    int wanted = source.numberOf(Key.of("wanted"));
    KeyTable second = new KeyTable();
    assertThat(new KeyTable().numberOf(source, wanted)).isEqualTo(second.numberOf(Key.of("other")));

    assertThat(second.find(source, wanted)).isEqualTo(-1);
    assertThat(second.numberOf(source, wanted)).isEqualTo(second.numberOf(Key.of("wanted")));
  }
}
