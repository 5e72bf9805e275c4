package io.leeway.client;

import java.net.URI;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a watch supplied from a good stream. Used only on the watch's executor.
 *
 * <p>Every change is made the same way: a candidate is opened beside the current stream, and takes
 * its place at its first heartbeat. That serves for moving to another coordinator, for changing the
 * queries, and for taking a new reading of the coordinator's clock; and it leaves no gap.
 */
final class Subscription implements EventStream.Owner {
  /** Three heartbeats, and a little. */
  private static final long SILENCE_US = 800_000;

  /** A candidate gets longer after each round of failures, in case it is only slow. */
  private static final long LONGEST_OPENING_US = 3_200_000;

  /**
   * With more uncertainty about the coordinator's clock, answers would expire here before their
   * successors came.
   */
  private static final long MAX_CLOCK_UNCERTAINTY_US = 400_000;

  private static final long RENEWAL_GAP_US = 1_000_000;

  // The pauses between attempts once all coordinators have failed. When all are unhealthy the cause
  // is usually shared, and the current stream will tell of the recovery by itself.
  private static final long DISCONNECTED_PAUSE_US = 200_000;
  private static final long UNHEALTHY_PAUSE_US = 1_000_000;

  private final Coordinators coordinators;
  private final LocalClock clock;
  private final Transport transport;
  private final Executor executor;
  private final ListenerDispatcher dispatcher;

  private @Nullable EventStream candidate;
  private @Nullable EventStream current;

  /** Kept until its next heartbeat, for notices sent before its successor had subscribed. */
  private @Nullable EventStream previous;

  private int failuresInARow;
  private long nextAttemptUs;
  private long returnAtUs;

  /** The current stream's coordinator while it is healthy, so that only changes are told. */
  private @Nullable URI serving;

  Subscription(
      Coordinators coordinators,
      LocalClock clock,
      Transport transport,
      Executor executor,
      ListenerDispatcher dispatcher) {
    this.coordinators = coordinators;
    this.clock = clock;
    this.transport = transport;
    this.executor = executor;
    this.dispatcher = dispatcher;
  }

  /** Does whatever is due, and returns the local time by which to be called again. */
  long poll(Selection wanted) {
    if (wanted.equals(Selection.NONE)) {
      closeAll();
      return Long.MAX_VALUE;
    }
    long nowUs = clock.nowUs();
    if (current != null && nowUs >= current.heardUs() + SILENCE_US) {
      drop(current, "no heartbeat");
    }
    if (candidate != null
        && (!(needsCandidate(wanted) || isReturn(candidate))
            || isNoBetter(candidate.coordinator(), wanted))) {
      closeCandidate();
    }
    if (candidate != null && nowUs >= candidate.heardUs() + openingLimitUs()) {
      drop(candidate, "no reply in time");
    }
    long dueUs = current == null ? Long.MAX_VALUE : current.heardUs() + SILENCE_US;
    if (candidate == null && needsCandidate(wanted)) {
      if (nowUs < nextAttemptUs) {
        return Math.min(dueUs, nextAttemptUs);
      }
      nextCoordinator(wanted).ifPresent(coordinator -> openCandidate(coordinator, wanted));
    } else if (candidate == null && isAway() && nowUs >= returnAtUs) {
      returnAtUs = nowUs + coordinators.drawAbsenceUs();
      openCandidate(coordinators.favourite(), wanted);
    }
    return candidate == null ? dueUs : Math.min(dueUs, candidate.heardUs() + openingLimitUs());
  }

  @Override
  public void onHeartbeat(EventStream stream) {
    if (stream == previous) {
      closePrevious();
    } else if (stream == candidate) {
      consider(stream);
    }
    if (stream == current) {
      noteHealth(stream);
    }
  }

  @Override
  public void onEvent(EventStream stream, Event event) {
    if (stream == current || event instanceof Event.Noticed) {
      dispatcher.show(event, stream.time());
    }
  }

  @Override
  public void onBroken(EventStream stream, String why) {
    drop(stream, why);
  }

  /** Selections are compared by identity: a query removed and added again needs its answer anew. */
  private boolean needsCandidate(Selection wanted) {
    return current == null
        || !current.healthy()
        || current.selection() != wanted
        || (current.clockUncertaintyUs() > MAX_CLOCK_UNCERTAINTY_US
            && clock.nowUs() > current.openedUs() + RENEWAL_GAP_US);
  }

  /** Whether it is well served, but not by its favourite. */
  private boolean isAway() {
    return current != null
        && current.healthy()
        && !current.coordinator().equals(coordinators.favourite());
  }

  private boolean isReturn(EventStream stream) {
    return isAway() && stream.coordinator().equals(coordinators.favourite());
  }

  /** If there is none, the question comes up again at the current stream's next heartbeat. */
  private Optional<URI> nextCoordinator(Selection wanted) {
    return current != null && current.healthy() && failuresInARow == 0
        ? Optional.of(current.coordinator())
        : coordinators.inOrder().stream().filter(each -> !isNoBetter(each, wanted)).findFirst();
  }

  private boolean isNoBetter(URI coordinator, Selection wanted) {
    return current != null
        && current.selection() == wanted
        && ConnectionLimiter.of(transport.http(), coordinator).isKnownUnhealthy();
  }

  private void openCandidate(URI coordinator, Selection wanted) {
    candidate = new EventStream(coordinator, wanted, transport, clock, executor, this);
    candidate.open();
  }

  private long openingLimitUs() {
    return Math.min(LONGEST_OPENING_US, SILENCE_US * (1 + failuresInARow / coordinators.count()));
  }

  /** An unhealthy coordinator is better than none: its answers say what is wrong. */
  private void consider(EventStream stream) {
    candidate = null;
    if (stream.healthy()) {
      if (isReturn(stream)) {
        coordinators.favouriteIsBack();
      }
      failuresInARow = 0;
      nextAttemptUs = 0;
      adopt(stream);
      return;
    }
    if (current == null || (!current.healthy() && current.selection() != stream.selection())) {
      adopt(stream);
    } else {
      stream.close();
    }
    failedAttempt(stream, "not healthy");
  }

  private void adopt(EventStream stream) {
    closePrevious();
    previous = current;
    current = stream;
  }

  private void noteHealth(EventStream stream) {
    if (stream.healthy() && !stream.coordinator().equals(serving)) {
      serving = stream.coordinator();
      returnAtUs = clock.nowUs() + coordinators.drawAbsenceUs();
      failuresInARow = 0;
      nextAttemptUs = 0;
      dispatcher.connected(serving);
    } else if (!stream.healthy() && serving != null) {
      lost(stream, "not healthy");
    }
  }

  private void drop(EventStream stream, String why) {
    stream.close();
    if (stream == candidate) {
      candidate = null;
      failedAttempt(stream, why);
    } else if (stream == current) {
      // A favourite that is still gone must not hold up the search.
      if (candidate != null && isReturn(candidate)) {
        closeCandidate();
      }
      current = null;
      lost(stream, why);
    }
  }

  private void lost(EventStream stream, String why) {
    serving = null;
    coordinators.failed(stream.coordinator());
    dispatcher.trouble(stream.coordinator(), why);
  }

  private void failedAttempt(EventStream stream, String why) {
    // A favourite that is still gone is no news to anyone.
    if (isReturn(stream)
        && stream.selection() == Objects.requireNonNull(current).selection()
        && failuresInARow == 0) {
      return;
    }
    coordinators.failed(stream.coordinator());
    failuresInARow++;
    if (failuresInARow >= coordinators.count()) {
      // The random part keeps a crowd of clients from returning all at once.
      long pauseUs = current == null ? DISCONNECTED_PAUSE_US : UNHEALTHY_PAUSE_US;
      nextAttemptUs =
          clock.nowUs() + ThreadLocalRandom.current().nextLong(pauseUs / 2, pauseUs * 3 / 2);
    }
    dispatcher.trouble(stream.coordinator(), why);
  }

  private void closePrevious() {
    if (previous != null) {
      previous.close();
      previous = null;
    }
  }

  private void closeCandidate() {
    if (candidate != null) {
      candidate.close();
      candidate = null;
    }
  }

  private void closeAll() {
    closePrevious();
    closeCandidate();
    if (current != null) {
      current.close();
      current = null;
    }
  }
}
