package io.leeway.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.frame.PeerHeartbeat;
import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.PeerHello;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.TimeFix;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Another coordinator: the link to it, and what its heartbeats have shown. */
final class Peer {

  /** Whether its clock and ours could both be right, when they were last compared. */
  enum Comparison {
    NONE,
    AGREES,
    DISAGREES
  }

  private final String address;
  private final long knownSinceUs;
  private @Nullable Link outgoing;
  private @Nullable Link incoming;
  private @Nullable PeerHeartbeat heartbeat;
  private long heardAtUs;
  private long dialledAtUs;
  private long inTouchAtUs;
  private boolean everInTouch;
  private Comparison comparison = Comparison.NONE;

  Peer(String address, long nowUs) {
    this.address = address;
    this.knownSinceUs = nowUs;
    this.dialledAtUs = nowUs - LivenessTimes.PEER_REDIAL_US;
    this.inTouchAtUs = nowUs;
  }

  String address() {
    return address;
  }

  Comparison comparison() {
    return comparison;
  }

  /** Each hears the other. */
  boolean isInTouch(long nowUs) {
    return isHeard(nowUs) && requireNonNull(heartbeat).echo() != null;
  }

  /** One that has only just become known gets time to connect before it is given up. */
  boolean isLost(long nowUs) {
    return !isInTouch(nowUs)
        && (everInTouch || nowUs - knownSinceUs > 2 * LivenessTimes.PEER_SILENCE_US);
  }

  boolean isConnected() {
    return incoming != null;
  }

  /** Lost, or on the way to it: it is overdue, or says that we are. */
  boolean isFading(long nowUs) {
    Echo echo = heartbeat == null ? null : heartbeat.echo();
    return isLost(nowUs)
        || (echo != null
            && Math.max(nowUs - heardAtUs, echo.heldUs()) > LivenessTimes.PEER_OVERDUE_US);
  }

  boolean isHealthy() {
    return heartbeat != null && heartbeat.healthy();
  }

  /** When it will stop counting as heard, unless it speaks. */
  long silentAtUs(long nowUs) {
    return isHeard(nowUs) ? heardAtUs + LivenessTimes.PEER_SILENCE_US : Long.MAX_VALUE;
  }

  void send(Frame frame) {
    if (outgoing != null) {
      outgoing.send(frame);
    }
  }

  /** Returns whether there is a new link, on which it knows nothing yet. */
  boolean maybeDial(Link.Dialer dialer, String self, long nowUs, long listenedUntilUs) {
    if (outgoing != null
        && listenedUntilUs - Math.max(inTouchAtUs, dialledAtUs) > LivenessTimes.PEER_STUCK_US) {
      outgoing.close();
      outgoing = null;
    }
    if (outgoing != null || nowUs - dialledAtUs < LivenessTimes.PEER_REDIAL_US) {
      return false;
    }
    dialledAtUs = nowUs;
    outgoing = dialer.dial(address);
    outgoing.send(new PeerHello(self));
    return true;
  }

  void sendHeartbeat(TimeFix now, long listenedUntilUs, boolean healthy) {
    long nowUs = now.monotonicUs();
    Echo echo =
        isHeard(listenedUntilUs)
            ? new Echo(requireNonNull(heartbeat).sentAtUs(), nowUs - heardAtUs, now.time())
            : null;
    send(new PeerHeartbeat(nowUs, echo, healthy));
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
    long nowUs = now.monotonicUs();
    heartbeat = next;
    heardAtUs = nowUs;
    Echo echo = next.echo();
    if (echo == null) {
      return;
    }
    everInTouch = true;
    inTouchAtUs = nowUs;
    // It may be answering an earlier run of this coordinator, whose monotonic clock was another.
    if (knownSinceUs <= echo.askedAtUs() && echo.askedAtUs() <= nowUs) {
      boolean agrees = echo.arrivingAt(nowUs).time().overlaps(now.time());
      comparison = agrees ? Comparison.AGREES : Comparison.DISAGREES;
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
    return heartbeat != null && nowUs - heardAtUs < LivenessTimes.PEER_SILENCE_US;
  }
}
