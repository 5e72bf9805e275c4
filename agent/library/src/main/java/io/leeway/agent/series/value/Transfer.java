package io.leeway.agent.series.value;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;

/**
 * Saves or restores the fields of a window. Each method takes a field's value and returns what the
 * field is to be, so one list of fields serves both ways. The order of that list is stored data.
 */
public interface Transfer {
  static Transfer to(WireWriter out) {
    return present -> {
      out.fixed64(present);
      return present;
    };
  }

  static Transfer from(WireReader in) {
    return present -> in.fixed64();
  }

  long of(long present);

  default int of(int present) {
    return (int) of((long) present);
  }

  default boolean of(boolean present) {
    return of(present ? 1 : 0) != 0;
  }

  /** An array is filled in place if it has the right length. */
  default long[] of(long[] present) {
    int length = of(present.length);
    long[] next = length == present.length ? present : new long[length];
    Arrays.setAll(next, i -> of(next[i]));
    return next;
  }

  default double[] of(double[] present) {
    int length = of(present.length);
    double[] next = length == present.length ? present : new double[length];
    Arrays.setAll(next, i -> Double.longBitsToDouble(of(Double.doubleToRawLongBits(next[i]))));
    return next;
  }
}
