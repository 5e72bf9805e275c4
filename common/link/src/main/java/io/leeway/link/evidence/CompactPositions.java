package io.leeway.link.evidence;

import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/** Encodes a dense group of sources as {@link Runs}, and any other as the gaps between them. */
public final class CompactPositions {
  /** A group of up to so many is small either way. */
  private static final int SMALL = 16;

  private CompactPositions() {}

  public static void write(Positions sources, WireWriter out) {
    int size = sources.size();
    boolean isDense = size > SMALL && size > sources.get(size - 1) / Byte.SIZE;
    out.flag(isDense);
    if (isDense) {
      BitSet set = new BitSet();
      sources.addTo(set);
      Runs.write(set, out);
      return;
    }
    sources.write(out);
  }

  public static Positions read(WireReader in) {
    if (!in.flag()) {
      return Positions.read(in);
    }
    BitSet set = Runs.read(in, Zone.MAX_SLOTS);
    in.countElements(set.cardinality());
    return Positions.of(set);
  }
}
