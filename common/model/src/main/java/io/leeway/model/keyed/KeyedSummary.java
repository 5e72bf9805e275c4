package io.leeway.model.keyed;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * An expression's values over some servers, combined key by key. It is an unchanging copy of one
 * row of {@link Rows}, with keys in place of their numbers, so anyone may keep it.
 *
 * <p>Its cells below {@link #size} list each key once, in no order. The cell {@link #rest} says
 * what any other key may be.
 */
public final class KeyedSummary {
  /** No server has any key. */
  public static final KeyedSummary EMPTY = new KeyedSummary(0);

  /** The most bytes that a row of many keys takes on the wire, roughly. The rest are unlisted. */
  public static final int MAX_WEIGHT = 200_000;

  /**
   * A row may have this many keys even if they are long, up to {@link #MAX_WEIGHT_OF_LONG_KEYS}. So
   * it can list more of an alert's groups than the catalog has room to page.
   */
  private static final int MOST_LONG_KEYS = 7_000;

  public static final int MAX_WEIGHT_OF_LONG_KEYS = 2_000_000;

  private static final int VALUE_WEIGHT = 8;

  /** So many keys are quicker to search than to index. */
  private static final int FEW_KEYS = 8;

  private final Key[] keys;

  /** For each cell: its two ends, its sure holders and its possible holders. */
  private final double[] cells;

  /** An open hash table of the cells plus one, in which zero marks a free slot. */
  private volatile int @Nullable [] index;

  private KeyedSummary(int size) {
    this(new Key[size]);
  }

  private KeyedSummary(Key[] keys) {
    this.keys = keys;
    this.cells = new double[4 * (keys.length + 1)];
  }

  /** Takes what any other key may be, or null if no server has another. */
  public KeyedSummary(List<KeyedValue> listed, @Nullable KeyedValue unlisted) {
    this(listed.size());
    for (int cell = 0; cell < keys.length; cell++) {
      KeyedValue value = listed.get(cell);
      keys[cell] = value.key();
      set(cell, value.lo(), value.hi(), value.surely(), value.possibly());
    }
    if (unlisted != null && unlisted.surely() > 0) {
      throw new IllegalArgumentException("no key that is unlisted is certain");
    } else if (unlisted != null && unlisted.possibly() > 0) {
      set(rest(), unlisted.lo(), unlisted.hi(), 0, unlisted.possibly());
    }
  }

  public static KeyedSummary of(KeyedValue only) {
    return new KeyedSummary(List.of(only), null);
  }

  public static KeyedSummary of(Rows rows, int row) {
    KeyedSummary copy = new KeyedSummary(rows.size(row));
    for (int cell = 0, from = rows.start(row); cell < copy.size(); cell++, from++) {
      copy.keys[cell] = rows.keyOf(from);
      copy.set(cell, rows.lo(from), rows.hi(from), rows.surely(from), rows.possibly(from));
    }
    int rest = rows.rest(row);
    copy.set(copy.rest(), rows.lo(rest), rows.hi(rest), 0, rows.possibly(rest));
    return copy;
  }

  /** Returns whether these values weigh no more than {@link #MAX_WEIGHT}. */
  public static boolean areLight(List<KeyedValue> values) {
    long weight = 0;
    for (KeyedValue value : values) {
      weight += weightOf(value.key());
    }
    return weight <= MAX_WEIGHT;
  }

  /** Returns whether one summary has room for a row. */
  public static boolean canList(Rows rows, int row) {
    int size = rows.size(row);
    return canList(size, size * greatestWeightIn(rows.keys()))
        || canList(size, weightOf(rows, row));
  }

  static boolean canList(int keys, long weight) {
    return weight <= (keys <= MOST_LONG_KEYS ? MAX_WEIGHT_OF_LONG_KEYS : MAX_WEIGHT);
  }

  /** Returns about how many bytes a row would take on the wire, with its keys spelt out. */
  public static long weightOf(Rows rows, int row) {
    return (long) VALUE_WEIGHT * rows.size(row) + rows.lengthOfKeys(row);
  }

  /** Returns the most that a cell with any of a table's keys adds to a row's weight. */
  public static long greatestWeightIn(KeyTable keys) {
    return VALUE_WEIGHT + keys.greatestLength();
  }

  static int weightOf(KeyTable keys, int key) {
    return VALUE_WEIGHT + keys.lengthOf(key);
  }

  static int weightOf(Key key) {
    return VALUE_WEIGHT + key.length();
  }

  public void copyTo(Rows into, int row) {
    for (int cell = 0; cell < size(); cell++) {
      into.add(into.keys().numberOf(key(cell)), lo(cell), hi(cell), surely(cell), possibly(cell));
    }
    into.close(row, lo(rest()), hi(rest()), possibly(rest()));
  }

  public int size() {
    return keys.length;
  }

  public int rest() {
    return keys.length;
  }

  /** Returns whether a server may have a key that is not listed. */
  public boolean hasRest() {
    return possibly(rest()) > 0;
  }

  public Key key(int cell) {
    return keys[cell];
  }

  public double lo(int cell) {
    return cells[4 * cell];
  }

  public double hi(int cell) {
    return cells[4 * cell + 1];
  }

  public int surely(int cell) {
    return (int) cells[4 * cell + 2];
  }

  public int possibly(int cell) {
    return (int) cells[4 * cell + 3];
  }

  public Range range(int cell) {
    return new Range(lo(cell), hi(cell));
  }

  public double middle(int cell) {
    return lo(cell) / 2 + hi(cell) / 2;
  }

  /** Returns a key's cell, which is the rest if it is not listed. The first call makes an index. */
  public int find(Key key) {
    if (size() > FEW_KEYS) {
      int[] slots = index();
      int slot = slotOf(key, slots);
      return slots[slot] == 0 ? rest() : slots[slot] - 1;
    }
    int cell = 0;
    while (cell < size() && !keys[cell].equals(key)) {
      cell++;
    }
    return cell;
  }

  /** Returns what it says of a key, listed or not. It is null if no server has the key. */
  public @Nullable KeyedValue get(Key key) {
    int cell = find(key);
    return possibly(cell) == 0 ? null : value(cell);
  }

  /** Returns a view that makes an object of each cell that is read, which a beat cannot afford. */
  public List<KeyedValue> listed() {
    return new AbstractList<>() {
      @Override
      public KeyedValue get(int cell) {
        return value(Objects.checkIndex(cell, keys.length));
      }

      @Override
      public int size() {
        return keys.length;
      }
    };
  }

  /** Returns the rest, whose own key means nothing, or null if no server has another key. */
  public @Nullable KeyedValue unlisted() {
    return hasRest() ? value(rest()) : null;
  }

  /** Returns the same summary without the keys that no server has. Its rest then covers them. */
  public KeyedSummary withPossibleKeys() {
    for (int cell = 0; cell < size(); cell++) {
      if (possibly(cell) == 0) {
        return only(other -> possibly(other) > 0);
      }
    }
    return this;
  }

  /** Returns whether both are known to list the same keys in the same cells. */
  public boolean sharesKeysWith(KeyedSummary other) {
    return keys == other.keys;
  }

  /**
   * Returns its values together with those of some other servers, which may have any keys. It is
   * what a {@link Combiner} makes of the two, but it looks no key up.
   *
   * @param others what those servers give to each key. The combination must not keep servers apart
   */
  public KeyedSummary withUnlisted(Combination how, KeyedValue others) {
    KeyedSummary both = new KeyedSummary(keys);
    for (int cell = 0; cell <= size(); cell++) {
      double lo = others.lo();
      double hi = others.hi();
      if (possibly(cell) > 0) {
        lo = how.lower(lo(cell), others.lo());
        hi = how.upper(hi(cell), others.hi());
        lo = Math.min(surely(cell) == 0 ? Math.min(lo, others.lo()) : lo, lo(cell));
        hi = Math.max(surely(cell) == 0 ? Math.max(hi, others.hi()) : hi, hi(cell));
      }
      int holders = Math.min(KeyedValue.MAX_HOLDERS, possibly(cell) + others.possibly());
      both.set(cell, lo + 0.0, hi + 0.0, surely(cell), holders);
    }
    return both;
  }

  /** Returns the same summary with only some cells listed. Its rest covers the others too. */
  public KeyedSummary only(IntPredicate kept) {
    int count = 0;
    for (int cell = 0; cell < size(); cell++) {
      count += kept.test(cell) ? 1 : 0;
    }
    if (count == size()) {
      return this;
    }
    KeyedSummary fewer = new KeyedSummary(count);
    for (int from = 0, cell = 0; from <= size(); from++) {
      if (from < size() && kept.test(from)) {
        fewer.keys[cell] = keys[from];
        fewer.set(cell++, lo(from), hi(from), surely(from), possibly(from));
      } else if (possibly(from) > 0) {
        fewer.widenRest(lo(from), hi(from), possibly(from));
      }
    }
    return fewer;
  }

  /**
   * Returns some cells with the same rest, which then <i>does not</i> cover the others.
   *
   * @param alike what this gave for a summary that shares these keys, or null
   */
  public KeyedSummary keepingOnly(IntList kept, @Nullable KeyedSummary alike) {
    KeyedSummary fewer = new KeyedSummary(alike == null ? new Key[kept.size()] : alike.keys);
    for (int cell = 0; cell <= kept.size(); cell++) {
      int from = cell < kept.size() ? kept.getInt(cell) : rest();
      if (alike == null && from < size()) {
        fewer.keys[cell] = keys[from];
      }
      fewer.set(cell, lo(from), hi(from), surely(from), possibly(from));
    }
    return fewer;
  }

  private void widenRest(double lo, double hi, int holders) {
    set(
        rest(),
        hasRest() ? Math.min(lo(rest()), lo) : lo,
        hasRest() ? Math.max(hi(rest()), hi) : hi,
        0,
        Math.max(possibly(rest()), holders));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof KeyedSummary that
        && Arrays.equals(cells, that.cells)
        && Arrays.equals(keys, that.keys);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(keys) + Arrays.hashCode(cells);
  }

  @Override
  public String toString() {
    return listed() + (hasRest() ? " and " + unlisted() : "");
  }

  private KeyedValue value(int cell) {
    Key key = cell == rest() ? Key.NONE : keys[cell];
    return new KeyedValue(key, lo(cell), hi(cell), surely(cell), possibly(cell));
  }

  private void set(int cell, double lo, double hi, int surely, int possibly) {
    cells[4 * cell] = lo;
    cells[4 * cell + 1] = hi;
    cells[4 * cell + 2] = surely;
    cells[4 * cell + 3] = possibly;
  }

  private int[] index() {
    int[] slots = index;
    if (slots == null) {
      slots = new int[4 * Integer.highestOneBit(size())];
      for (int cell = size() - 1; cell >= 0; cell--) {
        slots[slotOf(keys[cell], slots)] = cell + 1;
      }
      index = slots;
    }
    return slots;
  }

  /** Returns the slot that has a key, or else the free one that it would have. */
  private int slotOf(Key key, int[] slots) {
    int slot = key.scatter() & (slots.length - 1);
    while (slots[slot] != 0 && !keys[slots[slot] - 1].equals(key)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
