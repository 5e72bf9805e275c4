package io.leeway.link.evidence;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.wire.Bytes;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeyNamesTest {
  private final KeyNames atRelay = new KeyNames();
  private final KeyNames atCoordinator = new KeyNames();

  @Test
  void aKeyIsSpeltOnlyInTheFirstDigestThatHasIt() {
    List<Key> keys = keysOf("customer-" + "x".repeat(100), 10);

    assertThat(send(keys).length()).isGreaterThan(800);
    assertThat(send(keys).length()).isLessThan(30);
  }

  @Test
  void aNewDictionaryGivesTheOldNamesToOtherKeys() {
    send(keysOf("a", 5));
    atRelay.forget();

    send(keysOf("b", 5));
    send(keysOf("a", 5));
  }

  @Test
  void aDigestAfterOneThatWasNotAppliedIsRefused() {
    send(keysOf("a", 5));
    write(keysOf("b", 5));
    Bytes later = write(keysOf("c", 5));

    assertThatThrownBy(() -> read(later, atCoordinator)).hasMessageContaining("another dictionary");
  }

  @Test
  void namesThatTakeTooMuchMemoryAreForgottenAtBothEnds() {
    List<Key> first = keysOf("x".repeat(1_400), 100);
    send(first);
    IntStream.range(0, 20).forEach(round -> send(keysOf(round + "y".repeat(1_400), 100)));

    assertThat(send(first).length()).isGreaterThan(100_000);
  }

  /** Checks that the coordinator reads the keys that the relay wrote. */
  private Bytes send(List<Key> keys) {
    Bytes encoded = write(keys);
    assertThat(read(encoded, atCoordinator)).isEqualTo(keys);
    return encoded;
  }

  private Bytes write(List<Key> keys) {
    Updates updates = new Updates(new KeyTable());
    Rows values = updates.values();
    keys.forEach(key -> values.add(values.keys().numberOf(key), 1, 1, 1, 1));
    values.close(0);
    updates.add(0, Updates.Kind.WHOLE, List.of(), 0, Double.NaN, RowCodec.MOST_BITS);
    Bytes encoded = updates.encode(atRelay, new Rows(values.keys()));
    read(encoded, atRelay);
    return encoded;
  }

  private static List<Key> read(Bytes encoded, KeyNames names) {
    Updates updates = new Updates(new KeyTable());
    updates.decode(encoded, names, new Rows(new KeyTable()), 1);
    Rows values = updates.values();
    return IntStream.range(values.start(0), values.end(0)).mapToObj(values::keyOf).toList();
  }

  private static List<Key> keysOf(String stem, int count) {
    return IntStream.range(0, count).mapToObj(index -> Key.of(stem + index)).toList();
  }
}
