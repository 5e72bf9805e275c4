package io.leeway.protocol.keyed;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Finds the cells of one row by their keys. It serves row after row without being cleared, since an
 * entry counts only if it points at a cell of the row that has its key.
 */
public final class RowIndex {
  private final BitSet matched = new BitSet();
  private int[] cellByKey = {};
  private Rows rows = new Rows(new KeyTable());
  private int start;
  private int end;

  /** Turns to a row, and returns false if it lists some key twice. */
  public boolean index(Rows all, int row) {
    rows = all;
    start = all.start(row);
    if (cellByKey.length < all.keys().size()) {
      cellByKey = Arrays.copyOf(cellByKey, 2 * all.keys().size());
    }
    boolean areDistinct = true;
    for (end = start; end < all.end(row); end++) {
      areDistinct &= find(all.key(end)) < 0;
      cellByKey[all.key(end)] = end;
    }
    return areDistinct;
  }

  /** Returns the cell in which the row lists a key, or else -1. No row lists the key -1. */
  public int find(int key) {
    int cell = key >= 0 && key < cellByKey.length ? cellByKey[key] : -1;
    return start <= cell && cell < end && rows.key(cell) == key ? cell : -1;
  }

  /** Returns whether one row is true of some servers whenever another is. It turns to the first. */
  public boolean contains(Rows claim, int row, Rows truth, int truthRow) {
    int rest = claim.rest(row);
    int trueRest = truth.rest(truthRow);
    // A key that is listed twice would be combined twice.
    if (!index(claim, row) || !claim.contains(rest, truth, trueRest)) {
      return false;
    }
    matched.clear();
    for (int cell = truth.start(truthRow); cell < truth.end(truthRow); cell++) {
      int own = find(claim.keys().find(truth.keys(), truth.key(cell)));
      if (!claim.contains(own < 0 ? rest : own, truth, cell)) {
        return false;
      } else if (own >= 0) {
        matched.set(own - start);
      }
    }
    for (int at = matched.nextClearBit(0); at < end - start; at = matched.nextClearBit(at + 1)) {
      if (!claim.contains(start + at, truth, trueRest)) {
        return false;
      }
    }
    return true;
  }
}
