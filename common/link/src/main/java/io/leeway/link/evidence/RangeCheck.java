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
 */
public record RangeCheck(BitSet measured, Outliers outliers) {
  void write(WireWriter out) {
    Runs.write(measured, out);
    outliers.write(out);
  }

  static RangeCheck read(WireReader in) {
    return new RangeCheck(Runs.read(in, Zone.MAX_SOURCES), Outliers.read(in));
  }
}
