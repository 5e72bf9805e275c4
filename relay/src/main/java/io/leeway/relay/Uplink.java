package io.leeway.relay;

import static java.util.Objects.requireNonNull;

import io.leeway.link.Frame;
import io.leeway.link.Link;
import io.leeway.link.RelayHello;
import io.leeway.protocol.time.LivenessTimes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A relay's one link to a coordinator, and the search for another when it fails. */
final class Uplink {
  private static final Logger LOG = LoggerFactory.getLogger(Uplink.class);

  /**
   * After this many links have timed out, the trouble is not one dead coordinator but more likely a
   * queue of handshakes, which giving up and dialling again would only lengthen.
   */
  private static final int HASTY_TIMEOUTS = 3;

  /** So the wait for a first reply then doubles, at most this often. */
  private static final int MAX_DOUBLINGS = 3;

  /** One failure to reach the owner is usual at a failover. So many in a row are reported. */
  private static final int FAILURES_TO_REPORT = 2;

  /**
   * A relay that stands by leaves it to the active one for a while. If it were adopted first it
   * would take over, and the reports that the other holds would be lost.
   */
  private static final int STANDBY_FAILURES_TO_REPORT = 5;

  /** One link, from the moment it is dialled. */
  private static final class Attempt {
    final Link link;
    final String address;
    final long dialledAtUs;

    /** The relay was sent on to this coordinator, or has been assigned by it. */
    boolean toOwner;

    boolean answered;

    Attempt(Link link, String address, long dialledAtUs, boolean toOwner) {
      this.link = link;
      this.address = address;
      this.dialledAtUs = dialledAtUs;
      this.toOwner = toOwner;
    }
  }

  private final RelayConfig config;
  private final Link.Dialer dialer;
  private final RandomGenerator random;
  private final Deque<String> candidates = new ArrayDeque<>();
  private @Nullable Attempt attempt;
  private boolean redirected;

  /** The coordinator that it was last sent on to, or assigned by. */
  private String owner = "";

  /**
   * Attempts that failed although the owner, or a coordinator that named it, had just been heard.
   * So a relay that is cut off from everyone does not blame the owner.
   */
  private int ownerFailures;

  private long deadlineUs = Long.MIN_VALUE;
  private long retryUs = LivenessTimes.SHORTEST_REDIAL_US;
  private int timeouts;

  Uplink(RelayConfig config, Link.Dialer dialer, RandomGenerator random) {
    this.config = config;
    this.dialer = dialer;
    this.random = random;
    List<String> shuffled = new ArrayList<>(config.coordinators());
    Collections.rotate(shuffled, random.nextInt(shuffled.size()));
    candidates.addAll(shuffled);
  }

  boolean is(Link other) {
    return attempt != null && other == attempt.link;
  }

  void send(Frame frame) {
    if (attempt != null) {
      attempt.link.send(frame);
    }
  }

  void onHeard(long nowUs) {
    Attempt heard = requireNonNull(attempt);
    heard.answered = true;
    deadlineUs = nowUs + LivenessTimes.UPLINK_SILENCE_US;
    if (heard.address.equals(owner)) {
      ownerFailures = 0;
    }
  }

  /** The search has ended at the zone's owner. */
  void onAssigned() {
    Attempt assigned = requireNonNull(attempt);
    assigned.toOwner = true;
    owner = assigned.address;
    ownerFailures = 0;
    timeouts = 0;
    retryUs = LivenessTimes.SHORTEST_REDIAL_US;
  }

  void learn(List<String> coordinators) {
    candidates.removeIf(
        address -> !coordinators.contains(address) && !config.coordinators().contains(address));
    for (String address : coordinators) {
      if (!candidates.contains(address)) {
        candidates.addFirst(address);
      }
    }
  }

  void onRedirect(String address, long nowUs) {
    drop(nowUs);
    redirected = true;
    if (!address.equals(owner)) {
      owner = address;
      ownerFailures = 0;
    }
  }

  /**
   * Whether the link has been silent for so long that its coordinator must be paused or cut off.
   */
  boolean hasTimedOut(long nowUs) {
    return attempt != null && nowUs >= deadlineUs;
  }

  void drop(long nowUs) {
    Attempt ended = requireNonNull(attempt);
    boolean timedOut = hasTimedOut(nowUs);
    ended.link.close();
    attempt = null;
    if (timedOut) {
      timeouts = Math.min(timeouts + 1, HASTY_TIMEOUTS + MAX_DOUBLINGS);
    }
    if (ended.toOwner && (timedOut || !ended.answered)) {
      ownerFailures++;
    }
    // Only attempts that fail quickly need slowing down. A pause after others prolongs an outage.
    if (nowUs - ended.dialledAtUs > LivenessTimes.LONGEST_REDIAL_US) {
      retryUs = LivenessTimes.SHORTEST_REDIAL_US;
    }
    deadlineUs = nowUs + random.nextLong(retryUs);
    retryUs = Math.min(2 * retryUs, LivenessTimes.LONGEST_REDIAL_US);
  }

  /** Dials if it is time to, and says whether it did. */
  boolean maybeDial(long nowUs, boolean wasActive) {
    if (attempt != null || nowUs < deadlineUs) {
      return false;
    }
    String address = redirected ? owner : candidates.element();
    // To the back of the queue: if this link fails, every other coordinator is tried first.
    if (candidates.remove(address)) {
      candidates.addLast(address);
    }
    LOG.debug("relay {} of zone {} dials {}", config.id(), config.zone(), address);
    attempt = new Attempt(dialer.dial(address), address, nowUs, redirected);
    redirected = false;
    int toReport = wasActive ? FAILURES_TO_REPORT : STANDBY_FAILURES_TO_REPORT;
    String unreachable = ownerFailures >= toReport ? owner : "";
    send(new RelayHello(config.zone(), config.id(), wasActive, unreachable));

    deadlineUs = nowUs + (LivenessTimes.FIRST_REPLY_US << Math.max(0, timeouts - HASTY_TIMEOUTS));
    return true;
  }

  long deadlineUs() {
    return deadlineUs;
  }
}
