package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values outside their ranges that a standby heard while it was active. It may have been cut
 * off then, so it repeats them until they are settled, and the owner passes them to the active
 * relay.
 *
 * @param areSettled whether this is the owner's reply, with those that need not be told again
 */
public record KeptOutliers(List<Outlier> outliers, boolean areSettled) implements Frame {
  public static final int MAX_OUTLIERS = 1_000;

  /**
   * One source was beyond one end of a metric's range.
   *
   * @param gauge where its gauge was, or null if it was a series that was beyond that end
   * @param untilUs the latest time at which the gauge may have been there
   */
  public record Outlier(
      String source, String metric, boolean isAbove, @Nullable Range gauge, long untilUs) {
    public Outlier {
      Names.checkText("source id", source);
      Names.checkText("metric name", metric);
    }

    private void write(WireWriter out) {
      out.text(source).text(metric).flag(isAbove);
      out.optional(gauge, (range, to) -> to.range(range)).signed(untilUs);
    }

    private static Outlier read(WireReader in) {
      return new Outlier(
          in.text(), in.text(), in.flag(), in.optional(WireReader::range), in.signed());
    }
  }

  @Override
  public void write(WireWriter out) {
    out.list(outliers, Outlier::write).flag(areSettled);
  }

  public static KeptOutliers read(WireReader in) {
    return new KeptOutliers(in.list(MAX_OUTLIERS, Outlier::read), in.flag());
  }
}
