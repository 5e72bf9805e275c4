package io.leeway.model.metric;

import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A declared metric. Its range is an assumption about members whose values are missing. A value
 * that is reported counts as it is, inside the range or not.
 *
 * @param resolution is kept for the catalog and the API, and rounds nothing
 */
public record Metric(String name, String unit, double min, double max, double resolution) {

  private static final double MOST_STEPS = 0x1p40;
  private static final double FINEST_RESOLUTION = 1e-12;
  private static final double LARGEST_MAGNITUDE = 1e30;

  public Metric {
    Names.checkIdentifier("metric name", name);
    // A relay compares this name with the gauges of every report, which are interned too.
    name = name.intern();
    if (!unit.isEmpty()) {
      Names.checkText("unit", unit);
    }
    double magnitude = Math.max(Math.abs(min), Math.abs(max));
    if (!(min < max && magnitude <= LARGEST_MAGNITUDE)) {
      throw new IllegalArgumentException(name + " needs a min below its max, both within 1e30");
    }
    double finest = Math.max(FINEST_RESOLUTION, magnitude / MOST_STEPS);
    if (!(resolution >= finest && resolution <= LARGEST_MAGNITUDE)) {
      throw new IllegalArgumentException(
          "%s needs a resolution of at least %.3g, or a smaller range".formatted(name, finest));
    }
  }

  /** Returns the declared range. */
  public Range range() {
    return new Range(min, max);
  }

  /**
   * Returns what is assumed of a missing source's value: the range, up to the source's own limit.
   */
  public Range assumedRange(Limits limits) {
    double limit = limits.isEmpty() ? max : limits.byMetric().getOrDefault(name, max);
    return new Range(Math.min(min, limit), limit);
  }

  public void write(WireWriter out) {
    out.text(name).text(unit).float64(min).float64(max).float64(resolution);
  }

  public static Metric read(WireReader in) {
    return new Metric(in.text(), in.text(), in.float64(), in.float64(), in.float64());
  }
}
