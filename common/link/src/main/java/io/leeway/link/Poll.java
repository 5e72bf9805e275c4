package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/** Asks for a digest of some sources at an instant between beats, or at a beat that was missed. */
public record Poll(long instantUs, BitSet sources) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(instantUs).bits(sources);
  }

  static Poll read(WireReader in) {
    return new Poll(in.signed(), in.bits());
  }
}
