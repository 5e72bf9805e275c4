package io.leeway.agent.series;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.Origins;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Writes or reads one metric's values, scrape after scrape, each as its change and without loss.
 * Most series stand still, and most others are short decimals. So a run of values that are as they
 * were takes one byte, and a decimal is written as the change in its digits.
 */
final class SampleCodec {
  private static final double[] POWERS = {1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9};

  // An even token is twice a change in digits. An odd one is one of these, plus four times a count.
  private static final int RUN = 1;
  private static final int PLACES = 3;

  /** This count of places says that a value is no decimal. The change in its bits follows. */
  private static final int NO_DECIMAL = POWERS.length;

  private double[] last = {};

  /** The decimal places in which each series is counted. */
  private byte[] places = {};

  /** Follows a change in the list of series. A new series starts from zero. */
  void rearrange(int[] origins) {
    byte[] next = new byte[origins.length];
    for (int i = 0; i < next.length; i++) {
      next[i] = origins[i] < 0 ? 0 : places[origins[i]];
    }
    places = next;
    last = Origins.rearranged(last, origins, 0);
  }

  long prefetch() {
    return (long) last.length + places.length;
  }

  void write(double[] values, WireWriter out) {
    int run = 0;
    for (int i = 0; i < last.length; i++) {
      if (bitsOf(values[i]) == bitsOf(last[i])) {
        run++;
      } else {
        writeRun(run, out);
        run = 0;
        writeChange(i, values[i], out);
        last[i] = values[i];
      }
    }
    writeRun(run, out);
  }

  /** Returns the next scrape's values, in an array that the next call overwrites. */
  double[] read(WireReader in) {
    int at = 0;
    while (at < last.length) {
      long token = in.signed();
      int count = (int) (token >> 2);
      if ((token & 1) == 0) {
        last[at] = (double) (digitsOf(last[at], places[at]) + (token >> 1)) / POWERS[places[at]];
        at++;
      } else if ((token & PLACES) == RUN) {
        at += count;
      } else if (count == NO_DECIMAL) {
        last[at] = Double.longBitsToDouble(bitsOf(last[at]) + in.signed());
        at++;
      } else {
        places[at] = (byte) count;
      }
    }
    return last;
  }

  private void writeChange(int series, double value, WireWriter out) {
    int needed = places[series];
    if (needed == 0 && isCount(value) && isCount(last[series])) {
      out.signed(2 * (long) (value - last[series]));
      return;
    }
    while (needed < NO_DECIMAL && !isDecimal(value, needed)) {
      needed = mayBeDecimal(value) ? needed + 1 : NO_DECIMAL;
    }
    if (needed != places[series]) {
      out.signed(PLACES + 4L * needed);
    }
    if (needed == NO_DECIMAL) {
      out.signed(bitsOf(value) - bitsOf(last[series]));
    } else {
      places[series] = (byte) needed;
      out.signed(2 * (digitsOf(value, needed) - digitsOf(last[series], needed)));
    }
  }

  private static void writeRun(int length, WireWriter out) {
    if (length > 0) {
      out.signed(RUN + 4L * length);
    }
  }

  private static boolean isCount(double value) {
    return value > 0 && value < Arithmetic.WHOLE_NUMBERS_END && value == Math.rint(value);
  }

  /** A short decimal is also one of the most places, if a double can count so many digits. */
  private static boolean mayBeDecimal(double value) {
    return Math.abs(value) > 1e6 || isDecimal(value, NO_DECIMAL - 1);
  }

  private static boolean isDecimal(double value, int places) {
    double digits = (double) digitsOf(value, places);
    return bitsOf(places == 0 ? digits : digits / POWERS[places]) == bitsOf(value);
  }

  /** Returns 0 for a value that has more digits than a double can count. */
  private static long digitsOf(double value, int places) {
    double digits = Math.rint(value * POWERS[places]);
    return Math.abs(digits) < Arithmetic.WHOLE_NUMBERS_END ? (long) digits : 0;
  }

  private static long bitsOf(double value) {
    return Double.doubleToRawLongBits(value);
  }
}
