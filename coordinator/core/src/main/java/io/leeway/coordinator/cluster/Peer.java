package io.leeway.coordinator.cluster;

import static io.leeway.protocol.time.LivenessTimes.RETRY_US;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.frame.LoadReport;
import io.leeway.coordinator.frame.PeerHeartbeat;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.PeerHello;
import io.leeway.protocol.time.ClockTimes;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.RoundTrip;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TimeInterval;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Another coordinator: the link to it, and what its heartbeats have shown. */
final class Peer {
  /** A heartbeat that shows that each hears the other leads from any state to IN_TOUCH. */
  enum State {
    /** It has only just become known. */
    CONNECTING,
    IN_TOUCH,
    /** Its link has closed, or one of the two has not heard the other for too long. */
    SUSPECT,
    /** It has been out of touch for so long that no second opinion is needed. */
    LOST
  }

  /** Whether its clock and ours could both be right, when they were last compared. */
  enum Comparison {
    NONE,
    AGREES,
    DISAGREES
  }

  private final String address;
  private final long knownSinceUs;
  private final RoundTrip roundTrip = new RoundTrip();
  private @Nullable Link outgoing;
  private @Nullable Link incoming;
  private @Nullable PeerHeartbeat heartbeat;
  private long heardAtUs;
  private long dialledAtUs;
  private long inTouchAtUs;
  private long steppedAtUs = Long.MIN_VALUE;
  private boolean everInTouch;
  private boolean hasLoadExpired;

  /** Until the link has carried a greeting, frames are dropped as if there were no link. */
  private boolean isGreeted;

  /** Whether the peer had left the link before this one unanswered, or had closed its own too. */
  private boolean wasUnanswered;

  private int heartbeatTurns = 1;
  private HistoryId history = HistoryId.UNKNOWN;
  private Comparison comparison = Comparison.NONE;

  Peer(String address, long nowUs) {
    this.address = address;
    this.knownSinceUs = nowUs;
    this.dialledAtUs = nowUs - RETRY_US;
    this.inTouchAtUs = nowUs;
  }

  String address() {
    return address;
  }

  /** The last that it named. The first heartbeat on a link is sent in the oldest version. */
  HistoryId history() {
    return history;
  }

  Comparison comparison() {
    return comparison;
  }

  LivenessTimes timeouts() {
    return LivenessTimes.of(roundTrip);
  }

  /** Zero if it has never been reached. */
  long measuredRoundTripUs() {
    return roundTrip.samples() == 0 ? 0 : roundTrip.leastUs();
  }

  /** It sends this coordinator one heartbeat in so many. */
  void setHeartbeatTurns(int turns) {
    heartbeatTurns = turns;
  }

  State state(long nowUs) {
    if (isHeard(nowUs) && requireNonNull(heartbeat).echo() != null) {
      return State.IN_TOUCH;
    } else if (nowUs - inTouchAtUs >= timeouts().peerLostAfterUs(heartbeatTurns)) {
      return State.LOST;
    }
    return everInTouch ? State.SUSPECT : State.CONNECTING;
  }

  boolean isConnected() {
    return incoming != null;
  }

  boolean isHealthy() {
    return heartbeat != null && heartbeat.healthy();
  }

  LoadReport load() {
    return heartbeat == null || hasLoadExpired ? LoadReport.IDLE : heartbeat.load();
  }

  /** A link stays open for hours after its site has lost power, and its last report must not. */
  void expireLoad(long listenedUntilUs) {
    hasLoadExpired = listenedUntilUs - heardAtUs > LivenessTimes.LOAD_REPORT_US;
  }

  /** Whether its last heartbeat said that it has lost touch with a third coordinator. */
  boolean findsSilent(String other) {
    return heartbeat != null && heartbeat.silent().contains(other);
  }

  /** Whether its last heartbeat was certainly sent after this true time. */
  boolean hasSpokenSince(long instantUs) {
    Echo echo = heartbeat == null ? null : heartbeat.echo();
    return echo != null && echo.time().earliestUs() >= instantUs;
  }

  /** Whether its last heartbeat echoes one that was sent to it after this monotonic time. */
  boolean hasHeardSince(long sinceUs) {
    Echo echo = heartbeat == null ? null : heartbeat.echo();
    return echo != null && echo.askedAtUs() > sinceUs;
  }

  /** When it will count as silent, unless a frame comes from it first. */
  long silentAtUs(long nowUs) {
    return isHeard(nowUs) ? heardAtUs + suspectAfterUs() : Long.MAX_VALUE;
  }

  void send(Frame frame) {
    if (outgoing != null && isGreeted) {
      outgoing.send(frame);
    }
  }

  void maybeDial(Link.Dialer dialer, String self, long nowUs, long listenedUntilUs) {
    long unansweredUs = listenedUntilUs - Math.max(inTouchAtUs, dialledAtUs);
    if (outgoing != null && unansweredUs > timeouts().dropAfterUs()) {
      outgoing.close();
      outgoing = null;
    }
    if (outgoing == null && nowUs - dialledAtUs >= RETRY_US) {
      wasUnanswered = inTouchAtUs <= dialledAtUs || (everInTouch && incoming == null);
      isGreeted = false;
      dialledAtUs = nowUs;
      outgoing = dialer.dial(address);
      outgoing.send(new PeerHello(self));
    }
  }

  /**
   * Returns whether there is a new link, on which it knows nothing yet. A peer that left the last
   * link unanswered must first accept this one, so one that is dead or stuck costs only the dials.
   */
  boolean awaitsGreeting() {
    return outgoing != null && !isGreeted && (!wasUnanswered || outgoing.isAccepted());
  }

  void greet(List<Frame> greeting) {
    isGreeted = true;
    greeting.forEach(this::send);
  }

  void sendHeartbeat(
      TimeFix now,
      long listenedUntilUs,
      boolean healthy,
      List<String> silent,
      HistoryId ours,
      LoadReport load) {
    long nowUs = now.monotonicUs();
    Echo echo =
        isHeard(listenedUntilUs)
            ? new Echo(requireNonNull(heartbeat).sentAtUs(), nowUs - heardAtUs, now.time())
            : null;
    send(new PeerHeartbeat(nowUs, echo, healthy, silent, ours, load));
  }

  /** Returns the link that this one replaces, now closed. */
  @Nullable Link accept(Link link) {
    Link old = incoming;
    if (old != null) {
      old.close();
    }
    incoming = link;
    return old;
  }

  void onHeartbeat(PeerHeartbeat next, TimeFix now) {
    if (next.history().isKnown()) {
      history = next.history();
    }
    long nowUs = now.monotonicUs();
    heartbeat = next;
    heardAtUs = nowUs;
    hasLoadExpired = false;
    Echo echo = next.echo();
    if (echo == null) {
      return;
    }
    everInTouch = true;
    inTouchAtUs = nowUs;
    // It may be answering an earlier run of this coordinator, whose monotonic clock was another.
    if (knownSinceUs <= echo.askedAtUs() && echo.askedAtUs() <= nowUs) {
      roundTrip.onEcho(echo, nowUs);
      compareClocks(echo, now);
    }
  }

  /**
   * An agreement counts only if the peer could have refuted a wrong clock. It could not if a step
   * has left it unsure of the time, if its heartbeat was long on the way, or if the round trip
   * began before our own last step.
   */
  private void compareClocks(Echo echo, TimeFix now) {
    TimeInterval onArrival = echo.arrivingAt(now.monotonicUs()).time();
    long uncertaintyUs = echo.time().widthUs();
    boolean knowsTime =
        isHealthy() || uncertaintyUs <= now.time().widthUs() + ClockTimes.TOLERABLE_STEP_US;
    boolean prompt = onArrival.widthUs() - uncertaintyUs <= ClockTimes.SLOWEST_COMPARISON_US;
    if (!onArrival.overlaps(now.time())) {
      comparison = Comparison.DISAGREES;
    } else if (knowsTime && prompt && echo.askedAtUs() >= steppedAtUs) {
      comparison = Comparison.AGREES;
    }
  }

  void forgetAgreement(long nowUs) {
    steppedAtUs = nowUs;
    if (comparison == Comparison.AGREES) {
      comparison = Comparison.NONE;
    }
  }

  void forgetDisagreement() {
    if (comparison == Comparison.DISAGREES) {
      comparison = Comparison.NONE;
    }
  }

  void onClosed(Link link) {
    if (link == outgoing) {
      outgoing = null;
    } else if (link == incoming) {
      incoming = null;
      heartbeat = null;
    }
  }

  void close() {
    Stream.of(outgoing, incoming).filter(Objects::nonNull).forEach(Link::close);
  }

  private boolean isHeard(long nowUs) {
    return heartbeat != null && nowUs - heardAtUs < suspectAfterUs();
  }

  private long suspectAfterUs() {
    return timeouts().peerSuspectAfterUs(heartbeatTurns);
  }
}
