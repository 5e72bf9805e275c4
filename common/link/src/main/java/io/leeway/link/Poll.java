package io.leeway.link;

import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/**
 * Asks for a digest of some sources at an instant between beats, or at a beat that was missed.
 *
 * @param groups those whose server expressions are wanted too. At a beat, all are
 */
public record Poll(long instantUs, BitSet sources, List<Positions> groups) implements Frame {
  public Poll(long instantUs, BitSet sources) {
    this(instantUs, sources, List.of());
  }

  @Override
  public void write(WireWriter out) {
    out.signed(instantUs).bits(sources).list(groups, Positions::write);
  }

  static Poll read(WireReader in) {
    return new Poll(in.signed(), in.bits(), in.list(Positions::read));
  }
}
