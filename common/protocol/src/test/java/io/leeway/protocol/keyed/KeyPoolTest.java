package io.leeway.protocol.keyed;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.keyed.ReadingsDecoder.Readings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyPoolTest {
  private static final long EXPRESSION = 7;
  private static final Key KEY = Key.of("disk", "sda");

  private final KeyPool pool = new KeyPool();

  @Test
  void dictionariesShareDecodedKeysAndKeepNoneThatThePoolHasForgotten() {
    Readings readings = readingsOfAnAgent();
    Key first = keyOf(readings);
    assertThat(keyOf(readingsOfAnAgent())).isEqualTo(KEY).isSameAs(first);

    for (int other = 0; other < 10_000; other++) {
      pool.intern(Key.of(other + "x".repeat(1_000)));
    }

    assertThat(keyOf(readings)).isEqualTo(KEY).isNotSameAs(first);
  }

  private Readings readingsOfAnAgent() {
    ExpressionReading reading = ExpressionReading.of(List.of(KeyedValue.of(KEY, 1, 1)));
    EncodedReadings encoded = new ReadingsEncoder().encode(Map.of(EXPRESSION, reading));
    return requireNonNull(new ReadingsDecoder().accept(encoded, pool));
  }

  private static Key keyOf(Readings readings) {
    return requireNonNull(readings.decode().get(EXPRESSION)).values().get(0).key();
  }
}
