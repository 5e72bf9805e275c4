package io.leeway.link;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A coordinator tells a relay to vouch for no copy of the catalog before a revision. The relay
 * sends the frame back once it holds to that, unless the frame {@code isCurrent}.
 *
 * @param foundedAtMs with {@code losses}, names the history of the catalog that the revision is of
 * @param isCurrent whether the revision has every write that was acknowledged before this link was
 *     opened. A relay vouches for nothing until it has been sent such a one
 */
public record Requirement(long foundedAtMs, long losses, long revision, boolean isCurrent)
    implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(foundedAtMs).unsigned(losses).unsigned(revision).flag(isCurrent);
  }

  static Requirement read(WireReader in) {
    return new Requirement(in.signed(), in.unsigned(), in.unsigned(), in.flag());
  }
}
