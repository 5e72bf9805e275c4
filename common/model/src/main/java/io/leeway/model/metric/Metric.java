package io.leeway.model.metric;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A declared metric. Its range is an assumption about members whose values are missing. A value
 * that is reported counts as it is, inside the range or not.
 *
 * <p>Beyond the relay, values are whole numbers of ticks. A tick is a fraction of the resolution
 * where the range allows, so that rounding does not use up the bound of a sum that is near zero.
 */
public record Metric(String name, String unit, double min, double max, double resolution) {
  /** Ticks are made finer than the resolution only while so many times the range still fits. */
  private static final int HEADROOM = 16;

  private static final int MAX_TICKS_PER_STEP = 256;
  private static final double FINEST_RESOLUTION = 1e-12;
  private static final double LARGEST_MAGNITUDE = 1e30;

  public Metric {
    Names.checkIdentifier("metric name", name);
    if (!unit.isEmpty()) {
      Names.checkText("unit", unit);
    }
    double magnitude = Math.max(Math.abs(min), Math.abs(max));
    if (!(min < max && magnitude <= LARGEST_MAGNITUDE)) {
      throw new IllegalArgumentException(name + " needs a min below its max, both within 1e30");
    }
    double finest = Math.max(FINEST_RESOLUTION, magnitude / Ticks.LIMIT);
    if (!(resolution >= finest && resolution <= LARGEST_MAGNITUDE)) {
      throw new IllegalArgumentException(
          "%s needs a resolution of at least %.3g, or a smaller range".formatted(name, finest));
    }
  }

  /**
   * The size of a tick, which is exact. Relays and coordinators each work it out, so a change here
   * needs a new version of the frames.
   */
  public double tick() {
    double step = binaryStep();
    double room = Ticks.LIMIT * step / Math.max(Math.abs(min), Math.abs(max));
    return room < 1
        ? resolution
        : step
            / Integer.highestOneBit(
                (int) Math.max(1, Math.min(room / HEADROOM, MAX_TICKS_PER_STEP)));
  }

  /** The least interval of {@link Ticks} that holds all from lo to hi, which may be infinite. */
  public Interval ticks(double lo, double hi) {
    double tick = tick();
    return new Interval(lowerEnd(lo, tick), -lowerEnd(-hi, tick));
  }

  /** The declared range: what is assumed of a missing value. */
  public Interval anyValue() {
    return ticks(min, max);
  }

  /** Of one source's value, which is open on a side where it has saturated. */
  public Range rangeOfOne(Interval value) {
    return Sides.openIn(value).open(range(value));
  }

  public Range range(Interval ticks) {
    double tick = tick();
    return new Range(productAtMost(ticks.lo(), tick), 0 - productAtMost(-ticks.hi(), tick));
  }

  public void write(WireWriter out) {
    out.text(name).text(unit).float64(min).float64(max).float64(resolution);
  }

  public static Metric read(WireReader in) {
    return new Metric(in.text(), in.text(), in.float64(), in.float64(), in.float64());
  }

  /**
   * The resolution if it is whole, or else rounded down to a power of two. No multiple of the
   * double nearest to 0.1 is 500, so in such ticks a value of 500 could not be told from a
   * threshold of 500.
   */
  private double binaryStep() {
    return resolution == Math.rint(resolution)
        ? resolution
        : Math.scalb(1.0, Math.getExponent(resolution));
  }

  /** It stops short of the upper limit, so that a value which saturates is never taken as exact. */
  private static long lowerEnd(double value, double tick) {
    return Math.max(-Ticks.LIMIT, Math.min(Ticks.LIMIT - 1, floor(value, tick)));
  }

  /** A fused multiply-add rounds once, so its sign tells exactly which way a division erred. */
  private static long floor(double value, double tick) {
    double ticks = Math.floor(value / tick);
    return (long) (Math.fma(ticks, tick, -value) > 0 ? ticks - 1 : ticks);
  }

  private static double productAtMost(long ticks, double tick) {
    double count = (double) ticks;
    if ((long) count > ticks) {
      count = Math.nextDown(count);
    }
    double product = count * tick;
    return Math.fma(count, tick, -product) < 0 ? Math.nextDown(product) : product;
  }
}
