package io.leeway.protocol.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CeilingsTest {
  @Test
  void eachRowIsItsLatestCopyHoweverOftenRowsAreReplacedAndCompacted() {
    Random random = new Random(1);
    KeyTable table = new KeyTable();
    Ceilings kept = new Ceilings();
    Map<Integer, Integer> sizes = new HashMap<>();
    for (int step = 0; step < 500; step++) {
      int replaced = random.nextInt(6);
      int size = random.nextInt(-1, 9);
      KeyTable other = new KeyTable();
      kept.copy(size < 0 ? new Ceilings() : rowOf(replaced, size, other), replaced, other, table);
      sizes.put(replaced, size);
      kept.compact();

      sizes.forEach(
          (row, expected) -> {
            assertThat(kept.has(row) ? kept.size(row) : -1).isEqualTo(expected);
            for (int index = 0; index < expected; index++) {
              int place = kept.start(row) + index;
              assertThat(table.key(kept.key(place))).isEqualTo(Key.of(row + "/" + index));
              assertThat(kept.excess(place)).isBetween(0.1 * index, 0.1 * index + 1e-6);
              assertThat(kept.base(row)).isBetween(0.7 * row, 0.7 * row + 1e-6);
            }
          });
    }
  }

  private static Ceilings rowOf(int row, int size, KeyTable keys) {
    Ceilings one = new Ceilings();
    int first = one.open(size);
    for (int index = 0; index < size; index++) {
      one.set(first + index, keys.numberOf(Key.of(row + "/" + index)), 0.1 * index);
    }
    one.close(row, first + size, 0.7 * row);
    return one;
  }
}
