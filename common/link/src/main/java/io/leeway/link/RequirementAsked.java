package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A coordinator asks a relay for its required revision in one history of the catalog.
 *
 * @param ask a number that the {@link RequirementTold} repeats
 */
public record RequirementAsked(long foundedAtMs, long losses, long ask) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(foundedAtMs).unsigned(losses).signed(ask);
  }

  static RequirementAsked read(WireReader in) {
    return new RequirementAsked(in.signed(), in.unsigned(), in.signed());
  }
}
