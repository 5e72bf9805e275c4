package io.leeway.relay;

import io.leeway.link.AgentAddresses;
import io.leeway.link.AgentAddresses.Listing;
import io.leeway.link.Assignment;
import io.leeway.link.RosterRequests;
import io.leeway.protocol.time.ReportTimes;
import java.util.List;

/** Tells the zone's owner, in batches, who wants to join or leave, and where the agents are. */
final class RosterBatcher {
  private final SourceTable sourceTable;
  private final Uplink uplink;
  private long dueAtUs = Long.MAX_VALUE;
  private long sentAtUs;

  RosterBatcher(SourceTable sourceTable, Uplink uplink, long nowUs) {
    this.sourceTable = sourceTable;
    this.uplink = uplink;
    this.sentAtUs = nowUs;
  }

  /** A new owner is sent every address, but after the first digest, which it needs sooner. */
  void onNewOwner(long nowUs) {
    sourceTable.markAddressesUnsent();
    dueAtUs = nowUs + ReportTimes.HANDOVER_STATE_US;
  }

  void onAgentHeard(long nowUs) {
    dueAtUs = Math.min(dueAtUs, nowUs + ReportTimes.ROSTER_BATCH_US);
  }

  /** Sends the batch if it is due, and returns when to be called again. */
  long poll(Assignment assignment, long nowUs) {
    if (nowUs >= dueAtUs) {
      RosterRequests requests = sourceTable.rosterRequests(assignment.sources(), sentAtUs, nowUs);
      if (!requests.joining().isEmpty() || !requests.leaving().isEmpty()) {
        uplink.send(requests);
      }
      List<Listing> listings = sourceTable.takeUnsentAddresses();
      if (!listings.isEmpty()) {
        uplink.send(new AgentAddresses(listings));
      }
      sourceTable.forgetUnenrolled(nowUs, assignment.timetable());
      sentAtUs = nowUs;
      dueAtUs = Long.MAX_VALUE;
    }
    return dueAtUs;
  }
}
