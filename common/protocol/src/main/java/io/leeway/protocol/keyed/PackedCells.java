package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Packs a value that has some width into three bytes. Nearly every rate has, since the times of its
 * samples are uncertain. The values of one row share a <i>window</i> of 2^17 points of a {@link
 * FloatGrid}, which ends at the power of two above the greatest of them.
 *
 * <pre>
 * cell = its lower end's place in the window (17 bits) | its width in points (7 bits), lowest byte first
 *      = a zero byte, if it does not fit and follows in the usual form
 * </pre>
 *
 * @param first the number of the window's first point
 */
record PackedCells(FloatGrid grid, long first) {
  /** The grid may be one bit coarser than usual, if that adds under a 32nd to every width. */
  private static final int FEWEST_BITS = RowCodec.COARSEST_BITS - 1;

  private static final int SPARE_BITS = 5;
  private static final int WIDTH_BITS = 7;
  private static final int WIDEST = (1 << WIDTH_BITS) - 1;
  private static final int POINTS = 1 << 17;

  /** A window ends between the powers of two that have these exponents, so its values are plain. */
  private static final int HIGHEST_EXPONENT = 500;

  /** Returns the window for a row, whether or not many of its cells fit. */
  static PackedCells forRow(Rows rows, int row) {
    int exponent = -HIGHEST_EXPONENT;
    for (int cell = rows.start(row); cell < rows.end(row); cell++) {
      exponent = Math.max(exponent, Math.getExponent(rows.lo(cell)) + 1);
    }
    int bits = RowCodec.bitsFor(rows, row, FEWEST_BITS, RowCodec.COARSEST_BITS, SPARE_BITS);
    return of(Math.max(FEWEST_BITS, bits), Math.min(HIGHEST_EXPONENT, exponent));
  }

  static PackedCells readWindow(int bits, WireReader in) {
    long exponent = in.signed();
    WireReader.require(
        bits >= FEWEST_BITS
            && bits <= RowCodec.COARSEST_BITS
            && -HIGHEST_EXPONENT <= exponent
            && exponent <= HIGHEST_EXPONENT,
        "an impossible window");
    return of(bits, (int) exponent);
  }

  private static PackedCells of(int bits, int exponent) {
    return new PackedCells(
        FloatGrid.of(bits), ((long) (Double.MAX_EXPONENT + exponent) << bits) - POINTS);
  }

  void writeWindow(WireWriter out) {
    out.signed(((first + POINTS) >> grid.bits()) - Double.MAX_EXPONENT);
  }

  /**
   * Returns whether most of a row's cells fit, and would otherwise need a byte for their widths.
   */
  boolean shortens(Rows rows, int row) {
    int wide = 0;
    for (int cell = rows.start(row); cell < rows.end(row) && 2 * wide <= rows.size(row); cell++) {
      wide += (pack(rows, cell) & WIDEST) > 1 ? 1 : 0;
    }
    return 2 * wide > rows.size(row);
  }

  /** Writes a cell, or else its zero byte, and returns whether it has fitted. */
  boolean write(Rows rows, int cell, WireWriter out) {
    int packed = pack(rows, cell);
    out.octet(packed);
    if (packed != 0) {
      out.octet(packed >> Byte.SIZE).octet(packed >> Short.SIZE);
    }
    return packed != 0;
  }

  /** Reads cells from one until another, and returns the first that follows in the usual form. */
  int read(WireReader in, Rows into, int start, int end) {
    int shift = FloatGrid.BITS_OF_A_DOUBLE - grid.bits();
    for (int cell = start; cell < end; cell++) {
      int packed = in.threeOctetsOrZero();
      if (packed == 0) {
        return cell;
      }
      long point = first + (packed >> WIDTH_BITS);
      double lo = Double.longBitsToDouble(point << shift);
      into.setValid(cell, lo, Double.longBitsToDouble((point + (packed & WIDEST)) << shift), 1, 1);
    }
    return end;
  }

  /** Returns whether every point that a cell can reach is a normal float. */
  boolean hasFloats() {
    return grain() >= Float.MIN_NORMAL && ceiling() <= Float.MAX_VALUE;
  }

  /** Returns a power of two of which every point of the window is a multiple. */
  double grain() {
    return grid.magnitudeAt(first + 1) - grid.magnitudeAt(first);
  }

  /** Returns the greatest end that a cell can have. */
  double ceiling() {
    return grid.magnitudeAt(first + POINTS + WIDEST);
  }

  /** Does as {@link #read} for cells of {@link PlainRows}. The window must {@link #hasFloats}. */
  int readFloats(WireReader in, int[] cells, int start, int end) {
    int base = Float.floatToRawIntBits((float) grid.magnitudeAt(first));
    int shift = PlainRows.BITS_OF_A_FLOAT - grid.bits();
    for (int at = start; at < end; at += PlainRows.INTS_PER_CELL) {
      int packed = in.threeOctetsOrZero();
      if (packed == 0) {
        return at;
      }
      int lo = base + (packed >> WIDTH_BITS << shift);
      cells[at + 1] = lo;
      cells[at + 2] = lo + ((packed & WIDEST) << shift);
    }
    return end;
  }

  /** Returns zero if the cell does not fit. A value that is a point of the grid does not. */
  private int pack(Rows rows, int cell) {
    long point = grid.floor(rows.lo(cell));
    long width = grid.ceiling(rows.hi(cell)) - point;
    boolean fits =
        point >= first
            && point < first + POINTS
            && width > 0
            && width <= WIDEST
            && rows.surely(cell) == 1
            && rows.possibly(cell) == 1
            && !RowCodec.isWhole(rows.lo(cell), rows.hi(cell));
    return fits ? (int) ((point - first) << WIDTH_BITS | width) : 0;
  }
}
