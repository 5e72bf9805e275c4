package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.BitWriter;
import io.leeway.protocol.wire.WireWriter;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Writes one message's rows as {@link Steps}. Whole numbers are exact, and at the finest precision
 * so is a value that is alone in its row. Any other is rounded outwards.
 */
public final class StepWriter extends Steps {
  private final BitWriter out = new BitWriter(FIRST_LENGTHS);
  private final RowIndex index = new RowIndex();

  /** For each kept cell of the row at hand: the base's cell, and then its own. */
  private int[] pairs = {};

  /** Starts a new message in the same memory. */
  public void clear() {
    reset();
    out.clear();
  }

  /**
   * Returns where the message's other numbers go, in the {@linkplain #FREE_CONTEXTS free contexts}.
   */
  public BitWriter bits() {
    return out;
  }

  /**
   * Writes a row. Its cells are read in the order of the base's, and those with new keys last.
   *
   * @param bits of the grid for its listed cells
   * @param restBits the most bits of the grid for its rest
   * @param nameOf gives the number by which the reader knows a key that the base lacks
   * @param becomesBase whether to replace the base with the row, just as it will be read
   */
  public void write(
      Rows rows,
      int row,
      int bits,
      int restBits,
      Rows base,
      int baseRow,
      IntUnaryOperator nameOf,
      boolean becomesBase) {
    Rows copy = becomesBase ? base : null;
    FloatGrid grid = FloatGrid.of(bits);
    boolean mayBeExact = rows.size(row) == 1 && bits >= RowCodec.FINEST_BITS;
    out.signed(GRID, bits - lastBits);
    lastBits = bits;
    int kept = pair(rows, row, base, baseRow);
    boolean keepsAll = out.flag(kept > 0 && kept == base.size(baseRow));
    if (!keepsAll) {
      out.unsigned(KEPT_CELLS, kept);
    }
    for (int pair = 0, next = base.start(baseRow); pair < kept; next = pairs[2 * pair++] + 1) {
      if (!keepsAll) {
        out.unsigned(GAP, pairs[2 * pair] - next);
      }
      startFrom(base, pairs[2 * pair]);
      writeListed(rows, pairs[2 * pair + 1], grid, KEPT, mayBeExact, copy);
    }
    out.unsigned(NEW_CELLS, rows.size(row) - kept);
    for (int cell = rows.start(row); kept < rows.size(row) && cell < rows.end(row); cell++) {
      if (!index.isMatched(cell)) {
        int name = nameOf.applyAsInt(rows.key(cell));
        out.signed(NAME, name - lastName - 1L);
        lastName = name;
        writeListed(rows, cell, grid, NEW, mayBeExact, copy);
      }
    }
    writeRest(rows, rows.rest(row), restBits, base, base.rest(baseRow));
    if (copy != null) {
      copy.close(baseRow, lo, hi, rows.rest(row) == Rows.ABSENT ? 0 : possibly);
    }
  }

  /** Ends the message with its checksum, and writes it. It takes at least so many bytes. */
  public void finish(int leastBytes, WireWriter into) {
    out.fixed(checksum(), Integer.SIZE);
    out.padTo(leastBytes);
    out.writeTo(into);
  }

  /** Finds the cells whose keys the base has, and returns how many there are. */
  private int pair(Rows rows, int row, Rows base, int baseRow) {
    if (pairs.length < 2 * rows.size(row)) {
      pairs = new int[4 * rows.size(row)];
    }
    index.index(rows, row);
    int kept = 0;
    for (int from = base.start(baseRow), end = base.end(baseRow); from < end; from++) {
      int key = rows.keys().find(base.keys(), base.key(from));
      int cell = index.find(key);
      if (cell >= 0 && !index.isMatched(cell)) {
        pairs[2 * kept] = from;
        pairs[2 * kept++ + 1] = index.match(key);
      }
    }
    return kept;
  }

  private void writeListed(
      Rows rows, int cell, FloatGrid grid, int role, boolean mayBeExact, @Nullable Rows copy) {
    writeCell(rows, cell, grid, role, mayBeExact);
    noteCell(rows.keys().hashOf(rows.key(cell)));
    if (copy != null) {
      copy.add(copy.keys().numberOf(rows.keys(), rows.key(cell)), lo, hi, surely, possibly);
    }
  }

  private void writeRest(Rows rows, int rest, int mostBits, Rows base, int restOfBase) {
    if (out.flag(rest != Rows.ABSENT)) {
      int used = Math.max(FloatGrid.bitsOf(rows.lo(rest)), FloatGrid.bitsOf(rows.hi(rest)));
      int bits = Math.min(mostBits, used);
      out.fixed(bits, GRID_BITS);
      if (out.flag(restOfBase != Rows.ABSENT)) {
        startFrom(base, restOfBase);
      }
      writeCell(rows, rest, FloatGrid.of(bits), REST, false);
      noteCell(0);
    }
  }

  /** Leaves the cell, as it will be read, in place of what it started from. */
  private void writeCell(Rows rows, int cell, FloatGrid grid, int role, boolean mayBeExact) {
    double trueLo = rows.lo(cell);
    double trueHi = rows.hi(cell);
    boolean isWhole = RowCodec.isWhole(trueLo, trueHi);
    boolean isKept = isWhole || (mayBeExact && trueLo == trueHi);
    long bottom = grid.floor(trueLo);
    long top = grid.ceiling(trueHi);
    double newLo = isKept ? trueLo : grid.valueAt(bottom);
    double newHi = isKept ? trueHi : grid.valueAt(top);
    int form =
        newLo == lo && newHi == hi
            ? SAME
            : isWhole ? WHOLE : isKept ? EXACT : top - bottom == 1 ? NARROW : WIDE;
    boolean hasNewHolders = rows.surely(cell) != surely || rows.possibly(cell) != possibly;
    writeHead(hasNewHolders ? form | NEW_HOLDERS : form);
    if (form == NARROW || form == WIDE) {
      long from = grid.floor(lo);
      out.signed(contextOf(role, grid.bits()), bottom - from);
      if (form == WIDE) {
        out.signed(contextOf(role, grid.bits()) + 1, (top - bottom) - (grid.ceiling(hi) - from));
      }
    } else if (form == WHOLE) {
      out.signed(WHOLE_STEP + role, (long) trueLo - wholeStart());
    } else if (form == EXACT) {
      out.fixed(Double.doubleToLongBits(trueLo), Long.SIZE);
    }
    lo = newLo;
    hi = newHi;
    if (hasNewHolders) {
      int doubtful = possibly - surely;
      out.signed(SURELY, rows.surely(cell) - surely);
      surely = rows.surely(cell);
      possibly = rows.possibly(cell);
      out.signed(POSSIBLY, possibly - surely - doubtful);
    }
  }

  private void writeHead(int head) {
    if (!out.flag(head == lastHead) && !out.flag(head == otherHead)) {
      out.fixed(head, HEAD_BITS);
    }
    noteHead(head);
  }
}
