package io.leeway.coordinator.evidence;

import io.leeway.link.Frame;
import io.leeway.link.evidence.LastReports;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Tells a peer what has changed among the last reports of one of the sender's zones. It goes ahead
 * of the partial that shows the loss, on the same link.
 *
 * @param first whether the peer is to forget all the zones that the sender has told it of
 */
public record ReportChanges(boolean first, int zone, LastReports.Changes changes) implements Frame {
  @Override
  public void write(WireWriter out) {
    changes.write(out.flag(first).unsigned(zone));
  }

  public static ReportChanges read(WireReader in) {
    ReportChanges read = new ReportChanges(in.flag(), in.index(), LastReports.Changes.read(in));
    WireReader.require(read.zone < Roster.MAX_ZONES, "an unknown zone");
    return read;
  }
}
