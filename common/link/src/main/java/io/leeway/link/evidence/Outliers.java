package io.leeway.link.evidence;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/**
 * The sources of one zone whose last known value of a metric was outside its declared range.
 *
 * @param unheard those of them that have no value for the instant
 */
public record Outliers(int metric, BitSet above, BitSet below, BitSet unheard) {
  public BitSet all() {
    BitSet all = (BitSet) above.clone();
    all.or(below);
    return all;
  }

  public boolean isEmpty() {
    return above.isEmpty() && below.isEmpty();
  }

  public void write(WireWriter out) {
    out.unsigned(metric).bits(above).bits(below).bits(unheard);
  }

  public static Outliers read(WireReader in) {
    return new Outliers(in.index(), in.bits(), in.bits(), in.bits());
  }
}
