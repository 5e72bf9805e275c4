package io.leeway.relay;

import static io.leeway.protocol.time.LivenessTimes.IDLE_HEARTBEAT_US;

import io.leeway.link.Link;
import io.leeway.link.RelayHeartbeat;
import io.leeway.link.RelayHeartbeat.Status;
import io.leeway.link.RelayKeys;
import io.leeway.link.Route;
import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.time.ClockStep;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.RoundTrip;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One connection from a relay to a coordinator: whether it works, and how long its path is. */
final class CoordinatorLink {
  /**
   * A path is taken to have become slower once this many frames in a row were: two beats' worth.
   */
  private static final int ARRIVALS_KEPT = 4;

  /** The least of so many round trips is taken as the distance. */
  private static final int SAMPLES_NEEDED = 3;

  private static final long NEVER = Long.MAX_VALUE;

  /**
   * A link starts as CONNECTING. Any frame after its first route makes it ALIVE. It is SUSPECT, and
   * then DEAD, when a frame that it waits for is overdue.
   */
  enum State {
    CONNECTING,
    ALIVE,
    SUSPECT,
    DEAD
  }

  private final Link link;
  private final String dialled;

  private final RoundTrip roundTrip = new RoundTrip();
  private State state = State.CONNECTING;
  private @Nullable Route route;
  private @Nullable ClockStep step;
  private long heardAtUs;
  private long aliveSinceUs;
  private long echoedAtUs = Long.MIN_VALUE;

  /** Since when it has waited for a reply, or for the owner's next heartbeat. */
  private long waitingSinceUs;

  private @Nullable RelayHeartbeat lastSent;

  /** When the last few frames that were echoed were sent and arrived, and the quickest of them. */
  private final Deque<TimeFix> arrivals = new ArrayDeque<>();

  private @Nullable TimeFix quickest;
  private long jitterUs;
  private List<Expiry> keysSent = List.of();
  private int heartbeatsSent;
  private boolean heartbeatWanted;
  private boolean standsBy;
  private boolean isOfStandIn;

  CoordinatorLink(Link link, String dialled, long nowUs) {
    this.link = link;
    this.dialled = dialled;

    this.heardAtUs = nowUs;
    this.waitingSinceUs = nowUs;
  }

  Link link() {
    return link;
  }

  String dialled() {
    return dialled;
  }

  /** A coordinator's own name for itself may differ from the one in the relay's configuration. */
  String address() {
    return route == null ? dialled : route.sender();
  }

  State state() {
    return state;
  }

  /** The last that its coordinator sent. */
  @Nullable Route route() {
    return route;
  }

  /** When it was dialled, if it has not been heard. */
  long heardAtUs() {
    return heardAtUs;
  }

  boolean hasBeenAliveSince(long sinceUs) {
    return state == State.ALIVE && aliveSinceUs <= sinceUs;
  }

  void onRoute(Route next) {
    route = next;
  }

  void onEcho(Echo echo, long nowUs) {
    echoedAtUs = nowUs;
    roundTrip.onEcho(echo, nowUs);
    noteArrival(echo, nowUs);
  }

  boolean hasEchoed() {
    return echoedAtUs != Long.MIN_VALUE;
  }

  /** The recent step of its coordinator's clock, as the last heartbeat told it. */
  @Nullable ClockStep step() {
    return step;
  }

  void noteStep(@Nullable ClockStep told) {
    step = told;
  }

  void onHeard(long nowUs) {
    if (route == null) {
      return;
    }
    if (state != State.ALIVE) {
      state = State.ALIVE;
      aliveSinceUs = nowUs;
    }
    heardAtUs = nowUs;
    waitingSinceUs = (route.isFromOwner() || isOfStandIn) && !standsBy ? nowUs : NEVER;
  }

  /** Notes whether the coordinator has just told the relay to stand by, and so will only reply. */
  void setStandingBy(boolean told) {
    standsBy = told;
    onHeard(heardAtUs);
  }

  /** Notes whether the relay follows its coordinator in place of the zone's owner. */
  void setOfStandIn(boolean isFollowed) {
    if (isOfStandIn != isFollowed) {
      isOfStandIn = isFollowed;
      waitingSinceUs = state == State.ALIVE ? NEVER : waitingSinceUs;
    }
  }

  /** Returns whether its coordinator offers to serve the zone if the owner is lost. */
  boolean offersToStandIn() {
    return state == State.ALIVE && route != null && route.isFromStandIn();
  }

  /** Moves on to SUSPECT or DEAD if it is time to, and returns whether it did. */
  boolean maybeTimeOut(long nowUs) {
    if (nowUs < timeoutAtUs()) {
      return false;
    }
    state = state == State.SUSPECT ? State.DEAD : State.SUSPECT;
    return true;
  }

  long timeoutAtUs() {
    if (waitingSinceUs == NEVER) {
      return NEVER;
    }
    LivenessTimes timeouts = LivenessTimes.of(roundTrip);
    return waitingSinceUs
        + (state == State.SUSPECT ? timeouts.dropAfterUs() : timeouts.relaySuspectsAfterUs());
  }

  void sendKeysIfNew(List<Expiry> keys) {
    if (!keys.equals(keysSent)) {
      keysSent = keys;
      link.send(new RelayKeys(keys));
    }
  }

  long roundTripUs() {
    return roundTrip.leastUs();
  }

  /**
   * Returns the latest time, by the coordinator's clock, at which a frame that is sent now should
   * arrive, or {@link Long#MIN_VALUE} if that is not known.
   */
  long arrivalUs(long nowUs) {
    return quickest == null ? Long.MIN_VALUE : quickest.at(nowUs).latestUs();
  }

  long jitterUs() {
    return jitterUs;
  }

  private void noteArrival(Echo echo, long nowUs) {
    long arrivedUs = echo.time().latestUs() - echo.heldUs();
    if (quickest != null) {
      long slowerOutUs = arrivedUs - arrivalUs(echo.askedAtUs());
      long slowerBackUs = nowUs - echo.askedAtUs() - echo.heldUs() - roundTripUs() - slowerOutUs;
      // A busy end delays only the frames that come to it, so this is a longer path.
      if (Math.min(slowerOutUs, slowerBackUs) > ClockTimes.UNSEEN_LAG_US) {
        arrivals.clear();
      }
    }
    arrivals.add(new TimeFix(echo.askedAtUs(), new TimeInterval(arrivedUs, arrivedUs)));
    if (arrivals.size() > ARRIVALS_KEPT) {
      arrivals.remove();
    }
    quickest = Collections.min(arrivals, Comparator.comparingLong(fix -> fix.at(nowUs).latestUs()));
    jitterUs =
        arrivals.stream()
            .mapToLong(fix -> fix.at(nowUs).earliestUs() - arrivalUs(nowUs))
            .reduce(0, Math::max);
  }

  /** Has the next poll send a heartbeat. */
  void wantHeartbeat() {
    heartbeatWanted = true;
  }

  /** Sends a heartbeat if one is due or there is news, and returns when the next is due. */
  long pollHeartbeat(Status status, boolean needsTime, long nowUs) {
    boolean measured = state == State.ALIVE && roundTrip.samples() >= SAMPLES_NEEDED;
    if (lastSent == null
        || !lastSent.status().equals(status)
        || (measured && lastSent.roundTripUs() == null)
        || heartbeatWanted
        || nowUs >= heartbeatAtUs(lastSent, needsTime)) {
      lastSent = new RelayHeartbeat(nowUs, status, measured ? roundTrip.leastUs() : null);
      link.send(lastSent);
      heartbeatsSent++;
      heartbeatWanted = false;
      waitingSinceUs = Math.min(waitingSinceUs, nowUs);
    }
    return heartbeatAtUs(lastSent, needsTime);
  }

  private long heartbeatAtUs(RelayHeartbeat last, boolean needsTime) {
    // One more than is needed, since the first reply has waited for the handshake.
    boolean measuring = roundTrip.samples() < SAMPLES_NEEDED && heartbeatsSent <= SAMPLES_NEEDED;
    boolean soon = state == State.ALIVE && (measuring || needsTime);
    if (soon) {
      return last.sentAtUs() + ClockTimes.RELAY_RETRY_US;
    }
    // The echo of a digest does all that a heartbeat would, but tell of a new round trip.
    Long toldUs = last.roundTripUs();
    boolean isTold =
        toldUs != null && Math.abs(toldUs - roundTripUs()) <= LivenessTimes.NOTABLE_DETOUR_US;
    return (isTold ? Math.max(last.sentAtUs(), echoedAtUs) : last.sentAtUs()) + IDLE_HEARTBEAT_US;
  }
}
