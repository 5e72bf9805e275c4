package io.leeway.link.evidence;

import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/** The sources of one zone whose last known value of a metric was outside their assumed range. */
public record Outliers(int metric, BitSet above, BitSet below) {
  public static Outliers none(int metric) {
    return new Outliers(metric, new BitSet(), new BitSet());
  }

  public BitSet all() {
    BitSet all = (BitSet) above.clone();
    all.or(below);
    return all;
  }

  /** These and some others of the same metric. */
  public Outliers and(Outliers others) {
    Outliers both = new Outliers(metric, (BitSet) above.clone(), (BitSet) below.clone());
    both.above.or(others.above);
    both.below.or(others.below);
    return both;
  }

  /** Returns those of these that are not among some sources. */
  public Outliers besides(BitSet sources) {
    Outliers rest = and(none(metric));
    rest.above.andNot(sources);
    rest.below.andNot(sources);
    return rest;
  }

  /** Returns those of these that are among some sources. */
  public Outliers within(BitSet sources) {
    Outliers some = and(none(metric));
    some.above.and(sources);
    some.below.and(sources);
    return some;
  }

  /** Whether there are some, and a zone with so many metrics and sources has them all. */
  public boolean areAmong(int metrics, int sources) {
    return metric < metrics && !isEmpty() && all().length() <= sources;
  }

  public boolean isEmpty() {
    return above.isEmpty() && below.isEmpty();
  }

  /** What may be assumed of a source with this range: nothing, on a side where it was outside. */
  public Range widen(int source, Range range) {
    return new Range(
        below.get(source) ? Range.ALL.lo() : range.lo(),
        above.get(source) ? Range.ALL.hi() : range.hi());
  }

  public void write(WireWriter out) {
    out.unsigned(metric).bits(above).bits(below);
  }

  public static Outliers read(WireReader in) {
    return new Outliers(in.index(), in.bits(), in.bits());
  }
}
