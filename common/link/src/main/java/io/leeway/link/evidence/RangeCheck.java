package io.leeway.link.evidence;

import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/**
 * How a zone's sources stand to the ranges that would be assumed of them, in one declared metric.
 *
 * @param measured the sources whose gauge is known at the instant. Any that is not an outlier is
 *     inside its range
 * @param inSeries the sources for which a server expression has shown a value outside, whatever
 *     their gauges are now
 * @param inMoves the sources that have told of a gauge outside between beats, and not reported it
 *     since
 * @param remembered the sources whose gauge is not known at the instant, but whose last value has
 *     been compared. Any that was outside is in {@code inMoves}
 * @param uncompared the sources that answered a query which relies on an end of the range, but
 *     could not give their highest or lowest series
 */
public record RangeCheck(
    BitSet measured,
    Outliers outliers,
    Outliers inSeries,
    Outliers inMoves,
    BitSet remembered,
    Outliers uncompared) {
  public RangeCheck(BitSet measured, Outliers outliers) {
    this(
        measured,
        outliers,
        Outliers.none(outliers.metric()),
        Outliers.none(outliers.metric()),
        new BitSet(),
        Outliers.none(outliers.metric()));
  }

  void write(WireWriter out) {
    Runs.write(measured, out);
    outliers.write(out);
    writeIfAny(inSeries, out);
    writeIfAny(inMoves, out);
    Runs.write(remembered, out);
    writeIfAny(uncompared, out);
  }

  static RangeCheck read(WireReader in) {
    BitSet measured = Runs.read(in, Zone.MAX_SLOTS);
    Outliers outliers = Outliers.read(in);
    return new RangeCheck(
        measured,
        outliers,
        readIfAny(outliers.metric(), in),
        readIfAny(outliers.metric(), in),
        Runs.read(in, Zone.MAX_SLOTS),
        readIfAny(outliers.metric(), in));
  }

  private static void writeIfAny(Outliers outliers, WireWriter out) {
    out.flag(!outliers.isEmpty());
    if (!outliers.isEmpty()) {
      out.bits(outliers.above()).bits(outliers.below());
    }
  }

  private static Outliers readIfAny(int metric, WireReader in) {
    return in.flag() ? new Outliers(metric, in.bits(), in.bits()) : Outliers.none(metric);
  }
}
