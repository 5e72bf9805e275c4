package io.leeway.protocol.keyed;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.protocol.wire.BitReader;
import io.leeway.protocol.wire.WireReader;
import java.util.function.IntUnaryOperator;

/** Reads one message's {@link Steps}. No row may be used until {@link #finish} has returned. */
public final class StepReader extends Steps {
  private final WireReader message;
  private final BitReader in;

  /** Takes the message whose next field is the steps. Each cell counts as one of its elements. */
  public StepReader(WireReader message) {
    this.message = message;
    this.in = new BitReader(FIRST_LENGTHS, message);
  }

  /** Returns where the message's other numbers are. */
  public BitReader bits() {
    return in;
  }

  /**
   * Reads a row, and closes it.
   *
   * @param keyOf gives a name's number in the table of the rows, or -1 if it is unknown
   */
  public void read(Rows base, int baseRow, IntUnaryOperator keyOf, Rows into, int row) {
    lastBits = in.stepFrom(GRID, lastBits);
    FloatGrid grid = gridOf(lastBits);
    boolean keepsAll = in.flag();
    int from = base.start(baseRow);
    int end = base.end(baseRow);
    for (int left = counted(keepsAll ? end - from : in.length(KEPT_CELLS)); left > 0; left--) {
      int gap = keepsAll ? 0 : in.index(GAP);
      require(gap < end - from, "a step starts from a cell that is not there");
      from += gap;
      startFrom(base, from);
      readListed(into.keys().numberOf(base.keys(), base.key(from++)), grid, KEPT, into);
    }
    for (int left = counted(in.length(NEW_CELLS)); left > 0; left--) {
      lastName = in.stepFrom(NAME, lastName + 1);
      int key = keyOf.applyAsInt(lastName);
      require(key >= 0, "an unknown name");
      readListed(key, grid, NEW, into);
    }
    if (in.flag()) {
      FloatGrid ofRest = gridOf((int) in.fixed(GRID_BITS));
      if (in.flag()) {
        startFrom(base, base.rest(baseRow));
      }
      readCell(ofRest, REST);
      noteCell(0);
      into.close(row, lo, hi, possibly);
    } else {
      into.close(row);
    }
  }

  /** Refuses the message unless every row has been read just as its writer meant it. */
  public void finish() {
    require(
        (int) in.fixed(Integer.SIZE) == checksum(),
        "values were sent as steps from others than this end holds");
  }

  private int counted(int cells) {
    message.countElements(cells);
    return cells;
  }

  private static FloatGrid gridOf(int bits) {
    require(bits <= RowCodec.MOST_BITS, "an unknown precision");
    return FloatGrid.of(bits);
  }

  private void readListed(int key, FloatGrid grid, int role, Rows into) {
    readCell(grid, role);
    noteCell(into.keys().hashOf(key));
    into.add(key, lo, hi, surely, possibly);
  }

  private void readCell(FloatGrid grid, int role) {
    int head = in.flag() ? lastHead : in.flag() ? otherHead : (int) in.fixed(HEAD_BITS);
    noteHead(head);
    int form = head & FORM_MASK;
    if (form == NARROW || form == WIDE) {
      int context = contextOf(role, grid.bits());
      long from = grid.floor(lo);
      long bottom = from + in.signed(context);
      long width = form == NARROW ? 1 : grid.ceiling(hi) - from + in.signed(context + 1);
      lo = grid.valueAt(bottom);
      hi = grid.valueAt(bottom + width);
    } else if (form != SAME) {
      require(form <= EXACT, "an unknown form of value");
      lo =
          form == WHOLE
              ? (double) (wholeStart() + in.signed(WHOLE_STEP + role))
              : Double.longBitsToDouble(in.fixed(Long.SIZE));
      hi = lo;
    }
    if ((head & NEW_HOLDERS) != 0) {
      int doubtful = possibly - surely;
      surely = in.stepFrom(SURELY, surely);
      possibly = surely + in.stepFrom(POSSIBLY, doubtful);
    }
  }
}
