package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;

/**
 * The sender has asked every witness of some zones after a time, and none requires more than this
 * revision. So a copy that has reached it has every change to those zones, and to the queries that
 * need only them, that was acknowledged before that time.
 */
public record WitnessedZones(long askedUs, long revision, BitSet zones) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(askedUs).unsigned(revision).bits(zones);
  }

  static WitnessedZones read(WireReader in) {
    WitnessedZones frame = new WitnessedZones(in.signed(), in.unsigned(), in.bits());
    WireReader.require(frame.zones.length() <= Roster.MAX_ZONES, "an unknown zone");
    return frame;
  }
}
