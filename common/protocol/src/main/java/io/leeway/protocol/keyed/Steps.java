package io.leeway.protocol.keyed;

import java.util.Arrays;

/**
 * The format in which a {@link StepWriter} gives a row as steps from a <i>base</i>, which is a row
 * that its {@link StepReader} holds too. A cell then takes about two bytes.
 *
 * <pre>
 * row = the grid's bits, as a step from the last row's | kept cells | new cells | the rest
 * kept cells = 1 | a cell for each of the base's
 *            = 0 | count | for each: how many of the base's it passes over | a cell
 * new cells = count | for each: its name, as a step from the last one's | a cell
 * the rest = 0, or else 1 | its own grid's bits | whether it starts from the base's | a cell
 * cell = head | what its form needs | the steps of its holders, if they differ
 * head = 1 if it is the last cell's, 01 if it is the last other one, or else 00 and four bits
 * </pre>
 *
 * <p>A kept cell starts from the base's cell of the same key, and a new one from the cell before
 * it. A message ends with a checksum of every cell as its writer expects it to be read. So if the
 * bases differ in any way that matters, the message is refused, and no wrong value is read.
 *
 * <p>This class has the state that both ends keep during one message.
 */
public abstract sealed class Steps permits StepWriter, StepReader {
  /* These are the forms of a value. */

  /** It is the value that it starts from. */
  static final int SAME = 0;

  /** It is a whole number, given as a step. */
  static final int WHOLE = 1;

  /** Its lower end is given as a step on the grid, and its upper end is the next point. */
  static final int NARROW = 2;

  /** Its lower end and its width are given as steps on the grid. */
  static final int WIDE = 3;

  /** It is one double, given in full. */
  static final int EXACT = 4;

  static final int FORM_MASK = 7;
  static final int NEW_HOLDERS = 8;
  static final int HEAD_BITS = 4;
  static final int GRID_BITS = 6;

  /** The contexts below this are for the other numbers of the message that has the rows. */
  public static final int FREE_CONTEXTS = 8;

  static final int GRID = FREE_CONTEXTS;
  static final int KEPT_CELLS = GRID + 1;
  static final int GAP = GRID + 2;
  static final int NEW_CELLS = GRID + 3;
  static final int NAME = GRID + 4;
  static final int SURELY = GRID + 5;
  static final int POSSIBLY = GRID + 6;

  /* A kept cell, a new one and a rest take steps of different sizes, so each has its own contexts. */
  static final int KEPT = 0;
  static final int NEW = 1;
  static final int REST = 2;
  private static final int ROLES = 3;

  /** Each role has a context for whole numbers, and then two for each grid. */
  static final int WHOLE_STEP = GRID + 7;

  private static final int GRID_STEP = WHOLE_STEP + ROLES;

  /** A value is expected to move by about one part in two to this power. */
  private static final int USUAL_MOVE = 5;

  static final byte[] FIRST_LENGTHS = firstLengths();

  private static final double LARGEST_WHOLE = 0x1p53;

  /* These are the value and the holders that the next cell starts from, and then that cell. */
  double lo;
  double hi;
  int surely;
  int possibly;

  int lastHead;
  int otherHead;
  int lastBits;
  int lastName;
  private long sum;

  Steps() {
    reset();
  }

  final void reset() {
    lo = 1;
    hi = 1;
    surely = 1;
    possibly = 1;
    lastHead = NARROW;
    otherHead = WIDE;
    lastBits = RowCodec.COARSEST_BITS;
    lastName = 0;
    sum = 0;
  }

  final void startFrom(Rows base, int cell) {
    lo = base.lo(cell);
    hi = base.hi(cell);
    surely = base.surely(cell);
    possibly = base.possibly(cell);
  }

  final void noteHead(int head) {
    otherHead = head == lastHead ? otherHead : lastHead;
    lastHead = head;
  }

  /** Returns the whole number from which the next cell's is a step. */
  final long wholeStart() {
    return (long) Math.max(-LARGEST_WHOLE, Math.min(LARGEST_WHOLE, lo));
  }

  /** Adds the cell that has just been written or read to the checksum. */
  final void noteCell(int hashOfKey) {
    long ends =
        Double.doubleToRawLongBits(lo)
            + 0x9E3779B97F4A7C15L * Long.reverseBytes(Double.doubleToRawLongBits(hi));
    long others = ((long) hashOfKey << Integer.SIZE | surely) + 0xC2B2AE3D27D4EB4FL * possibly;
    note(ends);
    note(others);
  }

  /** Adds a number that the reader works out from what it holds to the checksum. */
  public final void note(long number) {
    long mixed = (sum ^ number) * 0xD6E8FEB86659FD93L;
    sum = (mixed ^ mixed >>> Integer.SIZE) + 1;
  }

  final int checksum() {
    return (int) sum;
  }

  /** Returns the context of a lower end's step. That of a width's step is the next. */
  static int contextOf(int role, int bits) {
    return GRID_STEP + 2 * (ROLES * bits + role);
  }

  private static byte[] firstLengths() {
    byte[] lengths = new byte[contextOf(0, RowCodec.MOST_BITS + 1)];
    Arrays.fill(lengths, WHOLE_STEP, GRID_STEP, (byte) USUAL_MOVE);
    for (int bits = 0; bits <= RowCodec.MOST_BITS; bits++) {
      for (int role = 0; role < ROLES; role++) {
        int length = role == NEW ? bits + 1 : Math.max(USUAL_MOVE, bits - USUAL_MOVE);
        lengths[contextOf(role, bits)] = (byte) length;
        lengths[contextOf(role, bits) + 1] = USUAL_MOVE;
      }
    }
    return lengths;
  }
}
