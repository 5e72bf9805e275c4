package io.leeway.link;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/**
 * The sources that do not answer a standby, by their positions. Only the zone's owner can tell
 * whether they are down, or would be lost if that relay took over.
 */
public record Unanswering(BitSet positions) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.bits(positions);
  }

  static Unanswering read(WireReader in) {
    BitSet positions = in.bits();
    require(positions.length() <= Zone.MAX_SLOTS, "a position is beyond any zone");
    return new Unanswering(positions);
  }
}
