package io.leeway.relay;

import io.leeway.link.AgentAddresses;
import io.leeway.link.Assignment;
import io.leeway.link.Frame;
import io.leeway.link.Heartbeat;
import io.leeway.link.Link;
import io.leeway.link.Probe;
import io.leeway.link.Reassignment;
import io.leeway.link.RelayHeartbeat.Hearing;
import io.leeway.link.RelayHeartbeat.Status;
import io.leeway.link.Requirement;
import io.leeway.link.RequirementAsked;
import io.leeway.link.Route;
import io.leeway.link.RunRecords;
import io.leeway.link.RunsAsked;
import io.leeway.link.RunsTold;
import io.leeway.link.ShortAssignment;
import io.leeway.link.evidence.Plan;
import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.relay.CoordinatorLink.State;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A relay's side of its zone's ownership. It holds links to the owner and to the successor, takes
 * assignments from whichever coordinator the newest route names as owner, and tells the others when
 * it cannot reach that one. A failover is then one frame on a link that is already open.
 *
 * <p>A coordinator that is cut off from the catalog cannot become the owner, and offers to stand in
 * instead. The relay follows a stand-in only from when its owner has failed until it is heard
 * again.
 */
final class Uplink {
  /** The rest of the relay. */
  interface Listener {
    /** From any link: the nearest coordinator tells the time best. */
    void onEcho(Echo echo);

    /** Takes a heartbeat's time of sending, and returns whether to ask the time. */
    boolean onStamp(TimeInterval sent, long roundTripUs);

    void onAssignment(Assignment assignment);

    /** The roster of the last assignment has changed, and its session goes on. */
    void onReassignment(Assignment changed);

    /** Any coordinator may ask, since a zone that the catalog lacks has no owner. */
    RunsTold replyTo(RunsAsked asked);

    /** Any other frame from the owner. */
    void onOwnerFrame(Frame frame);

    /** The coordinator that gave the last assignment has been left or lost. */
    void onOwnerLost();
  }

  private final CoordinatorLinks links;
  private final long heapBytes;
  private final Supplier<List<Expiry>> keys;
  private final Listener listener;
  private final RequiredRevision required = new RequiredRevision();
  private @Nullable CoordinatorLink assignedBy;
  private @Nullable Assignment assignment;
  private String rosterHash = "";
  private long beatAtUs = Long.MAX_VALUE;

  /** A relay is polled after every few datagrams, and those change nothing here. */
  private long reviewAtUs = Long.MIN_VALUE;

  /** When the next dial or heartbeat is due. */
  private long choresAtUs = Long.MIN_VALUE;

  private boolean knewTheTime;

  /** A relay that has just started may have been active in its last run. */
  private boolean wasActive = true;

  private long idleSinceUs;
  private boolean hasClock;
  private Hearing hearing = Hearing.UNKNOWN;

  /** The route's owner has failed to answer, and has not been heard since. */
  private boolean isOwnerLost;

  /** Since when the owner has been answering and the successor has not. */
  private long successorSilentSinceUs;

  /** Links whose coordinators believe in a session that this relay has left or never began. */
  private final Set<CoordinatorLink> abandoned = new HashSet<>();

  /**
   * Links that were working when the owner failed to answer, and when it did. If one is heard after
   * that, the fault is on the way to the owner and not in the relay's own network.
   */
  private final Map<CoordinatorLink, Long> ownerFailedAtUs = new HashMap<>();

  Uplink(
      RelayConfig config,
      Supplier<List<Expiry>> keys,
      Link.Dialer dialer,
      RandomGenerator random,
      Listener listener) {
    this.heapBytes = config.heapBytes();
    this.links = new CoordinatorLinks(config, dialer, random);
    this.keys = keys;
    this.listener = listener;
  }

  /** To the coordinator that gave the last assignment. Does nothing if that has been lost. */
  void send(Frame frame) {
    if (assignedBy != null) {
      assignedBy.link().send(frame);
    }
  }

  /** To the coordinator that gave the last assignment, or the longest if that has been lost. */
  long roundTripUs() {
    return assignedBy == null ? Timetable.LONGEST_ROUND_TRIP_US : assignedBy.roundTripUs();
  }

  /** See {@link CoordinatorLink#arrivalUs}. It is of the coordinator that gave the assignment. */
  long arrivalUs(long nowUs) {
    return assignedBy == null ? Long.MIN_VALUE : assignedBy.arrivalUs(nowUs);
  }

  /** Returns by how much the delays of the last few frames to that coordinator have differed. */
  long jitterUs() {
    return assignedBy == null ? 0 : assignedBy.jitterUs();
  }

  void onFrame(Link from, Frame frame, long nowUs) {
    CoordinatorLink link = links.find(from);
    if (link == null) {
      return;
    }
    if (!isRoutine(link, frame)) {
      reviewAtUs = Long.MIN_VALUE;
    }
    if (frame instanceof Route route) {
      onRoute(link, route, nowUs);
    }
    link.onHeard(nowUs);
    if (reviewAtUs != Long.MIN_VALUE) {
      reviewAtUs = Math.min(choresAtUs, links.firstTimeoutAtUs());
    }
    if (links.isToOwner(link)) {
      ownerFailedAtUs.clear();
      isOwnerLost &= link.state() != State.ALIVE;
    }
    if (frame instanceof Heartbeat heartbeat) {
      onHeartbeat(link, heartbeat, nowUs);
    } else if (frame instanceof Assignment whole) {
      onAssignment(link, whole);
    } else if (frame instanceof ShortAssignment brief) {
      onShortAssignment(link, brief);
    } else if (frame instanceof Reassignment change) {
      onReassignment(link, change);
    } else if (frame instanceof Requirement told) {
      required.raise(told);
      if (!told.isCurrent()) {
        from.send(told);
      }
    } else if (frame instanceof RequirementAsked asked) {
      from.send(required.replyTo(asked));
    } else if (frame instanceof RunsAsked asked) {
      from.send(listener.replyTo(asked));
    } else if (link == assignedBy || (mayPrecedeAssignment(frame) && mayAssign(link))) {
      listener.onOwnerFrame(frame);
    }
  }

  boolean isAssignedBy(Link link) {
    return assignedBy != null && assignedBy == links.find(link);
  }

  void onClosed(Link closed, long nowUs) {
    CoordinatorLink link = links.find(closed);
    if (link != null) {
      onFailure(link, nowUs);
      close(link);
      reviewAtUs = Long.MIN_VALUE;
    }
  }

  /**
   * Dials, drops and sends heartbeats, and returns when to be called again.
   *
   * @param now null while the relay does not know the time
   */
  long poll(@Nullable TimeFix now, long nowUs) {
    if (nowUs >= reviewAtUs || knewTheTime != (now != null)) {
      knewTheTime = now != null;
      choresAtUs = review(now, nowUs);
      reviewAtUs = Math.min(choresAtUs, links.firstTimeoutAtUs());
    }
    return reviewAtUs;
  }

  /** Says whom the relay hears, which its next heartbeats tell. */
  void noteHearing(Hearing latest) {
    hearing = latest;
  }

  /** Says whether the relay knows the time by its own clock, which its next heartbeats tell. */
  void noteClock(boolean isBelieved) {
    hasClock = isBelieved;
  }

  /** Returns the recent steps of the clocks that tell this relay the time. */
  List<ClockStep> steps() {
    return links.all().stream().map(CoordinatorLink::step).filter(Objects::nonNull).toList();
  }

  /** The listener is not told. */
  void closeLinks() {
    links.all().forEach(links::close);
  }

  /** Whether a frame can only put off the next review. Most are the owner's heartbeats. */
  private boolean isRoutine(CoordinatorLink link, Frame frame) {
    return link == assignedBy
        && link.state() == State.ALIVE
        && links.isAlive(links.successor())
        && (frame instanceof Plan
            || frame instanceof Probe
            || (frame instanceof Heartbeat heartbeat && heartbeat.echo() == null));
  }

  private long review(@Nullable TimeFix now, long nowUs) {
    if (links.isAlive(links.successor())) {
      successorSilentSinceUs = nowUs;
    }
    for (CoordinatorLink link : links.all()) {
      if (link.maybeTimeOut(nowUs)) {
        onFailure(link, nowUs);
      }
      // Only a new link makes an owner begin a new session.
      if (link.state() == State.DEAD || (abandoned.contains(link) && mayAssign(link))) {
        close(link);
      }
    }
    if (links.isAlive(links.successor()) || !links.isAlive(links.owner())) {
      successorSilentSinceUs = nowUs;
    }
    idleSinceUs = wasActive ? nowUs : idleSinceUs;
    wasActive = isActive();
    links.surplus().forEach(this::close);
    long nextUs = Math.min(links.dial(nowUs), pollBeat(now, nowUs));
    for (CoordinatorLink link : links.all()) {
      nextUs =
          Math.min(
              nextUs,
              link.pollHeartbeat(
                  new Status(
                      isActive(),
                      rosterHash,
                      unreachableFor(link, nowUs),
                      hearing,
                      heapBytes,
                      hasClock,
                      isActive() ? 0 : idleSinceUs),
                  now == null,
                  nowUs));
      link.sendKeysIfNew(keys.get());
    }
    return nextUs;
  }

  private void onRoute(CoordinatorLink link, Route route, long nowUs) {
    String owner = links.owner();
    String successor = links.successor();
    links.onRoute(link, route);
    if (!successor.equals(links.successor())) {
      successorSilentSinceUs = nowUs;
    }
    if (!owner.equals(links.owner())) {
      ownerFailedAtUs.clear();
      isOwnerLost = false;
    }
    if (!route.isFromOwner() && !route.isFromStandIn()) {
      link.setStandingBy(false);
      abandoned.remove(link);
      leave(link);
    }
  }

  private void onHeartbeat(CoordinatorLink link, Heartbeat heartbeat, long nowUs) {
    link.noteStep(heartbeat.step());
    if (heartbeat.echo() != null) {
      // A link's first request waits for its handshake, so a near one's reply looks like a lag.
      boolean isNeedless = !link.hasEchoed() && knewTheTime && assignedBy != null;
      link.onEcho(heartbeat.echo(), nowUs);
      if (!isNeedless || link == assignedBy) {
        listener.onEcho(heartbeat.echo());
      }
    } else if (heartbeat.sent() != null && listener.onStamp(heartbeat.sent(), link.roundTripUs())) {
      link.wantHeartbeat();
      reviewAtUs = Long.MIN_VALUE;
    }
  }

  private void onShortAssignment(CoordinatorLink link, ShortAssignment brief) {
    if (assignment != null && brief.rosterHash().equals(rosterHash)) {
      onAssignment(link, brief.rest().withSources(assignment.sources()));
    } else {
      // The roster changed while the frame was on its way.
      close(link);
    }
  }

  private void onAssignment(CoordinatorLink link, Assignment next) {
    if (!mayAssign(link)) {
      abandoned.add(link);
      leave(link);
      return;
    }
    if (assignedBy != null && assignedBy != link) {
      abandoned.add(assignedBy);
      leave(assignedBy);
    }
    abandoned.remove(link);
    link.setOfStandIn(!links.isToOwner(link));
    link.setStandingBy(!next.active());
    assignedBy = link;
    assignment = next;
    wasActive |= next.active();
    rosterHash = ShortAssignment.hashOf(next.sources());
    listener.onAssignment(next);
  }

  private void onReassignment(CoordinatorLink link, Reassignment change) {
    if (assignment == null || link != assignedBy || !mayAssign(link)) {
      abandoned.add(link);
      leave(link);
      return;
    }
    assignment = change.applyTo(assignment);
    rosterHash = ShortAssignment.hashOf(assignment.sources());
    listener.onReassignment(assignment);
  }

  /** Of two stand-ins that cannot hear each other, the relay keeps to the first. */
  private boolean mayAssign(CoordinatorLink link) {
    return links.isToOwner(link)
        || (isOwnerLost
            && link.offersToStandIn()
            && (assignedBy == null || assignedBy == link || !assignedBy.offersToStandIn()));
  }

  private void onFailure(CoordinatorLink failed, long nowUs) {
    ownerFailedAtUs.remove(failed);
    if (!links.isToOwner(failed)) {
      return;
    }
    isOwnerLost = true;
    for (CoordinatorLink other : links.all()) {
      if (other != failed
          && other.hasBeenAliveSince(failed.heardAtUs())
          && ownerFailedAtUs.putIfAbsent(other, nowUs) == null) {
        other.wantHeartbeat();
      }
    }
  }

  /**
   * Just after each beat, a relay that stands by shows the owner that it could take over, and every
   * relay shows the candidates that their links work. An active relay's digests do the former.
   */
  private long pollBeat(@Nullable TimeFix now, long nowUs) {
    if (nowUs >= beatAtUs) {
      for (CoordinatorLink link : links.all()) {
        if (links.isToCandidate(link) || (link == assignedBy && !isActive())) {
          link.wantHeartbeat();
        }
      }
      beatAtUs = Long.MAX_VALUE;
    }
    if (now != null && assignment != null) {
      long beatUs = assignment.timetable().beatAfter(now.time().earliestUs());
      beatAtUs = Math.min(beatAtUs, now.monotonicAfter(beatUs));
    }
    return beatAtUs;
  }

  private String unreachableFor(CoordinatorLink link, long nowUs) {
    if (links.isToOwner(link)) {
      boolean lost = nowUs - successorSilentSinceUs > LivenessTimes.UNMEASURED.dropAfterUs();
      return lost ? links.successor() : "";
    }
    return link.heardAtUs() > ownerFailedAtUs.getOrDefault(link, Long.MAX_VALUE)
            || (isOwnerLost && link.offersToStandIn())
        ? links.owner()
        : "";
  }

  private boolean isActive() {
    return assignment != null && assignment.active();
  }

  private void close(CoordinatorLink link) {
    links.close(link);
    abandoned.remove(link);
    ownerFailedAtUs.remove(link);
    leave(link);
  }

  private void leave(CoordinatorLink link) {
    if (link == assignedBy) {
      link.setOfStandIn(false);
      assignedBy = null;
      listener.onOwnerLost();
    }
  }

  private static boolean mayPrecedeAssignment(Frame frame) {
    return frame instanceof AgentAddresses || frame instanceof RunRecords;
  }
}
