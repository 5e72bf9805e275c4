package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.AgentAddresses;
import io.leeway.link.AgentAddresses.Listing;
import io.leeway.link.Assignment;
import io.leeway.link.RosterRequests;
import io.leeway.link.evidence.Digest;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Datagram;
import io.leeway.protocol.datagram.DatagramPort;
import io.leeway.protocol.datagram.Hello;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.ClockSync;
import io.leeway.protocol.time.ReportTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.SourceState.Incarnation;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the zone's owner, in batches, who wants to join or leave, and where the agents are. */
final class RosterBatcher {
  private final String zone;
  private final SourceTable sourceTable;
  private final Uplink uplink;
  private final ClockSync time;
  private final OverheardAgents overheard;
  private long dueAtUs = Long.MAX_VALUE;
  private long sentAtUs = Long.MIN_VALUE;
  private long repeatAtUs = Long.MAX_VALUE;
  private long activeSinceUs;

  /** Whether a server has applied since requests were last sent. */
  private boolean hasApplication;

  /** The batch is of the agents that were heard since it was begun. */
  private long begunAtUs;

  RosterBatcher(
      String zone, SourceTable sourceTable, Uplink uplink, ClockSync time, DatagramPort port) {
    this.time = time;
    this.zone = zone;
    this.sourceTable = sourceTable;
    this.uplink = uplink;
    this.overheard = new OverheardAgents(sourceTable);
  }

  /** Another relay may have heard newer labels than any that this one heard earlier. */
  void onTakeover(Timetable timetable, long nowUs) {
    sourceTable.expectTwins(timetable, nowUs);
    activeSinceUs = nowUs;
    sourceTable.newcomers().onTakeover(nowUs);
  }

  /**
   * A new owner is sent every address, but after the first digest, which it needs sooner. An
   * earlier batch is dropped, since a server that asked to leave may have come back through another
   * relay.
   */
  void onNewOwner(Assignment assignment, long nowUs) {
    sourceTable.markAddressesUnsent();
    begunAtUs = nowUs;
    dueAtUs = nowUs + ReportTimes.HANDOVER_STATE_US;
    repeatApplications(assignment, begunAtUs);
  }

  /**
   * A write that was held up may have undone what this relay has heard since. So it applies at once
   * for the sources that the roster has ceased to describe, and for those that it has dropped which
   * may have come back. A catalog of version 5 could not tell those from an operator's retirements.
   */
  void onRoster(Assignment assignment, List<SourceState> dropped, long nowUs) {
    List<SourceState> applicants = new ArrayList<>(relabellings(assignment, nowUs));
    applicants.removeIf(source -> !source.isOverruled());
    for (SourceState source : dropped) {
      if (!sourceTable.hasStandIn(source, zone) && source.rejoin(nowUs)) {
        applicants.add(source);
      }
    }
    applyFor(applicants.stream());
    if (tellOfEarlierRelabellings(assignment, nowUs) || !applicants.isEmpty()) {
      repeatAtUs = Math.min(repeatAtUs, nowUs + assignment.timetable().leaseUs());
    }
  }

  /** Takes a datagram that comes while the relay is not active. */
  void onOverheard(
      InetSocketAddress from,
      Datagram datagram,
      long salt,
      @Nullable Assignment assignment,
      long nowUs) {
    if (datagram instanceof Hello hello) {
      onOverheardHello(from, hello, salt, assignment, nowUs);
    }
  }

  private void onOverheardHello(
      InetSocketAddress from, Hello hello, long salt, @Nullable Assignment assignment, long nowUs) {
    // It may say no other hello for long. Keep its address, to contact it on taking over.
    SourceState source =
        assignment == null
            ? sourceTable.admit(hello.source(), nowUs)
            : sourceTable.find(hello.source());
    if (source != null) {
      sourceTable.locate(source, from, nowUs);
    }
    if (assignment != null) {
      overheard.onHello(hello, salt, assignment, nowUs);
    }
  }

  /** Takes a datagram whose key may not speak for its source. Its agent may need a stand-in. */
  void onOtherKey(SourceState source, Datagram datagram, Assignment assignment, long nowUs) {
    source.onOtherKey(datagram, nowUs, assignment.timetable());
    if (assignment.active() && datagram instanceof Hello) {
      onAgentHeard(source, assignment, nowUs);
    }
  }

  /** A batch looks at every source, so a report that brings no news of the roster begins none. */
  void onAgentHeard(SourceState source, Assignment assignment, long nowUs) {
    boolean hasUnlikeTwins = !source.unlikeTwins(assignment.timetable(), nowUs).isEmpty();
    if (!sourceTable.isSettled() || !source.agreesWith(assignment.sources()) || hasUnlikeTwins) {
      beginIfNone(nowUs);
    }
    if (source.isJoining()) {
      sourceTable.newcomers().onJoining(source, assignment.timetable(), nowUs);
    }
    // Answers leave a new or relabelled server out until the catalog has its application.
    if (source.isJoining() || source.wantsRelabelling(assignment.sources()) || hasUnlikeTwins) {
      hasApplication = true;
      dueAtUs = Math.min(dueAtUs, Math.max(nowUs, sentAtUs + ReportTimes.ROSTER_BATCH_US));
      repeatAtUs = Math.min(repeatAtUs, nowUs + assignment.timetable().leaseUs());
    }
  }

  /**
   * Returns what sends a digest after the applications that were heard before it, so that no
   * coordinator has an instant's evidence and lacks the news of a server that had applied by then.
   */
  Consumer<Digest> digestSender(Assignment assignment, long nowUs) {
    return digest -> {
      if (hasApplication) {
        sendRequests(assignment, nowUs);
      }
      uplink.send(digest);
    };
  }

  /** Sends the batch if it is due, and returns when to be called again. */
  long poll(Assignment assignment, long nowUs) {
    if (nowUs >= dueAtUs) {
      sendRequests(assignment, nowUs);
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
      boolean areAnyLeft = repeatApplications(assignment, nowUs - timetable.leaseUs());
      areAnyLeft |= tellOfEarlierRelabellings(assignment, nowUs);
      repeatAtUs = areAnyLeft ? nowUs + timetable.leaseUs() : Long.MAX_VALUE;
    }
    TimeFix now = time.read();
    long overheardAtUs = now == null ? Long.MAX_VALUE : overheard.poll(now, uplink::send);
    return Math.min(overheardAtUs, Math.min(dueAtUs, repeatAtUs));
  }

  /**
   * Applies again for the servers that have not been heard since a time. An owner may lose or drop
   * an application, and a server that is cut off cannot repeat it. Returns whether any server's
   * application has had no answer.
   */
  private boolean repeatApplications(Assignment assignment, long heardBeforeUs) {
    List<SourceState> applicants =
        new ArrayList<>(sourceTable.unansweredApplicants(zone, heardBeforeUs));
    applicants.addAll(relabellings(assignment, heardBeforeUs));
    applyFor(applicants.stream().filter(source -> source.heardAtUs() < heardBeforeUs));
    return !applicants.isEmpty();
  }

  /** Returns those that this relay has heard in its present turn, and the roster lacks. */
  private List<SourceState> relabellings(Assignment assignment, long nowUs) {
    long sinceUs = Math.max(activeSinceUs, nowUs - CatalogTimes.APPLICANTS_KEPT_US);
    return assignment.active()
        ? sourceTable.unansweredRelabellings(assignment.sources(), sinceUs)
        : List.of();
  }

  /**
   * Tells of the relabellings that this relay heard in an earlier turn, and the roster lacks.
   * Another relay may have heard more since, so it passes them on as twins, until each has a
   * stand-in. Returns whether there were any.
   */
  private boolean tellOfEarlierRelabellings(Assignment assignment, long nowUs) {
    long sinceUs = nowUs - CatalogTimes.APPLICANTS_KEPT_US;
    List<Member> twins = new ArrayList<>();
    for (SourceState source : sourceTable.unansweredRelabellings(assignment.sources(), sinceUs)) {
      Incarnation run = requireNonNull(source.incarnation());
      if ((assignment.active() && source.heardAtUs() >= activeSinceUs)
          || run.fingerprint() == assignment.sources().get(source.position()).fingerprint()
          || !source.mayBeNewerThanEntry(nowUs)) {
        continue;
      }
      if (sourceTable.hasStandIn(source, zone)) {
        source.forgetRuns();
      } else {
        twins.add(run.member());
      }
    }
    RosterRequests.ofTwins(twins).forEach(uplink::send);
    return !twins.isEmpty();
  }

  private void applyFor(Stream<SourceState> sources) {
    List<Member> members = sources.map(one -> requireNonNull(one.incarnation()).member()).toList();
    send(new RosterRequests(members, List.of()));
  }

  private void sendRequests(Assignment assignment, long nowUs) {
    send(sourceTable.rosterRequests(assignment.sources(), begunAtUs, nowUs));
    RosterRequests.ofTwins(sourceTable.unlikeTwins(assignment.timetable(), begunAtUs, nowUs))
        .forEach(uplink::send);
    hasApplication = false;
  }

  /**
   * Says when each applicant was last heard, so that no request undoes a later retirement, and
   * dates the retirements, so that none undoes a later return.
   */
  void send(RosterRequests requests) {
    TimeFix now = time.read();
    Map<String, Long> heardByUs = new HashMap<>();
    for (Member member : requests.joining()) {
      SourceState source = sourceTable.find(member.id());
      if (now != null && source != null) {
        heardByUs.put(member.id(), now.at(source.appliedAtUs()).latestUs());
      }
    }
    if (now != null) {
      requests.leaving().forEach(id -> heardByUs.put(id, now.time().latestUs()));
    }
    long doubtUs = now == null ? 0 : now.time().latestUs() - now.time().earliestUs();
    new RosterRequests(requests.joining(), requests.leaving(), heardByUs, doubtUs)
        .split()
        .forEach(uplink::send);
  }

  private void beginIfNone(long nowUs) {
    if (dueAtUs == Long.MAX_VALUE) {
      begunAtUs = nowUs;
      dueAtUs = nowUs + ReportTimes.ROSTER_BATCH_US;
    }
  }
}
