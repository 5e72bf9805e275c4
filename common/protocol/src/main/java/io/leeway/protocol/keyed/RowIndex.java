package io.leeway.protocol.keyed;

/** Finds the cells of one row by their keys. It serves row after row without being cleared. */
public final class RowIndex {
  /**
   * By key, {@link #base} plus how far its cell is from the row's end. Earlier rows' entries are no
   * more than the base.
   */
  private int[] places = {};

  /** By how far they are from the row's end, 1 for the cells that have been matched. */
  private byte[] isMatched = {0};

  private int base;
  private int start;
  private int end;
  private int rest;

  /** Turns to a row, and returns false if it lists some key twice. */
  public boolean index(Rows rows, int row) {
    base += end - start;
    start = rows.start(row);
    end = rows.end(row);
    rest = rows.rest(row);
    if (places.length < rows.keys().size() || base > Integer.MAX_VALUE / 2) {
      places = new int[2 * rows.keys().size()];
      base = 0;
    }
    if (isMatched.length <= end - start) {
      isMatched = new byte[2 * (end - start)];
    }
    int highest = 0;
    for (int cell = start; cell < end; cell++) {
      int key = rows.key(cell);
      highest = Math.max(highest, places[key]);
      places[key] = base + end - cell;
      isMatched[end - cell] = 0;
    }
    return highest <= base;
  }

  /** Returns the cell in which the row lists a key, or else -1. No row lists the key -1. */
  public int find(int key) {
    int fromEnd = fromEnd(key);
    return fromEnd == 0 ? -1 : end - fromEnd;
  }

  /** Returns the cell that holds for a key, which may be the rest, and marks it as matched. */
  public int match(int key) {
    int fromEnd = fromEnd(key);
    isMatched[fromEnd] = 1;
    // Whether a key is listed cannot be predicted, and a rest is at the end.
    return (fromEnd | rest) == Rows.ABSENT ? Rows.ABSENT : end - fromEnd;
  }

  /** Returns whether one of the row's listed cells has been {@linkplain #match matched}. */
  public boolean isMatched(int cell) {
    return countMatched(cell) != 0;
  }

  /** Returns 1 if a cell has been matched, and else 0, for a loop that is to take no branch. */
  public int countMatched(int cell) {
    return isMatched[end - cell];
  }

  /** Returns whether one row is true of some servers whenever another is. It turns to the first. */
  public boolean contains(Rows claim, int row, Rows truth, int truthRow) {
    int trueRest = truth.rest(truthRow);
    // A key that is listed twice would be combined twice.
    if (!index(claim, row) || !claim.contains(rest, truth, trueRest)) {
      return false;
    }
    KeyTable keys = claim.keys();
    for (int cell = truth.start(truthRow), trueEnd = truth.end(truthRow); cell < trueEnd; cell++) {
      int key = truth.keys() == keys ? truth.key(cell) : keys.find(truth.keys(), truth.key(cell));
      if (!claim.contains(match(key), truth, cell)) {
        return false;
      }
    }
    for (int cell = start; cell < end; cell++) {
      if (!isMatched(cell) && !claim.contains(cell, truth, trueRest)) {
        return false;
      }
    }
    return true;
  }

  /** Returns zero if the row does not list the key. */
  private int fromEnd(int key) {
    return key >= 0 && key < places.length ? Math.max(0, places[key] - base) : 0;
  }
}
