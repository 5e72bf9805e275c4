package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.AgentAddresses;
import io.leeway.link.AgentAddresses.Listing;
import io.leeway.link.Assignment;
import io.leeway.link.RosterRequests;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.Timetable;
import java.util.List;

/** Tells the zone's owner, in batches, who wants to join or leave, and where the agents are. */
final class RosterBatcher {
  private final String zone;
  private final SourceTable sourceTable;
  private final Uplink uplink;
  private long dueAtUs = Long.MAX_VALUE;
  private long sentAtUs = Long.MIN_VALUE;
  private long repeatAtUs = Long.MAX_VALUE;

  /** The batch is of the agents that were heard since it was begun. */
  private long begunAtUs;

  RosterBatcher(String zone, SourceTable sourceTable, Uplink uplink) {
    this.zone = zone;
    this.sourceTable = sourceTable;
    this.uplink = uplink;
  }

  /** A new owner is sent every address, but after the first digest, which it needs sooner. */
  void onNewOwner(long nowUs) {
    sourceTable.markAddressesUnsent();
    beginIfNone(nowUs);
    dueAtUs = nowUs + ReportTimes.HANDOVER_STATE_US;
    repeatApplications(begunAtUs);
  }

  /** A batch looks at every source, so a report that brings no news of the roster begins none. */
  void onAgentHeard(SourceState source, Assignment assignment, long nowUs) {
    if (!sourceTable.isSettled() || !source.agreesWith(assignment.sources())) {
      beginIfNone(nowUs);
    }
    // Answers leave a new server out until the catalog has its application.
    if (source.isJoining()) {
      dueAtUs = Math.min(dueAtUs, Math.max(nowUs, sentAtUs + ReportTimes.ROSTER_BATCH_US));
      repeatAtUs = Math.min(repeatAtUs, nowUs + assignment.timetable().leaseUs());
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
    if (nowUs >= repeatAtUs) {
      Timetable timetable = assignment.timetable();
      sourceTable.forgetUnenrolled(nowUs, timetable);
      boolean areAnyLeft = repeatApplications(nowUs - timetable.leaseUs());
      repeatAtUs = areAnyLeft ? nowUs + timetable.leaseUs() : Long.MAX_VALUE;
    }
    return Math.min(dueAtUs, repeatAtUs);
  }

  /**
   * Applies again for the servers that have not been heard since a time. An owner may lose or drop
   * an application, and a server that is cut off cannot repeat it. Returns whether any server's
   * application has had no answer.
   */
  private boolean repeatApplications(long heardBeforeUs) {
    List<SourceState> applicants = sourceTable.unansweredApplicants(zone, heardBeforeUs);
    List<Member> silent =
        applicants.stream()
            .filter(source -> source.heardAtUs() < heardBeforeUs)
            .map(source -> requireNonNull(source.incarnation()).member())
            .toList();
    new RosterRequests(silent, List.of()).split().forEach(uplink::send);
    return !applicants.isEmpty();
  }

  private void beginIfNone(long nowUs) {
    if (dueAtUs == Long.MAX_VALUE) {
      begunAtUs = nowUs;
      dueAtUs = nowUs + ReportTimes.ROSTER_BATCH_US;
    }
  }
}
