package io.leeway.link;

import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** What a relay knows of one gauge on some sources. It is for operators, and is never evidence. */
public record GaugeStatistics(long session, int metric, List<OfSource> sources) implements Frame {
  /**
   * One source's gauge.
   *
   * @param reading its value at the last beat, widened by the uncertainty about the time
   * @param noise the deviation of its move from one beat to the next; NaN if that is not known
   * @param width twice the distance to the nearer edge of its filter; infinite if it has none
   */
  public record OfSource(int position, Range reading, float noise, float width) {
    public static OfSource unknown(int position) {
      return new OfSource(position, Range.ALL, Float.NaN, Float.NaN);
    }

    /** Returns whether its value and noise are known, and small enough to calculate with. */
    public boolean isMeasured() {
      return noise >= 0
          && Float.isFinite(noise)
          && Math.max(-reading.lo(), reading.hi()) <= Float.MAX_VALUE;
    }

    public void write(WireWriter out) {
      out.unsigned(position).range(reading).float32(noise).float32(width);
    }

    public static OfSource read(WireReader in) {
      return new OfSource(in.index(), in.range(), in.float32(), in.float32());
    }
  }

  @Override
  public int reports() {
    return sources.size();
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(session).unsigned(metric).list(sources, OfSource::write);
  }

  static GaugeStatistics read(WireReader in) {
    return new GaugeStatistics(in.unsigned(), in.index(), in.list(OfSource::read));
  }
}
