package io.leeway.coordinator.evidence;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one reader of summaries has been told, so that none is spelt twice. The reader
 * numbers them in the order in which it is told.
 */
public final class SentKeys {
  /**
   * How one message names its keys.
   *
   * @param known how many its reader has been told. If none, the reader starts a new table
   * @param onWire the reader's number for each of the writer's
   */
  record Spelling(int known, List<Key> added, IntUnaryOperator onWire) {}

  private @Nullable KeyTable keys;
  private int[] onWire = {};
  private int told;

  /** Returns the spelling of the next message, which has the rows from one until another. */
  Spelling spell(Rows values, int fromRow, int untilRow) {
    if (values.keys() != keys) {
      keys = values.keys();
      onWire = new int[0];
      told = 0;
    }
    int[] numbers = IntArrays.grow(onWire, values.keys().size());
    onWire = numbers;
    List<Key> added = new ArrayList<>();
    for (int row = fromRow; row < untilRow; row++) {
      for (int cell = values.start(row); cell < values.end(row); cell++) {
        int key = values.key(cell);
        if (numbers[key] == KeyTable.NONE && key != KeyTable.NONE) {
          numbers[key] = ++told;
          added.add(values.keyOf(cell));
        }
      }
    }
    return new Spelling(told - added.size(), added, key -> numbers[key]);
  }
}
