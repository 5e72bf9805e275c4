package io.leeway.relay;

import io.leeway.link.AgentAddresses;
import io.leeway.link.AgentAddresses.Listing;
import io.leeway.link.Assignment;
import io.leeway.protocol.time.ReportTimes;
import java.util.List;

/** Tells the zone's owner, in batches, who wants to join or leave, and where the agents are. */
final class RosterBatcher {
  private final SourceTable sourceTable;
  private final Uplink uplink;
  private long dueAtUs = Long.MAX_VALUE;
  private long sentAtUs = Long.MIN_VALUE;

  /** The batch is of the agents that were heard since it was begun. */
  private long begunAtUs;

  RosterBatcher(SourceTable sourceTable, Uplink uplink) {
    this.sourceTable = sourceTable;
    this.uplink = uplink;
  }

  /** A new owner is sent every address, but after the first digest, which it needs sooner. */
  void onNewOwner(long nowUs) {
    sourceTable.markAddressesUnsent();
    beginIfNone(nowUs);
    dueAtUs = nowUs + ReportTimes.HANDOVER_STATE_US;
  }

  /** A batch looks at every source, so a report that brings no news of the roster begins none. */
  void onAgentHeard(SourceState source, Assignment assignment, long nowUs) {
    if (!sourceTable.isSettled() || !source.agreesWith(assignment.sources())) {
      beginIfNone(nowUs);
    }
    // Answers leave a new server out until the catalog has its application.
    if (source.isJoining()) {
      dueAtUs = Math.min(dueAtUs, Math.max(nowUs, sentAtUs + ReportTimes.ROSTER_BATCH_US));
    }
  }

  /** Sends the batch if it is due, and returns when to be called again. */
  long poll(Assignment assignment, long nowUs) {
    if (nowUs >= dueAtUs) {
      sourceTable
          .rosterRequests(assignment.sources(), begunAtUs, nowUs)
          .split()
          .forEach(uplink::send);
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

  private void beginIfNone(long nowUs) {
    if (dueAtUs == Long.MAX_VALUE) {
      begunAtUs = nowUs;
      dueAtUs = nowUs + ReportTimes.ROSTER_BATCH_US;
    }
  }
}
