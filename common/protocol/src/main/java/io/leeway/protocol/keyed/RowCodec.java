package io.leeway.protocol.keyed;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes a row's cells by themselves, in about three bytes each, as an agent's report has them.
 * Whole numbers are exact, and at the finest precision so is a value that is alone in its row. Any
 * other is rounded outwards to a {@link FloatGrid}, and written as a step from the value before it.
 *
 * <pre>
 * count | runs of keys | the grid's bits, plus 64 if a window of {@link PackedCells} follows | for each cell: head | what its form needs | holders if they differ
 * run = 2 x its first number, plus 1 if it is longer than one | its length if so
 * head = 8 x (the whole number, or the step) + 4 x (the holders differ from the last cell's) + form
 * holders = 2 x those that surely have the key, plus 1 if a count of the doubtful follows
 * </pre>
 */
public final class RowCodec {
  /** One part in 16,384. No value is rounded by more at one hop, unless it is already wider. */
  public static final int COARSEST_BITS = 14;

  /** An agent sends no more than this many bits, unless a value is alone in its row. */
  public static final int FINEST_BITS = 28;

  /**
   * A step on this grid is the finest that fits in a head. Relays and coordinators may need it for
   * large sums.
   */
  public static final int MOST_BITS = 47;

  /** The grid is this many bits finer than the narrowest value, so that it adds little to it. */
  public static final int SPARE_BITS = 7;

  private static final double LARGEST_WHOLE = 0x1p53;

  /** No sum of {@link KeyedValue#MAX_HOLDERS} values of this size overflows. */
  static final double LARGEST_PLAIN = 0x1p900;

  /* These are the forms of a value: a whole number, one step of the grid, several, or a double. */
  static final int WHOLE = 0;
  static final int ONE_STEP = 1;
  static final int STEPS = 2;
  static final int EXACT = 3;

  static final int IS_PACKED = 64;
  static final int FORM_MASK = 3;
  static final int NEW_HOLDERS = 4;
  static final int HEAD_BITS = 3;

  private RowCodec() {}

  /**
   * Writes a row's listed cells on a grid that is fine beside their widths, within these limits,
   * unless a coarser one holds them exactly.
   *
   * @param toWire gives the number by which the reader knows a key. It is called once for each cell
   */
  public static void write(
      Rows rows, int row, int leastBits, int mostBits, IntUnaryOperator toWire, WireWriter out) {
    int start = rows.start(row);
    int end = rows.end(row);
    out.unsigned(end - start);
    if (start < end) {
      writeKeys(rows, start, end, toWire, out);
      PackedCells packed = mostBits == COARSEST_BITS ? PackedCells.forRow(rows, row) : null;
      if (packed != null && packed.shortens(rows, row)) {
        packed.writeWindow(out.octet(IS_PACKED | packed.grid().bits()));
        writeValues(rows, start, end, packed.grid().bits(), packed, out);
      } else {
        int bits = bitsFor(rows, row, leastBits, mostBits, SPARE_BITS);
        writeValues(rows, start, end, bits, null, out.octet(bits));
      }
    }
  }

  /**
   * Writes only the value of a row that has one cell, whose key and grid its reader is told apart.
   */
  static void writeLone(Rows rows, int row, int bits, WireWriter out) {
    writeValues(rows, rows.start(row), rows.end(row), bits, null, out);
  }

  /** Adds the cell that {@link #writeLone} wrote, and returns whether it is plain. */
  static boolean readLone(WireReader in, int name, int bits, Rows into) {
    int cell = into.addUnset(1);
    into.setKey(cell, name);
    return readValues(in, bits, into, cell, cell + 1);
  }

  /**
   * Adds cells that have the writer's names for keys, which the caller must replace. It returns
   * whether the values are all <i>plain</i>: each is certainly of one server, and far from
   * overflowing.
   *
   * @param names how many names there are
   */
  static boolean readNamed(WireReader in, int names, Rows into) {
    int start = into.addUnset(in.length());
    int end = into.nextCell();
    for (int cell = start; cell < end; ) {
      int head = in.index();
      int length = head % 2 == 0 ? 1 : in.index();
      require(length <= end - cell && length <= names - head / 2, "an unknown name");
      for (int name = head / 2; name < head / 2 + length; name++) {
        into.setKey(cell++, name);
      }
    }
    return start == end || readValues(in, in.octet(), into, start, end);
  }

  private static void writeKeys(
      Rows rows, int start, int end, IntUnaryOperator toWire, WireWriter out) {
    int first = toWire.applyAsInt(rows.key(start));
    int length = 1;
    for (int cell = start + 1; cell < end; cell++, length++) {
      int number = toWire.applyAsInt(rows.key(cell));
      if (number != first + length) {
        Dictionary.writeRun(first, length, out);
        first = number;
        length = 0;
      }
    }
    Dictionary.writeRun(first, length, out);
  }

  /**
   * Returns the bits of a grid that is so many bits finer than a row's narrowest value, within some
   * limits, unless a coarser one holds the values exactly.
   */
  public static int bitsFor(Rows rows, int row, int leastBits, int mostBits, int spareBits) {
    int start = rows.start(row);
    int end = rows.end(row);
    int needed = leastBits;
    int used = 0;
    for (int cell = start; cell < end && Math.min(needed, used) < mostBits; cell++) {
      double lo = rows.lo(cell);
      double hi = rows.hi(cell);
      if (!isWhole(lo, hi)) {
        needed = Math.max(needed, Math.getExponent(hi) - Math.getExponent(hi - lo) + spareBits);
        used = Math.max(used, Math.max(FloatGrid.bitsOf(lo), FloatGrid.bitsOf(hi)));
      }
    }
    return Math.min(mostBits, Math.min(needed, used));
  }

  public static boolean isWhole(double lo, double hi) {
    return lo == hi && lo == Math.rint(lo) && Math.abs(lo) <= LARGEST_WHOLE;
  }

  private static void writeValues(
      Rows rows, int start, int end, int bits, @Nullable PackedCells packed, WireWriter out) {
    FloatGrid grid = FloatGrid.of(bits);
    boolean mayBeExact = end - start == 1 && bits >= FINEST_BITS;
    long point = grid.floor(1);
    int surely = 1;
    int possibly = 1;
    for (int cell = start; cell < end; cell++) {
      if (packed != null && packed.write(rows, cell, out)) {
        continue;
      }
      double lo = rows.lo(cell);
      double hi = rows.hi(cell);
      int flag = rows.surely(cell) == surely && rows.possibly(cell) == possibly ? 0 : NEW_HOLDERS;
      if (isWhole(lo, hi)) {
        out.signed((long) lo << HEAD_BITS | flag | WHOLE);
      } else if (mayBeExact && lo == hi) {
        out.signed(flag | EXACT).float64(lo);
      } else {
        long move = grid.floor(lo) - point;
        point += move;
        long steps = grid.ceiling(hi) - point;
        out.signed(move << HEAD_BITS | flag | (steps == 1 ? ONE_STEP : STEPS));
        if (steps != 1) {
          out.unsigned(steps);
        }
      }
      if (flag != 0) {
        surely = rows.surely(cell);
        possibly = rows.possibly(cell);
        out.unsigned(2L * surely + (possibly == surely ? 0 : 1));
        if (possibly != surely) {
          out.unsigned(possibly - surely);
        }
      }
    }
  }

  private static boolean readValues(WireReader in, int precision, Rows into, int start, int end) {
    int bits = precision & ~IS_PACKED;
    PackedCells packed = bits == precision ? null : PackedCells.readWindow(bits, in);
    require(bits <= MOST_BITS, "an unknown precision");
    FloatGrid grid = FloatGrid.of(bits);
    long largest = grid.floor(LARGEST_PLAIN);
    long point = grid.floor(1);
    int surely = 1;
    int possibly = 1;
    boolean arePlain = true;
    for (int cell = start; cell < end; cell++) {
      cell = packed == null ? cell : packed.read(in, into, cell, end);
      if (cell == end) {
        break;
      }
      long head = in.signed();
      int form = (int) head & FORM_MASK;
      double lo;
      double hi;
      boolean isUsual;
      if (form == WHOLE || form == EXACT) {
        isUsual = form == WHOLE;
        lo = isUsual ? (double) (head >> HEAD_BITS) : in.float64();
        hi = lo;
      } else {
        point += head >> HEAD_BITS;
        long top = point + (form == ONE_STEP ? 1 : in.unsigned());
        isUsual = (point | top) >= 0 && top < largest;
        lo = isUsual ? grid.magnitudeAt(point) : grid.valueAt(point);
        hi = isUsual ? grid.magnitudeAt(top) : grid.valueAt(top);
      }
      if ((head & NEW_HOLDERS) != 0) {
        int holders = in.index();
        surely = holders / 2;
        possibly = holders % 2 == 0 ? surely : surely + in.index();
        isUsual = false;
      }
      if (isUsual) {
        into.setValid(cell, lo, hi, surely, possibly);
      } else {
        into.set(cell, lo, hi, surely, possibly);
        arePlain &= surely == 1 && possibly == 1 && lo > -LARGEST_PLAIN && hi < LARGEST_PLAIN;
      }
    }
    return arePlain;
  }
}
