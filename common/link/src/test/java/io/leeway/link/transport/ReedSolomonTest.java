package io.leeway.link.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ReedSolomonTest {
  @Test
  void anyRowsRestoreTheDataIfThereAreEnough() {
    Random random = new Random(1);
    for (int trial = 0; trial < 300; trial++) {
      int dataRows = 1 + (random.nextInt(ReedSolomon.MAX_DATA_ROWS) >> random.nextInt(5));
      List<byte[]> data = new ArrayList<>();
      Map<Integer, byte[]> rows = new HashMap<>();
      for (int row = 0; row < dataRows; row++) {
        data.add(new byte[16]);
        random.nextBytes(data.get(row));
        rows.put(row, data.get(row));
      }
      for (int row = ReedSolomon.MAX_DATA_ROWS; ReedSolomon.isParityRow(row); row++) {
        rows.put(row, ReedSolomon.parity(data, row));
      }
      List<Integer> shuffled = new ArrayList<>(rows.keySet());
      Collections.shuffle(shuffled, random);
      rows.keySet().retainAll(shuffled.subList(0, dataRows));

      ReedSolomon.restore(rows, dataRows);

      for (int row = 0; row < dataRows; row++) {
        assertThat(rows.get(row)).as("trial " + trial).isEqualTo(data.get(row));
      }
    }
  }
}
