package io.leeway.simulation.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A relay's tallies may be few in values, but large in bytes and new in every digest. */
class LargeKeysTest {
  @Test
  void aSessionKeepsOnlyAFewMegabytesOfKeysThatItNoLongerNeeds() {
    RenewedKeys session = new RenewedKeys();
    long mostBytes = 0;

    for (int instantUs = 0; instantUs < 1_000; instantUs++) {
      session.claim(instantUs, new KeyedSummary(newValues(instantUs), null));
      mostBytes = Math.max(mostBytes, session.keyBytes());
    }

    assertThat(mostBytes).isBetween(1L << 19, 9L << 20);
  }

  private static List<KeyedValue> newValues(int instantUs) {
    return IntStream.range(100, 130)
        .mapToObj(n -> KeyedValue.of(Key.of(n + "-" + instantUs + "x".repeat(1_400)), 1, 1))
        .toList();
  }
}
