package io.leeway.protocol.keyed;

import io.leeway.protocol.number.Range;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Numbered rows of cells, in primitive arrays. This is how values are held from an agent's results
 * to a term's result.
 *
 * <p>A <i>cell</i> is the value of one key on some servers: where it is if any of them has the key,
 * how many surely have it, and how many possibly do. A row has the listed cells from {@link #start}
 * until {@link #end}, and a {@link #rest}, which bounds every key that is not listed.
 *
 * <p>A row is written by {@linkplain #add adding} its cells and then {@linkplain #close closing}
 * it. The owner may overwrite any row, so whoever else keeps one must {@link #copy} it.
 */
public final class Rows {
  /** The cell of a key that no server has. It is the rest of a row that lists every key. */
  public static final int ABSENT = 0;

  /** Compacting gives back the arrays' room if it is more than so many times the cells. */
  private static final long MOST_ROOM_PER_CELL = 4;

  /** So many doubles fill a line of the processor's cache, and twice as many ints. */
  private static final int DOUBLES_PER_LINE = 8;

  private KeyTable keys;

  /** For each cell: its lower end and its upper end. */
  private double[] ends;

  /** For each cell: its key, its sure holders and its possible holders. */
  private int[] counts;

  /** For each row: its start, its end and its rest, which is either absent or at the end. */
  private int[] spans;

  private int rows;
  private int nextCell = ABSENT + 1;
  private int firstUnclosed = nextCell;
  private int replacedCells;

  public Rows(KeyTable keys) {
    this(keys, 1, 1);
  }

  /** Starts with room for so many rows and cells, and grows as needed. */
  public Rows(KeyTable keys, int rows, int cells) {
    this.keys = keys;
    this.ends = new double[2 * (cells + 1)];
    this.counts = new int[3 * (cells + 1)];
    this.spans = new int[3 * rows];
  }

  public KeyTable keys() {
    return keys;
  }

  /** Returns how many cells its rows have, with their rests. */
  public int cells() {
    return nextCell - 1 - replacedCells;
  }

  /** Returns the cell that will be added next. It may move when its row is closed. */
  public int nextCell() {
    return nextCell;
  }

  public int start(int row) {
    return row < rows ? spans[3 * row] : ABSENT;
  }

  public int end(int row) {
    return row < rows ? spans[3 * row + 1] : ABSENT;
  }

  public int rest(int row) {
    return row < rows ? spans[3 * row + 2] : ABSENT;
  }

  /** Returns how many cells a row lists. */
  public int size(int row) {
    return end(row) - start(row);
  }

  public int key(int cell) {
    return counts[3 * cell];
  }

  public Key keyOf(int cell) {
    return keys.key(key(cell));
  }

  public double lo(int cell) {
    return ends[2 * cell];
  }

  public double hi(int cell) {
    return ends[2 * cell + 1];
  }

  public double middle(int cell) {
    return lo(cell) / 2 + hi(cell) / 2;
  }

  public Range range(int cell) {
    return new Range(lo(cell), hi(cell));
  }

  public int surely(int cell) {
    return counts[3 * cell + 1];
  }

  public int possibly(int cell) {
    return counts[3 * cell + 2];
  }

  /**
   * Brings all the rows into the processor's cache. A loop that does nothing but read has many
   * misses under way at once, where one that works on each cell waits for them in turn.
   *
   * @return a number that means nothing, which the caller must keep or the reads may be left out
   */
  public int preload() {
    int read = preload(0, nextCell);
    for (int at = 0; at < 3 * rows; at += 2 * DOUBLES_PER_LINE) {
      read += spans[at];
    }
    return read;
  }

  /** Does the same for one row. */
  public int preload(int row) {
    return preload(start(row), end(row) + (rest(row) == ABSENT ? 0 : 1));
  }

  /** Does the same for a row's first cell, with no branch that depends on what is read. */
  public int preloadFirst(int row) {
    int cell = Math.min(start(row), nextCell - 1);
    return key(cell) + (int) lo(cell);
  }

  private int preload(int from, int until) {
    long read = 0;
    for (int at = 2 * from; at < 2 * until; at += DOUBLES_PER_LINE) {
      read += Double.doubleToRawLongBits(ends[at]);
    }
    for (int at = 3 * from; at < 3 * until; at += 2 * DOUBLES_PER_LINE) {
      read += counts[at];
    }
    return (int) read;
  }

  /** Returns the sum of the {@linkplain Key#length lengths} of a row's keys. */
  public long lengthOfKeys(int row) {
    long length = 0;
    for (int cell = start(row), end = end(row); cell < end; cell++) {
      length += keys.lengthOf(key(cell));
    }
    return length;
  }

  /** Returns whether all of a row's keys have so many values, and edges only if they may. */
  public boolean areKeysOfSize(int row, int values, boolean mayHaveEdges) {
    return keys.areOfSize(counts, 3 * start(row), 3 * end(row), 3, values, mayHaveEdges);
  }

  /** Searches a row for a key's cell, and returns the rest if the key is not listed. */
  public int find(int row, int key) {
    for (int cell = start(row); cell < end(row); cell++) {
      if (key(cell) == key) {
        return cell;
      }
    }
    return rest(row);
  }

  /** Returns whether a cell is true of some servers whenever another is, whatever their keys. */
  public boolean contains(int cell, Rows other, int otherCell) {
    int holders = other.possibly(otherCell);
    return surely(cell) <= other.surely(otherCell)
        && holders <= possibly(cell)
        && (holders == 0 || (lo(cell) <= other.lo(otherCell) && other.hi(otherCell) <= hi(cell)));
  }

  /** Returns whether two rows have equal cells in the same order. */
  public boolean isSame(int row, Rows other, int otherRow) {
    boolean same =
        size(row) == other.size(otherRow) && isSameCell(rest(row), other, other.rest(otherRow));
    int shift = other.start(otherRow) - start(row);
    for (int cell = start(row); same && cell < end(row); cell++) {
      same = isSameCell(cell, other, cell + shift);
    }
    return same;
  }

  /** Adds a cell to the row that is closed next. */
  public void add(int key, double lo, double hi, int surely, int possibly) {
    makeRoom(1);
    counts[3 * nextCell] = key;
    set(nextCell, lo, hi, surely, possibly);
    nextCell++;
  }

  /** Adds cells of one server, whose finite ends are given in turn as the bits of doubles. */
  public void addFinite(int[] numbers, int firstNumber, long[] bits, int firstEnd, int count) {
    int first = addUnset(count);
    for (int i = 0; i < count; i++) {
      double lo = Double.longBitsToDouble(bits[firstEnd + 2 * i]);
      double hi = Double.longBitsToDouble(bits[firstEnd + 2 * i + 1]);
      setKey(first + i, numbers[firstNumber + i]);
      setValid(first + i, lo + 0.0, hi + 0.0, 1, 1);
    }
  }

  /** Adds so many cells, whose keys and values are about to be set, and returns the first. */
  int addUnset(int count) {
    makeRoom(count);
    nextCell += count;
    return nextCell - count;
  }

  void setKey(int cell, int key) {
    counts[3 * cell] = key;
  }

  /** Sets a value that {@link #set} would neither refuse nor change. */
  void setValid(int cell, double lo, double hi, int surely, int possibly) {
    ends[2 * cell] = lo;
    ends[2 * cell + 1] = hi;
    counts[3 * cell + 1] = surely;
    counts[3 * cell + 2] = possibly;
  }

  public void add(Rows from, int cell) {
    int added = addUnset(1);
    setKey(added, from.keys == keys ? from.key(cell) : keys.numberOf(from.keys, from.key(cell)));
    setValid(added, from.lo(cell), from.hi(cell), from.surely(cell), from.possibly(cell));
  }

  /**
   * Changes a cell in place. An infinite value is kept as all that is beyond the largest double, so
   * that no sum is NaN.
   */
  public void set(int cell, double lo, double hi, int surely, int possibly) {
    if (cell == ABSENT) {
      throw new IllegalStateException("the absent cell is shared by all rows");
    }
    KeyedValue.check(lo, hi, surely, possibly);
    setValid(cell, asLowerEnd(lo), asUpperEnd(hi), surely, possibly);
  }

  /** Multiplies the values of a row's listed cells by a factor that is positive and finite. */
  public void multiply(int row, double factor) {
    double[] all = ends;
    for (int at = 2 * start(row), end = 2 * end(row); at < end; at += 2) {
      all[at] = asLowerEnd(factor * all[at]);
      all[at + 1] = asUpperEnd(factor * all[at + 1]);
    }
  }

  /** Adding zero turns -0.0 into 0.0. */
  private static double asLowerEnd(double lo) {
    return lo > Double.MAX_VALUE ? Double.MAX_VALUE : lo + 0.0;
  }

  private static double asUpperEnd(double hi) {
    return hi < -Double.MAX_VALUE ? -Double.MAX_VALUE : hi + 0.0;
  }

  /** Gives a cell the value of another, and leaves its key. */
  public void set(int cell, Rows from, int fromCell) {
    setValid(
        cell, from.lo(fromCell), from.hi(fromCell), from.surely(fromCell), from.possibly(fromCell));
  }

  /**
   * Drops one of the cells that have been added since the last row. The last of them takes its
   * place.
   */
  public void drop(int cell) {
    move(this, --nextCell, cell, 1);
  }

  /** Makes a row of the cells that were added since the last one. No server has any other key. */
  public void close(int row) {
    place(row, nextCell - firstUnclosed);
  }

  /** Closes a row in which each other key may be in a range, on at most so many servers. */
  public void close(int row, double restLo, double restHi, int restPossibly) {
    int listed = nextCell - firstUnclosed;
    if (restPossibly != 0) {
      add(KeyTable.NONE, restLo, restHi, 0, restPossibly);
    }
    place(row, listed);
  }

  /** Adds the listed cells of another row. */
  public void addAll(Rows from, int fromRow) {
    int first = addUnset(from.size(fromRow));
    move(from, from.start(fromRow), first, nextCell - first);
    for (int cell = first; from.keys != keys && cell < nextCell; cell++) {
      counts[3 * cell] = keys.numberOf(from.keys, key(cell));
    }
  }

  /** Adds the cells of another row, and closes a row that has the same rest. */
  public void copy(Rows from, int fromRow, int row) {
    addAll(from, fromRow);
    int rest = from.rest(fromRow);
    close(row, from.lo(rest), from.hi(rest), from.possibly(rest));
  }

  /** Drops the cells that were added since the last row was closed. */
  public void discard() {
    nextCell = firstUnclosed;
  }

  /** Empties every row, and keeps the arrays. */
  public void clear() {
    Arrays.fill(spans, 0, 3 * rows, ABSENT);
    rows = 0;
    nextCell = ABSENT + 1;
    firstUnclosed = nextCell;
    replacedCells = 0;
  }

  /** Empties every row, and turns to the numbers of another table. */
  public void clear(KeyTable other) {
    clear();
    keys = other;
  }

  /** Turns to the table by whose numbers the cells were added before it was at hand. */
  public void nameKeysBy(KeyTable table) {
    keys = table;
  }

  /** Gives every key the number that it has in another table, which makes later copies quicker. */
  public void renumber(Renumbering renumbering) {
    renumbering.apply(counts, 3 * (ABSENT + 1), 3 * nextCell, 3);
    keys = renumbering.into();
  }

  /** Makes room for just so many more cells, if it has less. */
  public void reserve(int more) {
    if (2 * (nextCell + more) > ends.length) {
      resize(nextCell + more);
    }
  }

  /** Frees the cells of replaced rows if they are the greater part. That moves the other cells. */
  public void compact() {
    if (replacedCells <= cells()) {
      return;
    }
    // New arrays would outlive the young collections, so the rows move down within these.
    long[] byStart =
        IntStream.range(0, rows)
            .mapToLong(row -> (long) start(row) << Integer.SIZE | row)
            .sorted()
            .toArray();
    nextCell = ABSENT + 1;
    for (long startAndRow : byStart) {
      int row = (int) startAndRow;
      int length = lengthOf(row);
      move(this, start(row), nextCell, length);
      setSpan(row, nextCell, size(row), length);
      nextCell += length;
    }
    firstUnclosed = nextCell;
    replacedCells = 0;
    if (ends.length > 2 * MOST_ROOM_PER_CELL * nextCell) {
      resize(2 * nextCell);
    }
  }

  /** A row that fits where it was before goes there, so that steady changes take no more room. */
  private void place(int row, int listed) {
    int start = firstUnclosed;
    int length = nextCell - start;
    if (row >= rows) {
      rows = row + 1;
      if (3 * rows > spans.length) {
        spans = Arrays.copyOf(spans, 3 * (rows + rows / 2));
      }
    } else {
      int room = lengthOf(row);
      replacedCells += length <= room ? room - length : room;
      if (length <= room) {
        move(this, start, start(row), length);
        nextCell = start;
        start = start(row);
      }
    }
    setSpan(row, start, listed, length);
    firstUnclosed = nextCell;
  }

  /** Returns how many cells a row has, with its rest. */
  private int lengthOf(int row) {
    return size(row) + (rest(row) == ABSENT ? 0 : 1);
  }

  private void setSpan(int row, int start, int listed, int length) {
    spans[3 * row] = start;
    spans[3 * row + 1] = start + listed;
    spans[3 * row + 2] = length > listed ? start + listed : ABSENT;
  }

  private void move(Rows from, int fromCell, int cell, int length) {
    if (length == 1) {
      setKey(cell, from.key(fromCell));
      set(cell, from, fromCell);
    } else if (length > 1) {
      System.arraycopy(from.ends, 2 * fromCell, ends, 2 * cell, 2 * length);
      System.arraycopy(from.counts, 3 * fromCell, counts, 3 * cell, 3 * length);
    }
  }

  private void makeRoom(int more) {
    int needed = nextCell + more;
    if (2 * needed > ends.length) {
      resize(needed + needed / 2);
    }
  }

  private void resize(int room) {
    ends = Arrays.copyOf(ends, 2 * room);
    counts = Arrays.copyOf(counts, 3 * room);
  }

  private boolean isSameCell(int cell, Rows other, int otherCell) {
    return lo(cell) == other.lo(otherCell)
        && hi(cell) == other.hi(otherCell)
        && surely(cell) == other.surely(otherCell)
        && possibly(cell) == other.possibly(otherCell)
        && key(cell) == keys.find(other.keys, other.key(otherCell));
  }
}
