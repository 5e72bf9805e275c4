package io.leeway.link;

import io.leeway.link.evidence.SourceSet;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/** Asks for sharper evidence about an instant: the readings of some sources, and exact sums. */
public record Probe(long instantUs, BitSet sources, List<SourceSet> groups) implements Frame {
  /** For one instant, a zone is asked for one sum for each of its sources and this many more. */
  public static final int SPARE_GROUPS = 64;

  @Override
  public void write(WireWriter out) {
    out.signed(instantUs).bits(sources).list(groups, SourceSet::write);
  }

  static Probe read(WireReader in) {
    return new Probe(in.signed(), in.bits(), in.list(SourceSet::read));
  }
}
