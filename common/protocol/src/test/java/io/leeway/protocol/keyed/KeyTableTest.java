package io.leeway.protocol.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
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

  @Test
  void aMemoGivesEachTablesOwnNumbers() {
    KeyMemo memo = new KeyMemo();
    List<Key> keys = IntStream.range(0, 3_000).mapToObj(key -> Key.of("k" + key)).toList();
    KeyTable one = new KeyTable();
    KeyTable other = new KeyTable();
    other.numberOf(Key.of("first"));

    for (KeyTable table : List.of(one, one, other, one)) {
      for (Key key : keys) {
        assertThat(table.key(memo.numberOf(table, key))).isEqualTo(key);
      }
      memo.numberOf(table, keys.get(0));
    }
  }
}
