package io.leeway.client;

import java.net.URI;
import java.util.Comparator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a watch supplied from a good stream. Used only on the watch's executor.
 *
 * <p>Every change is made the same way: a candidate is opened beside the current stream, and takes
 * its place at its first heartbeat. That serves for moving to another coordinator, for changing the
 * queries, and for taking a new reading of the coordinator's clock; and it leaves no gap. A stream
 * that falls silent is kept until a candidate has succeeded or failed, so a few lost packets do not
 * move the watch.
 */
final class Subscription implements EventStream.Owner {
  private static final long RENEWAL_GAP_US = 1_000_000;

  // The pauses between attempts once all coordinators have failed. When all are unhealthy the cause
  // is usually shared, and the current stream will tell of the recovery by itself.
  private static final long DISCONNECTED_PAUSE_US = 200_000;
  private static final long UNHEALTHY_PAUSE_US = 1_000_000;

  // A stream that is only slow is doubted a few times at once, and then once in each gap. A
  // handshake
  // is costly, so watches that tried again at every delay would keep a busy machine busy.
  private static final int DOUBTS_AT_ONCE = 3;
  private static final long DOUBT_GAP_US = 6_000_000;

  /** An address may be a load balancer's, so its bad health keeps a watch away only so long. */
  private static final long RECHECK_GAP_US = 3_000_000;

  private final Coordinators coordinators;
  private final LocalClock clock;
  private final Transport transport;
  private final Executor executor;
  private final ListenerDispatcher dispatcher;
  private final Consumer<LeewayException> onDenied;

  private @Nullable EventStream candidate;
  private @Nullable EventStream current;

  /** Kept until it has brought all the notices that were sent before its successor subscribed. */
  private @Nullable EventStream previous;

  /** The first refusal, of the token or of the request, that no stream has disproved since. */
  private @Nullable LeewayException denial;

  /** The queries that were asked for in that request. */
  private WatchedQueries denied = WatchedQueries.NONE;

  private int failuresSinceDenial;
  private int failuresInARow;
  private long nextAttemptUs;
  private long stayUntilUs;
  private long nextRecheckUs;
  private long nextDoubtUs = Long.MIN_VALUE;

  /** Whether the candidate was opened only because its coordinator is preferred. */
  private boolean candidateIsOptional;

  /** The current stream's coordinator while it is healthy, so that only changes are told. */
  private @Nullable URI serving;

  Subscription(
      Coordinators coordinators,
      LocalClock clock,
      Transport transport,
      Executor executor,
      ListenerDispatcher dispatcher,
      Consumer<LeewayException> onDenied) {
    this.onDenied = onDenied;
    this.coordinators = coordinators;
    this.clock = clock;
    this.transport = transport;
    this.executor = executor;
    this.dispatcher = dispatcher;
  }

  /** Does whatever is due, and returns the local time by which to be called again. */
  long poll(WatchedQueries wanted) {
    if (wanted.equals(WatchedQueries.NONE)) {
      closeAll();
      return Long.MAX_VALUE;
    }
    long nowUs = clock.nowUs();
    if (candidate != null && !isWorthOpening(candidate, wanted)) {
      closeCandidate();
    }
    if (candidate != null && nowUs >= openingEndsUs(candidate)) {
      drop(candidate, "no reply in time");
    }
    long dueUs = current == null || isSilent() ? Long.MAX_VALUE : silentFromUs(current);
    if (candidate == null && needsCandidate(wanted)) {
      boolean isOnlySlow = current != null && current.healthy() && current.selection() == wanted;
      long attemptUs = isOnlySlow ? Math.max(nextAttemptUs, nextDoubtUs) : nextAttemptUs;
      if (nowUs < attemptUs) {
        return Math.min(dueUs, attemptUs);
      }
      if (isOnlySlow) {
        nextDoubtUs =
            Math.max(nextDoubtUs, nowUs - (DOUBTS_AT_ONCE - 1) * DOUBT_GAP_US) + DOUBT_GAP_US;
      }
      nextCoordinator(wanted).ifPresent(coordinator -> openCandidate(coordinator, wanted));
      candidateIsOptional = false;
    } else if (candidate == null && nowUs >= stayUntilUs) {
      stayUntilUs = nowUs + coordinators.drawStayUs();
      coordinators
          .betterThan(Objects.requireNonNull(current).coordinator())
          .ifPresent(coordinator -> openCandidate(coordinator, wanted));
      candidateIsOptional = true;
    }
    return candidate == null ? dueUs : Math.min(dueUs, openingEndsUs(candidate));
  }

  @Override
  public void onHeartbeat(EventStream stream) {
    if (stream.selection() == denied || isTokenDenied()) {
      denial = null;
    }
    coordinators.probeIfDue();
    if (stream == previous && (current == null || stream.hasReached(current))) {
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
  public void onBroken(EventStream stream, LeewayException why) {
    if (why.kind() != LeewayException.Kind.UNAVAILABLE
        && (denial == null || stream.selection() != denied)) {
      denial = why;
      denied = stream.selection();
      failuresSinceDenial = 0;
    }
    drop(stream, String.valueOf(why.getMessage()));
  }

  /**
   * Selections are compared by identity: a query removed and added again needs its answer anew. A
   * change waits for the current stream to catch up, or frequent ones would starve the queries that
   * each stream sends last.
   */
  private boolean needsCandidate(WatchedQueries wanted) {
    return current == null
        || !current.healthy()
        || isSilent()
        || (current.selection() != wanted && current.hasCaughtUp())
        || (current.clockUncertaintyUs() > times(current).maxClockUncertaintyUs()
            && clock.nowUs() > current.openedUs() + RENEWAL_GAP_US);
  }

  /** A move by preference gives way to one that is needed, and a needed one ends with the need. */
  private boolean isWorthOpening(EventStream stream, WatchedQueries wanted) {
    return candidateIsOptional != needsCandidate(wanted)
        && !isNoBetter(stream.coordinator(), wanted);
  }

  private boolean isSilent() {
    return current != null && clock.nowUs() >= silentFromUs(current);
  }

  private long silentFromUs(EventStream stream) {
    return stream.heardUs() + times(stream).silenceUs();
  }

  private long openingEndsUs(EventStream stream) {
    return stream.heardUs() + times(stream).openingUs(failuresInARow / coordinators.count());
  }

  private StreamTimes times(EventStream stream) {
    return StreamTimes.of(coordinators.roundTripUs(stream.coordinator()));
  }

  /** If there is none, the question comes up again at the current stream's next heartbeat. */
  private Optional<URI> nextCoordinator(WatchedQueries wanted) {
    if (current == null) {
      return coordinators.inOrder().stream().findFirst();
    }
    URI present = current.coordinator();
    if (isSilent()) {
      return coordinators.inOrder().stream().min(Comparator.comparing(present::equals));
    }
    return current.healthy() && failuresInARow == 0
        ? Optional.of(present)
        : coordinators.inOrder().stream().filter(each -> !isNoBetter(each, wanted)).findFirst();
  }

  private boolean isNoBetter(URI coordinator, WatchedQueries wanted) {
    return current != null
        && !isSilent()
        && current.selection() == wanted
        && (current.healthy() || clock.nowUs() < nextRecheckUs)
        && ConnectionLimiter.of(transport.http(), coordinator).isKnownUnhealthy();
  }

  private void openCandidate(URI coordinator, WatchedQueries wanted) {
    candidate = new EventStream(coordinator, wanted, transport, clock, executor, this);
    candidate.open();
    coordinators.probeIfDue();
  }

  /** An unhealthy coordinator is better than none: its answers say what is wrong. */
  private void consider(EventStream stream) {
    candidate = null;
    if (isSilent()) {
      // The doubt was right, so it must not delay the next.
      nextDoubtUs = Math.min(nextDoubtUs, clock.nowUs());
    }
    dropCurrentIfSilent();
    if (stream.healthy()) {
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
      stayUntilUs = clock.nowUs() + coordinators.drawStayUs();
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
      dropCurrentIfSilent();
      failedAttempt(stream, why);
    } else if (stream == current) {
      current = null;
      lost(stream, why);
    }
  }

  private void dropCurrentIfSilent() {
    if (current != null && isSilent()) {
      drop(current, "no heartbeat");
    }
  }

  private void lost(EventStream stream, String why) {
    serving = null;
    nextRecheckUs = clock.nowUs() + RECHECK_GAP_US;
    coordinators.failed(stream.coordinator());
    dispatcher.trouble(stream.coordinator(), why);
  }

  private void failedAttempt(EventStream stream, String why) {
    coordinators.failed(stream.coordinator());
    if (candidateIsOptional) {
      return;
    }
    failuresInARow++;
    nextRecheckUs = clock.nowUs() + RECHECK_GAP_US;
    if (failuresInARow >= coordinators.count()) {
      // The random part keeps a crowd of clients from returning all at once.
      long pauseUs = current == null ? DISCONNECTED_PAUSE_US : UNHEALTHY_PAUSE_US;
      nextAttemptUs =
          clock.nowUs() + ThreadLocalRandom.current().nextLong(pauseUs / 2, pauseUs * 3 / 2);
    }
    dispatcher.trouble(stream.coordinator(), why);
    // A stream that is open shows that the token is good, but not that other queries would pass.
    if (denial != null
        && (isTokenDenied() || stream.selection() == denied)
        && ++failuresSinceDenial >= coordinators.count()
        && (current == null || (!isTokenDenied() && current.selection() != denied))) {
      onDenied.accept(denial);
    }
  }

  private boolean isTokenDenied() {
    return denial != null && denial.kind() == LeewayException.Kind.DENIED;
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
