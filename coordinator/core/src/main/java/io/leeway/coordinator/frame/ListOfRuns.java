package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * The undescribed runs of a digest that no partial can carry, because its relay had another roster
 * than the beat's. The zone is then silent, but those that its relay hears are still missed. A list
 * that stays in force is handed on like this too.
 *
 * @param asOfUs the instant for which the zone gave it, which is earlier if it is handed on
 */
public record ListOfRuns(long instantUs, long asOfUs, int zone, UndescribedRuns runs)
    implements Frame {
  @Override
  public void write(WireWriter out) {
    runs.write(out.signed(instantUs).signed(instantUs - asOfUs).unsigned(zone));
  }

  static ListOfRuns read(WireReader in) {
    long instantUs = in.signed();
    ListOfRuns list =
        new ListOfRuns(instantUs, instantUs - in.signed(), in.index(), UndescribedRuns.read(in));
    WireReader.require(list.zone < Roster.MAX_ZONES, "an unknown zone");
    return list;
  }
}
