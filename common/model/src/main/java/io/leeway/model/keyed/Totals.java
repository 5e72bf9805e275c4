package io.leeway.model.keyed;

import io.leeway.protocol.keyed.Ceilings;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.util.Arrays;

/**
 * Each key's value so far, while servers are combined. The keys have the slots from 1 to {@link
 * #size}, in the order in which they came.
 */
final class Totals {
  /** The slot that stands for every key which has none of its own. */
  static final int REST = 0;

  /** No sum of so large rests overflows. */
  private static final double LARGEST_PUT_OFF = 0x1p900;

  /** The rests that are put off together differ by no more than this factor. */
  private static final double MOST_DISPARITY = 0x1p16;

  private KeyTable keys = new KeyTable();
  private Combination combination = Combination.SUM;

  /** An entry counts only if its slot is in use and has that key, so none need be cleared. */
  private int[] slotByKey = {};

  private int[] keyBySlot = {-1};
  private double[] lo = {0};
  private double[] hi = {0};
  private int[] surely = {0};
  private int[] possibly = {0};

  /** By slot, the last of the {@link #rowsAdded} that listed its key. */
  private int[] lastListedBy = {0};

  /*
   * A rest of a sum that reaches up from zero is put off. In the end each key gets all such rests,
   * less those of the rows that listed it. So a row costs its own cells, and not all the keys so far.
   */
  private double putOffHi;
  private long putOffHolders;

  /* By slot, those of the rests that are put off whose rows listed its key. */
  private double[] listedHi = {0};
  private long[] listedHolders = {0};

  /** If this is above zero, a key that has no slot yet needs none while it stays below it. */
  private double floor;

  private final Excesses excesses = new Excesses();
  private int rowsAdded;
  private int size;

  void clear(KeyTable table, Combination how) {
    // Storing a reference costs the collector more than comparing it.
    if (keys != table || combination != how) {
      keys = table;
      combination = how;
    }
    size = 0;
    rowsAdded = 0;
    putOffHi = 0;
    putOffHolders = 0;
    floor = 0;
    excesses.clear();
    lo[REST] = 0;
    hi[REST] = 0;
    possibly[REST] = 0;
  }

  /** Lets the rest stand for keys that have only ceilings, and whose totals are below a value. */
  void setFloor(double value) {
    floor = value;
  }

  KeyTable keys() {
    return keys;
  }

  Combination combination() {
    return combination;
  }

  int size() {
    return size;
  }

  int key(int slot) {
    return keyBySlot[slot];
  }

  Key keyOf(int slot) {
    return keys.key(keyBySlot[slot]);
  }

  double lo(int slot) {
    return lo[slot];
  }

  double hi(int slot) {
    return hi[slot];
  }

  int surely(int slot) {
    return surely[slot];
  }

  int possibly(int slot) {
    return possibly[slot];
  }

  /** Returns about how many bytes all its keys and values would take on the wire. */
  long weight() {
    long weight = 0;
    for (int slot = 1; slot <= size; slot++) {
      weight += KeyedSummary.weightOf(keys, keyBySlot[slot]);
    }
    return weight;
  }

  /** Returns a key's slot, or {@link #REST} if it has none. */
  int find(int key) {
    int slot = key >= 0 && key < slotByKey.length ? slotByKey[key] : REST;
    return slot <= size && keyBySlot[slot] == key ? slot : REST;
  }

  /** Returns a key's slot, and gives it one if it has none. */
  int slotOf(int key) {
    int slot = find(key);
    return slot == REST ? open(key) : slot;
  }

  void add(int key, double partLo, double partHi, int partSurely, int partPossibly) {
    fold(slotOf(key), partLo, partHi, partSurely, partPossibly);
  }

  /**
   * Adds a row with its rest. Nothing may be read until it has been {@linkplain #settle settled}.
   */
  void addRow(Rows rows, int row) {
    addRow(rows, row, KeyedValue.MAX_HOLDERS);
  }

  /** Adds a row of which no key has more than so many holders. */
  void addRow(Rows rows, int row, int servers) {
    int rest = rows.rest(row);
    if (rest != Rows.ABSENT && rows.lo(rest) == 0 && mayPutOff(rows.hi(rest))) {
      addPuttingOff(rows, row, servers, rows.hi(rest), rows.possibly(rest));
      return;
    }
    rowsAdded++;
    for (int cell = rows.start(row), end = rows.end(row); cell < end; cell++) {
      int slot = addCell(rows, cell, servers);
      lastListedBy[slot] = rowsAdded;
    }
    if (rest != Rows.ABSENT) {
      addToUnlisted(rows.lo(rest), rows.hi(rest), rows.possibly(rest));
    }
  }

  /** Does the same for a row whose rest some ceilings may refine. */
  void addRow(Rows rows, Ceilings ceilings, int row, int servers) {
    if (!ceilings.has(row) || !mayPutOff(ceilings.base(row))) {
      addRow(rows, row, servers);
      return;
    }
    int holders = Math.min(servers, rows.possibly(rows.rest(row)));
    addPuttingOff(rows, row, servers, ceilings.base(row), holders);
    KeyTable from = rows.keys();
    excesses.expect(keys.size() + (from == keys ? 0 : ceilings.size(row)), ceilings.size(row));
    for (int place = ceilings.start(row), end = ceilings.end(row); place < end; place++) {
      int key = ceilings.key(place);
      excesses.add(from == keys ? key : keys.numberOf(from, key), ceilings.excess(place));
    }
  }

  /** Adds a row's cells, and puts off a rest that reaches up from zero. */
  private void addPuttingOff(Rows rows, int row, int servers, double restHi, int restHolders) {
    rowsAdded++;
    for (int cell = rows.start(row), end = rows.end(row); cell < end; cell++) {
      int slot = addCell(rows, cell, servers);
      if (lastListedBy[slot] != rowsAdded) {
        listedHi[slot] = Range.sumAtMost(listedHi[slot], restHi);
        listedHolders[slot] += restHolders;
      }
      lastListedBy[slot] = rowsAdded;
    }
    putOffHi = Range.sumAtLeast(putOffHi, restHi);
    putOffHolders += restHolders;
  }

  /** Returns the slot of the cell's key. */
  private int addCell(Rows rows, int cell, int servers) {
    int slot =
        slotOf(rows.keys() == keys ? rows.key(cell) : keys.numberOf(rows.keys(), rows.key(cell)));
    int most = Math.max(rows.surely(cell), Math.min(servers, rows.possibly(cell)));
    fold(slot, rows.lo(cell), rows.hi(cell), rows.surely(cell), most);
    return slot;
  }

  /** The rounding of a rest that dwarfs the others would widen the keys that it does not bound. */
  private boolean mayPutOff(double restHi) {
    if (combination != Combination.SUM || !(restHi <= LARGEST_PUT_OFF)) {
      return false;
    }
    if (restHi > 0
        && putOffHi > 0
        && (restHi > MOST_DISPARITY * putOffHi || putOffHi > MOST_DISPARITY * restHi)) {
      settle();
    }
    return true;
  }

  /** Adds to each key the rests that have been put off, but for those whose rows listed it. */
  void settle() {
    for (int slot = REST; putOffHolders > 0 && slot <= size; slot++) {
      long holders = Math.min(KeyedValue.MAX_HOLDERS, putOffHolders - listedHolders[slot]);
      fold(slot, 0, Range.sumAtLeast(putOffHi, -listedHi[slot]), 0, (int) holders);
      listedHi[slot] = 0;
      listedHolders[slot] = 0;
    }
    putOffHi = 0;
    putOffHolders = 0;
    if (excesses.size() > 0) {
      settleExcesses();
    }
  }

  /** Each of these keys has been given the rests of the rows that gave it an excess. */
  private void settleExcesses() {
    for (int slot = 1; slot <= size; slot++) {
      hi[slot] = Range.sumAtLeast(hi[slot], excesses.take(keyBySlot[slot]));
    }
    double mostInRest = 0;
    for (int index = 0; index < excesses.size(); index++) {
      int key = excesses.key(index);
      double excess = excesses.take(key);
      if (excess > 0 && hi[REST] + excess >= floor) {
        int slot = open(key);
        hi[slot] = Range.sumAtLeast(hi[slot], excess);
      } else if (excess > mostInRest) {
        mostInRest = excess;
      }
    }
    hi[REST] = Range.sumAtLeast(hi[REST], mostInRest);
    excesses.clear();
  }

  /** Adds the rest of the row that was added last to each key that the row did not list. */
  private void addToUnlisted(double restLo, double restHi, int holders) {
    if (combination.keepsServersApart()) {
      cover(restLo, restHi, holders);
      return;
    }
    for (int slot = REST; slot <= size; slot++) {
      if (lastListedBy[slot] != rowsAdded) {
        fold(slot, restLo, restHi, 0, holders);
      }
    }
  }

  /** Makes the rest hold for one more key, which has no slot. */
  void cover(double otherLo, double otherHi, int holders) {
    if (holders > 0) {
      lo[REST] = possibly[REST] == 0 ? otherLo : Math.min(lo[REST], otherLo);
      hi[REST] = possibly[REST] == 0 ? otherHi : Math.max(hi[REST], otherHi);
      possibly[REST] = Math.max(possibly[REST], holders);
    }
  }

  void writeAll(Rows into, int row) {
    for (int slot = 1; slot <= size; slot++) {
      write(slot, into);
    }
    into.close(row, lo[REST], hi[REST], possibly[REST]);
  }

  void write(int slot, Rows into) {
    int key = into.keys().numberOf(keys, keyBySlot[slot]);
    into.add(key, lo[slot], hi[slot], surely[slot], possibly[slot]);
  }

  /** Where either side may lack the key, the result may be the other side's value alone. */
  private void fold(int slot, double partLo, double partHi, int partSurely, int partPossibly) {
    if (partPossibly == 0) {
      return;
    }
    double newLo = partLo;
    double newHi = partHi;
    if (possibly[slot] > 0) {
      newLo = combination.lower(lo[slot], partLo);
      newHi = combination.upper(hi[slot], partHi);
      if (surely[slot] == 0) {
        newLo = Math.min(newLo, partLo);
        newHi = Math.max(newHi, partHi);
      }
      if (partSurely == 0) {
        newLo = Math.min(newLo, lo[slot]);
        newHi = Math.max(newHi, hi[slot]);
      }
    }
    lo[slot] = newLo;
    hi[slot] = newHi;
    surely[slot] = Math.min(KeyedValue.MAX_HOLDERS, surely[slot] + partSurely);
    possibly[slot] = Math.min(KeyedValue.MAX_HOLDERS, possibly[slot] + partPossibly);
  }

  /** A key that is new here was unlisted in every row so far, unless it is one server's own. */
  private int open(int key) {
    int slot = ++size;
    if (slot == keyBySlot.length || key >= slotByKey.length) {
      grow();
    }
    slotByKey[key] = slot;
    keyBySlot[slot] = key;
    lo[slot] = lo[REST];
    hi[slot] = hi[REST];
    surely[slot] = 0;
    possibly[slot] = combination.keepsServersApart() ? 0 : possibly[REST];
    lastListedBy[slot] = 0;
    listedHi[slot] = 0;
    listedHolders[slot] = 0;
    return slot;
  }

  private void grow() {
    if (slotByKey.length < keys.size()) {
      slotByKey = Arrays.copyOf(slotByKey, 2 * keys.size());
    }
    if (size == keyBySlot.length) {
      keyBySlot = Arrays.copyOf(keyBySlot, 2 * size);
      lo = Arrays.copyOf(lo, 2 * size);
      hi = Arrays.copyOf(hi, 2 * size);
      surely = Arrays.copyOf(surely, 2 * size);
      possibly = Arrays.copyOf(possibly, 2 * size);
      listedHi = Arrays.copyOf(listedHi, 2 * size);
      listedHolders = Arrays.copyOf(listedHolders, 2 * size);
      lastListedBy = Arrays.copyOf(lastListedBy, 2 * size);
    }
  }
}
