package io.leeway.protocol.keyed;

import static io.leeway.protocol.keyed.PlainRows.BITS_OF_A_FLOAT;
import static io.leeway.protocol.keyed.PlainRows.INTS_PER_CELL;

import io.leeway.protocol.wire.WireReader;

/**
 * Reads the commonest readings of a report straight into {@link PlainRows}, in a third of the steps
 * that {@link RowCodec} takes. Their keys have passed their test before, and their values are plain
 * and not negative. It declines any other, which is then read again in the general way.
 */
final class PlainReader {
  private final SpeltKeys names;
  private final PlainRows into;
  private final WireReader in;

  /* These are of the last value that was not packed. */
  private long point;
  private double lo;
  private double hi;

  PlainReader(SpeltKeys names, PlainRows into, WireReader in) {
    this.names = names;
    this.into = into;
    this.in = in;
  }

  /**
   * Reads a reading from its state on, given the test of its keys, and returns whether it could.
   */
  boolean read(Object test) {
    int state = in.octet();
    if (state != 0) {
      int key = names.size() > 0 ? names.numberIfPassed(KeyTable.NONE, test) : -1;
      return readOne(key, state - EncodedReadings.LONE);
    }
    int size = in.index();
    if (size == 0) {
      into.wrote(0, 0, 0);
      return true;
    } else if (size > ExpressionReading.MAX_KEYS
        || size * names.longest() > EncodedReadings.MAX_BYTES) {
      return false;
    }
    int[] cells = into.roomFor(size);
    int start = into.next();
    int end = start + INTS_PER_CELL * size;
    if (!readKeys(cells, start, end, test)) {
      return false;
    }
    int precision = in.octet();
    return size == 1 && (precision & RowCodec.IS_PACKED) == 0
        ? readOne(cells[start], precision)
        : readFloats(cells, start, end, precision);
  }

  private boolean readOne(int key, int bits) {
    if (key < 0 || bits < 0 || bits > RowCodec.MOST_BITS) {
      return false;
    }
    point = (long) Double.MAX_EXPONENT << bits;
    boolean isUsual = readUsual(bits);
    into.writeOne(key, lo, hi);
    return isUsual;
  }

  private boolean readKeys(int[] cells, int start, int end, Object test) {
    for (int at = start; at < end; ) {
      int head = in.index();
      int length = head % 2 == 0 ? 1 : in.index();
      if (length > (end - at) / INTS_PER_CELL
          || !names.numberIfPassed(head / 2, length, test, cells, at)) {
        return false;
      }
      at += INTS_PER_CELL * length;
    }
    return true;
  }

  private boolean readFloats(int[] cells, int start, int end, int precision) {
    int bits = precision & ~RowCodec.IS_PACKED;
    PackedCells packed = bits == precision ? null : PackedCells.readWindow(bits, in);
    if (bits > BITS_OF_A_FLOAT || (packed != null && !packed.hasFloats())) {
      return false;
    }
    point = (long) Double.MAX_EXPONENT << bits;
    double grain = packed == null ? Double.MAX_VALUE : packed.grain();
    double magnitude = packed == null ? 0 : packed.ceiling() * ((end - start) / INTS_PER_CELL);
    for (int at = start; at < end; at += INTS_PER_CELL) {
      at = packed == null ? at : packed.readFloats(in, cells, at, end);
      if (at == end) {
        break;
      } else if (!readUsual(bits) || (float) lo != lo || (float) hi != hi) {
        return false;
      }
      cells[at + 1] = Float.floatToRawIntBits((float) lo);
      cells[at + 2] = Float.floatToRawIntBits((float) hi);
      grain = finer(finer(grain, cells[at + 1]), cells[at + 2]);
      magnitude += hi;
    }
    if (end - start == INTS_PER_CELL) {
      into.writeOne(
          cells[start],
          Float.intBitsToFloat(cells[start + 1]),
          Float.intBitsToFloat(cells[start + 2]));
    } else {
      into.wrote((end - start) / INTS_PER_CELL, grain, magnitude);
    }
    return true;
  }

  /** Returns a power of two of which a grain and the float with some bits are both multiples. */
  private static double finer(double grain, int floatBits) {
    float value = Float.intBitsToFloat(floatBits);
    float rest = Float.intBitsToFloat(floatBits & (floatBits - 1));
    double own = floatBits << (Integer.SIZE - BITS_OF_A_FLOAT) == 0 ? value : value - rest;
    return own != 0 && own < grain ? own : grain;
  }

  private boolean readUsual(int bits) {
    long head = in.signed();
    int form = (int) head & (RowCodec.FORM_MASK | RowCodec.NEW_HOLDERS);
    if (form == RowCodec.WHOLE || form == RowCodec.EXACT) {
      lo = form == RowCodec.WHOLE ? (double) (head >> RowCodec.HEAD_BITS) : in.float64() + 0.0;
      hi = lo;
    } else if (form == RowCodec.ONE_STEP || form == RowCodec.STEPS) {
      point += head >> RowCodec.HEAD_BITS;
      long top = point + (form == RowCodec.ONE_STEP ? 1 : in.unsigned());
      int shift = FloatGrid.BITS_OF_A_DOUBLE - bits;
      if ((point | top) >>> (Long.SIZE - 1 - shift) != 0) {
        return false;
      }
      lo = Double.longBitsToDouble(point << shift);
      hi = Double.longBitsToDouble(top << shift);
    } else {
      return false;
    }
    return lo >= 0 && hi < RowCodec.LARGEST_PLAIN;
  }
}
