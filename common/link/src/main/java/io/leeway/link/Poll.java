package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/**
 * Asks a relay to collect some sources' reports for an instant between beats, or for a beat that
 * was missed.
 *
 * @param wanted the instant, and the subjects that are wanted of it. At a beat they all are,
 *     unasked
 */
public record Poll(BitSet sources, Probe wanted) implements Frame {
  public long instantUs() {
    return wanted.instantUs();
  }

  @Override
  public void write(WireWriter out) {
    wanted.write(out.bits(sources));
  }

  static Poll read(WireReader in) {
    return new Poll(in.bits(), Probe.read(in));
  }
}
