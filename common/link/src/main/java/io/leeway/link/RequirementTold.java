package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A relay answers a {@link RequirementAsked}.
 *
 * @param revision the earliest that it vouches for, or {@link #NONE}
 */
public record RequirementTold(long ask, long revision) implements Frame {
  /** The relay vouches for no copy of that history. No copy has reached this revision. */
  public static final long NONE = Long.MAX_VALUE;

  @Override
  public void write(WireWriter out) {
    out.signed(ask).unsigned(revision);
  }

  static RequirementTold read(WireReader in) {
    return new RequirementTold(in.signed(), in.unsigned());
  }
}
