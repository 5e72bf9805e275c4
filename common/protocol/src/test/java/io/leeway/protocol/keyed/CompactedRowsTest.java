package io.leeway.protocol.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CompactedRowsTest {
  private static final int ROWS = 8;

  @Test
  void compactingChangesNoRow() {
    SplittableRandom random = new SplittableRandom(1);
    Rows rows = new Rows(new KeyTable());
    Rows neverCompacted = new Rows(rows.keys());

    for (int step = 0; step < 2_000; step++) {
      int row = random.nextInt(ROWS);
      for (int left = random.nextInt(step % 100 == 0 ? 200 : 6); left > 0; left--) {
        rows.add(rows.keys().numberOf(Key.of("k" + left)), step, step + left, 1, left);
      }
      rows.close(row, -step, 0, random.nextInt(2));
      neverCompacted.copy(rows, row, row);
      rows.compact();

      assertThat(IntStream.range(0, ROWS)).allMatch(one -> rows.isSame(one, neverCompacted, one));
      assertThat(rows.nextCell()).isLessThanOrEqualTo(1 + 2 * neverCompacted.cells());
    }
  }
}
