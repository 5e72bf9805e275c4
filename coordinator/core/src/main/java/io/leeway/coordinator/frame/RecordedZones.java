package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/** The zones of which the sender knows that the catalog has every outlier, by their numbers. */
public record RecordedZones(BitSet zones) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.bits(zones);
  }

  static RecordedZones read(WireReader in) {
    BitSet zones = in.bits();
    WireReader.require(zones.length() <= Roster.MAX_ZONES, "an unknown zone");
    return new RecordedZones(zones);
  }
}
