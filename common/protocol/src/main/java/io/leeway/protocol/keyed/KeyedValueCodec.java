package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes values in about three bytes each. Whole numbers are exact, and at the finest precision so
 * is a value that is alone in its list. Any other is rounded outwards to a {@link FloatGrid}, and
 * written as a step from the value before it.
 *
 * <pre>
 * keys | the grid's bits | for each value: head | what its form needs | holders if they differ
 * head = 8 x (the whole number, or the step) + 4 x (the holders differ from the last value's) + form
 * </pre>
 */
public final class KeyedValueCodec {
  /** One part in 16,384. No value is rounded by more at one hop, unless it is already wider. */
  public static final int COARSEST_BITS = 14;

  /** An agent sends no more than this many bits, unless a value is alone in its list. */
  public static final int FINEST_BITS = 28;

  /**
   * A step on this grid is the finest that fits in a head. Relays and coordinators may need it for
   * large sums.
   */
  public static final int MOST_BITS = 47;

  /** The grid is this many bits finer than the narrowest value, so that it adds little to it. */
  private static final int SPARE_BITS = 7;

  private static final double LARGEST_WHOLE = 0x1p53;
  private static final int FORM_MASK = 3;
  private static final int NEW_HOLDERS = 4;
  private static final int HEAD_BITS = 3;

  /** The order is part of the wire format. */
  private enum Form {
    WHOLE,
    /** Between two neighbouring points of the grid. */
    ONE_CELL,
    /** The number of cells follows. */
    CELLS,
    /** A double follows. */
    EXACT
  }

  private static final Form[] FORMS = Form.values();

  private final FloatGrid grid;
  private long point;
  private int surely = 1;
  private int possibly = 1;

  private KeyedValueCodec(int bits) {
    this.grid = new FloatGrid(bits);
    this.point = grid.floor(1);
  }

  /**
   * Writes the values on a grid that is fine beside their widths, within these limits, unless a
   * coarser one holds them exactly.
   */
  public static void write(
      List<KeyedValue> values, int leastBits, int mostBits, Dictionary<Key> keys, WireWriter out) {
    List<Key> names = new ArrayList<>(values.size());
    int neededBits = leastBits;
    int usedBits = 0;
    for (KeyedValue value : values) {
      names.add(value.key());
      neededBits = Math.max(neededBits, bitsNeededFor(value));
      usedBits = Math.max(usedBits, bitsUsedBy(value));
    }
    keys.write(names, out);
    if (!values.isEmpty()) {
      KeyedValueCodec codec =
          new KeyedValueCodec(Math.min(Math.min(neededBits, usedBits), mostBits));
      out.octet(codec.grid.bits());
      for (KeyedValue value : values) {
        codec.write(value, codec.formOf(value, values.size()), out);
      }
    }
  }

  public static List<KeyedValue> read(WireReader in, List<Key> keysByNumber) {
    List<Key> keys = Dictionary.read(in, keysByNumber);
    if (keys.isEmpty()) {
      return List.of();
    }
    int bits = in.octet();
    WireReader.require(bits <= MOST_BITS, "an unknown precision");
    KeyedValueCodec codec = new KeyedValueCodec(bits);
    List<KeyedValue> values = new ArrayList<>(keys.size());
    for (Key key : keys) {
      values.add(codec.read(key, in));
    }
    return values;
  }

  private static int bitsNeededFor(KeyedValue value) {
    return isWhole(value)
        ? 0
        : Math.getExponent(value.hi()) - Math.getExponent(value.hi() - value.lo()) + SPARE_BITS;
  }

  private static int bitsUsedBy(KeyedValue value) {
    return isWhole(value)
        ? 0
        : Math.max(FloatGrid.bitsOf(value.lo()), FloatGrid.bitsOf(value.hi()));
  }

  private static boolean isWhole(KeyedValue value) {
    return value.lo() == value.hi()
        && value.lo() == Math.rint(value.lo())
        && Math.abs(value.lo()) <= LARGEST_WHOLE;
  }

  private Form formOf(KeyedValue value, int inList) {
    if (isWhole(value)) {
      return Form.WHOLE;
    } else if (inList == 1 && grid.bits() >= FINEST_BITS && value.lo() == value.hi()) {
      return Form.EXACT;
    }
    return grid.ceiling(value.hi()) - grid.floor(value.lo()) == 1 ? Form.ONE_CELL : Form.CELLS;
  }

  private void write(KeyedValue value, Form form, WireWriter out) {
    boolean newHolders = value.surely() != surely || value.possibly() != possibly;
    int flags = (newHolders ? NEW_HOLDERS : 0) | form.ordinal();
    switch (form) {
      case WHOLE -> out.signed((long) value.lo() << HEAD_BITS | flags);
      case EXACT -> out.signed(flags).float64(value.lo());
      case ONE_CELL, CELLS -> {
        long step = grid.floor(value.lo()) - point;
        point += step;
        out.signed(step << HEAD_BITS | flags);
      }
    }
    if (form == Form.CELLS) {
      out.unsigned(grid.ceiling(value.hi()) - point);
    }
    if (newHolders) {
      writeHolders(value, out);
    }
  }

  private KeyedValue read(Key key, WireReader in) {
    long head = in.signed();
    Form form = FORMS[(int) head & FORM_MASK];
    double lo;
    double hi;
    if (form == Form.WHOLE || form == Form.EXACT) {
      lo = form == Form.WHOLE ? (double) (head >> HEAD_BITS) : in.float64();
      hi = lo;
    } else {
      point += head >> HEAD_BITS;
      lo = grid.valueAt(point);
      hi = grid.valueAt(point + (form == Form.ONE_CELL ? 1 : in.unsigned()));
    }
    if ((head & NEW_HOLDERS) != 0) {
      readHolders(in);
    }
    return new KeyedValue(key, lo, hi, surely, possibly);
  }

  /** Twice those that surely have the key, plus one if a count of the doubtful follows. */
  private void writeHolders(KeyedValue value, WireWriter out) {
    surely = value.surely();
    possibly = value.possibly();
    if (possibly == surely) {
      out.unsigned(2L * surely);
    } else {
      out.unsigned(2L * surely + 1).unsigned(possibly - surely);
    }
  }

  private void readHolders(WireReader in) {
    int head = in.index();
    surely = head / 2;
    possibly = head % 2 == 0 ? surely : surely + in.index();
  }
}
