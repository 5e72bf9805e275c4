package io.leeway.protocol.keyed;

import java.util.Arrays;

/**
 * Refines the rests of some {@link Rows}. Most keys of a ranked sum have only a ceiling, and are
 * kept here in eight bytes each, where a cell would take 28.
 *
 * <p>A row's rest still bounds every key that the row does not list, so whoever ignores these loses
 * only precision. They say that such a key is no higher than the row's <i>base</i>, plus its
 * <i>excess</i> if it has one here. Their keys have the numbers of the rows' table.
 */
public final class Ceilings {
  /** No base and no excess may be greater, so that each fits a float. */
  public static final double LARGEST = 0x1p100;

  /** The place of no row. */
  private static final int NOWHERE = 0;

  /* A row has a head, with how many keys it has and its base, and then its keys with their excesses. */
  private int[] keys = {0};
  private float[] excesses = {0};

  /** By row, the place of its head. */
  private int[] heads = {};

  private int next = NOWHERE + 1;

  /** How many places the rows take that have not been replaced. */
  private int taken;

  /** Returns whether they refine a row's rest. */
  public boolean has(int row) {
    return headOf(row) != NOWHERE;
  }

  /** Returns how many keys of a row have an excess. */
  public int size(int row) {
    return keys[headOf(row)];
  }

  /** Returns no less than all the rows' sizes add up to. */
  public int sizeOfAll() {
    return taken;
  }

  public double base(int row) {
    return excesses[headOf(row)];
  }

  public int start(int row) {
    return headOf(row) + 1;
  }

  public int end(int row) {
    return start(row) + size(row);
  }

  public int key(int place) {
    return keys[place];
  }

  /** Returns an excess, which is positive. */
  public double excess(int place) {
    return excesses[place];
  }

  /** {@linkplain Rows#preload() Preloads} a row. */
  public int preload(int row) {
    int read = 0;
    for (int place = start(row), end = end(row); place < end; place += 16) {
      read += keys[place] + (int) excesses[place];
    }
    return read;
  }

  /** Returns whether all of a row's keys have so many values, and edges only if they may. */
  public boolean areKeysOfSize(KeyTable table, int row, int values, boolean mayHaveEdges) {
    return table.areOfSize(keys, start(row), end(row), 1, values, mayHaveEdges);
  }

  /** Makes room for so many more keys and rows together. */
  public void reserve(int more) {
    if (next + more > keys.length) {
      int room = Math.max(next + more, next + next / 2);
      keys = Arrays.copyOf(keys, room);
      excesses = Arrays.copyOf(excesses, room);
    }
  }

  /** Begins a row of at most so many keys, and returns the place of the first. */
  public int open(int most) {
    reserve(1 + most);
    return next + 1;
  }

  /** Writes a key of the open row. Its excess may have been rounded once, and is not negative. */
  public void set(int place, int key, double excess) {
    keys[place] = key;
    excesses[place] = Float.intBitsToFloat(Float.floatToRawIntBits((float) excess) + 1);
  }

  /** Makes a row of the keys before a place, and returns their greatest excess. */
  public double close(int row, int end, double base) {
    int greatest = 0;
    for (int place = next + 1; place < end; place++) {
      // Positive floats are in the order of their bits, which are quicker to compare.
      greatest = Math.max(greatest, Float.floatToRawIntBits(excesses[place]));
    }
    keys[next] = end - next - 1;
    excesses[next] = (float) base < base ? Math.nextUp((float) base) : (float) base;
    enter(row);
    return Float.intBitsToFloat(greatest);
  }

  /** Makes a row what it is in some others, whose keys have the numbers of another table. */
  public void copy(Ceilings from, int row, KeyTable fromTable, KeyTable table) {
    if (!from.has(row)) {
      remove(row);
      return;
    }
    int length = 1 + from.size(row);
    reserve(length);
    System.arraycopy(from.keys, from.heads[row], keys, next, length);
    System.arraycopy(from.excesses, from.heads[row], excesses, next, length);
    for (int place = next + 1; fromTable != table && place < next + length; place++) {
      keys[place] = table.numberOf(fromTable, keys[place]);
    }
    enter(row);
  }

  public void renumber(Renumbering renumbering) {
    for (int row = 0; row < heads.length; row++) {
      if (has(row)) {
        renumbering.apply(keys, start(row), end(row), 1);
      }
    }
  }

  /** Frees the places of replaced rows if they are the greater part. */
  public void compact() {
    if (next - 1 > 2 * taken) {
      int[] keptKeys = new int[1 + taken];
      float[] keptExcesses = new float[1 + taken];
      next = NOWHERE + 1;
      for (int row = 0; row < heads.length; row++) {
        int length = has(row) ? 1 + size(row) : 0;
        System.arraycopy(keys, heads[row], keptKeys, next, length);
        System.arraycopy(excesses, heads[row], keptExcesses, next, length);
        heads[row] = length == 0 ? NOWHERE : next;
        next += length;
      }
      keys = keptKeys;
      excesses = keptExcesses;
    }
  }

  public void clear() {
    Arrays.fill(heads, NOWHERE);
    next = NOWHERE + 1;
    taken = 0;
  }

  private int headOf(int row) {
    return row < heads.length ? heads[row] : NOWHERE;
  }

  /** Makes what has been written from the next place on a row. */
  private void enter(int row) {
    remove(row);
    if (row >= heads.length) {
      heads = Arrays.copyOf(heads, 2 * row + 1);
    }
    heads[row] = next;
    taken += 1 + size(row);
    next = end(row);
  }

  private void remove(int row) {
    if (has(row)) {
      taken -= 1 + size(row);
      heads[row] = NOWHERE;
    }
  }
}
