package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * One gauge in a report. NaN stands for "none" throughout.
 *
 * <pre>
 * flags | lo f64 | hi f64 if it differs | peak f32 if any | trough f32 if any
 * </pre>
 *
 * @param lo the least value held while the clock might have shown the report's instant
 * @param hi the greatest such value
 * @param peak a value reached since the last beat, if it was a spike
 * @param trough likewise, below
 */
public record Reading(double lo, double hi, float peak, float trough) {
  public static final Reading UNKNOWN = new Reading(Double.NaN, Double.NaN, Float.NaN, Float.NaN);

  private static final int KNOWN = 1;
  private static final int RANGE = 2;
  private static final int PEAK = 4;
  private static final int TROUGH = 8;

  public boolean isKnown() {
    return lo <= hi;
  }

  /** NaN if it is not known. */
  public double middle() {
    return lo / 2 + hi / 2;
  }

  void write(WireWriter out) {
    int flags =
        (isKnown() ? KNOWN : 0)
            | (lo < hi ? RANGE : 0)
            | (Float.isNaN(peak) ? 0 : PEAK)
            | (Float.isNaN(trough) ? 0 : TROUGH);
    out.octet(flags);
    if (has(flags, KNOWN)) {
      out.float64(lo);
    }
    if (has(flags, RANGE)) {
      out.float64(hi);
    }
    if (has(flags, PEAK)) {
      out.float32(peak);
    }
    if (has(flags, TROUGH)) {
      out.float32(trough);
    }
  }

  static Reading read(WireReader in) {
    int flags = in.octet();
    double lo = has(flags, KNOWN) ? in.float64() : Double.NaN;
    return new Reading(
        lo,
        has(flags, RANGE) ? in.float64() : lo,
        has(flags, PEAK) ? in.float32() : Float.NaN,
        has(flags, TROUGH) ? in.float32() : Float.NaN);
  }

  private static boolean has(int flags, int flag) {
    return (flags & flag) != 0;
  }
}
