package io.leeway.protocol.time;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * How an agent or a relay knows the time: by round trips to the tier above it, narrowed by its own
 * wall clock while its error has a bound and no round trip has contradicted it.
 *
 * <p>The monotonic clock stands still while a host sleeps, which shows as a step of the wall clock.
 * But drift and real steps can hide that, and the longer the clocks go unread, the more drift there
 * may be. So a long gap between readings counts as a step too.
 *
 * <p>Both clocks may also stand still, or be slewed, together. Only a round trip shows that, by
 * contradicting the earlier ones. It does not show when the clocks went wrong, so an instant before
 * such a correction may have been at the reading that either side of it gives.
 */
public final class ClockSync {
  /** Echoes of times beyond this are ignored, so that no sum or difference of times overflows. */
  private static final long FARTHEST_US = 1L << 58;

  /** More than a source makes while one instant can be asked for. */
  private static final int CORRECTIONS_KEPT = 32;

  private static final long MOST_LAG_US = 2 * LivenessTimes.OWNER_HEARTBEAT_US;

  /** A round trip gave {@code fresh}, which ruled out what was known until then. */
  private record Correction(TimeFix refuted, TimeFix fresh) {
    /** The refuted time may be the right one, since a relay can lag until it hears its owner. */
    long latestUs() {
      long freshUs = fresh.time().latestUs();
      return Math.max(freshUs, Math.min(refuted.time().latestUs(), freshUs + MOST_LAG_US));
    }
  }

  private final Deque<Correction> corrections = new ArrayDeque<>(0);
  private final Clock clock;
  private final WallClock wall;

  /** Whether the wall clock's error is an operator's promise, and not a measurement. */
  private final boolean isPromised;

  /**
   * Whether the wall clock tells the time so much better than round trips that it is worth using.
   */
  private boolean isWallSharper;

  /** Without its wall clock a relay must allow for this, even if a nearer one tells it the time. */
  private long ownersRoundTripUs;

  /** The clocks seem to have stood still, which the time service may not know until then. */
  private long wallSuspectUntilUs = Long.MIN_VALUE;

  private @Nullable TimeFix measured;

  /** What the latest round trip alone gave. */
  private @Nullable TimeFix latestEcho;

  /** When that came, its sender took the time to be at least this, or something earlier. */
  private long earliestOfTeller;

  /** Round trips begun before this may have spanned a short halt, and so seem too short. */
  private long laggedAtUs = Long.MIN_VALUE;

  /** How far the latest time has been raised as a precaution since the last round trip. */
  private long raisedUs;

  /** How far the latest round trip put the time after the wall clock's earliest. */
  private long echoLeadUs;

  /** How far all the round trips together put the time after the wall clock's earliest. */
  private @Nullable TimeInterval bestLead;

  private long latestAskedAtUs;
  private boolean doubted;

  /** The time by round trips that first contradicted the wall clock, while that stands. */
  private @Nullable TimeFix refutation;

  private int stepsSeen;
  private long readAtUs;

  /** Round trips begun before this may have spanned a halt of the monotonic clock. */
  private long awakeSinceUs;

  private long knownSinceUs;

  public ClockSync(Clock clock, ClockError error) {
    this.clock = clock;
    this.wall = new WallClock(clock, error);
    this.isPromised = error instanceof ClockError.Declared;
    this.awakeSinceUs = clock.monotonicUs();
    this.readAtUs = awakeSinceUs;
  }

  /**
   * Reads the clocks, and notes any step or contradiction. Returns the time now, or null until a
   * round trip has been made since the start or the last step.
   */
  public @Nullable TimeFix read() {
    TimeFix own = readWall();
    if (measured == null) {
      return null;
    }
    TimeInterval byRoundTrip = measured.at(own.monotonicUs());
    judgeWall(own, byRoundTrip);
    long sharpenedUs =
        Math.min(byRoundTrip.latestUs(), own.time().latestUs())
            - Math.max(byRoundTrip.earliestUs(), own.time().earliestUs());
    long gainUs = Math.max(byRoundTrip.widthUs(), ownersRoundTripUs) - sharpenedUs;
    isWallSharper = gainUs > ClockTimes.WORTHWHILE_GAIN_US / (isWallSharper ? 2 : 1);
    return new TimeFix(
        own.monotonicUs(), believesWall() ? byRoundTrip.intersect(own.time()) : byRoundTrip);
  }

  /**
   * The reading of the monotonic clock since which it is known not to have halted. It stands still
   * while a host sleeps, so earlier readings may be of earlier times than {@link #read} implies.
   */
  public long awakeSinceUs() {
    return awakeSinceUs;
  }

  /**
   * Returns the reading of the monotonic clock since which the time has been known. No round trip
   * can show that both clocks stood still before it.
   */
  public long knownSinceUs() {
    return knownSinceUs;
  }

  /** The reading of the monotonic clock by which {@link #read} is to be called again. */
  public long nextReadAtUs() {
    return readAtUs + ClockTimes.READING_INTERVAL_US;
  }

  /** Takes an echo from one of several that tell the time, some of them better than others. */
  public void onEcho(Echo echo) {
    if (read() != null && isPlausible(echo.time())) {
      long nowUs = clock.monotonicUs();
      TimeInterval known = requireNonNull(measured).at(nowUs);
      TimeInterval fresh = echo.arrivingAt(nowUs).time();
      boolean isShorterBothWays =
          known.latestUs() - fresh.latestUs() > ReportTimes.SITE_ROUND_TRIP_US;
      if (!isShorterBothWays && allowForLag(echo.time(), nowUs)) {
        // The lag is greater than it seems if the echo was slow.
        measured = new TimeFix(nowUs, measured.at(nowUs).hull(fresh));
      }
    }
    if (measured == null || echo.askedAtUs() >= laggedAtUs) {
      onEcho(echo, false);
    }
  }

  /**
   * Takes an echo from the only one that tells the time, as a relay is to its agents. To know the
   * time better than that one does is then a contradiction too, however unsure of it both are.
   */
  public void onEchoOfRelay(Echo echo) {
    onEcho(echo, true);
  }

  /**
   * Takes the time at which a message that has just arrived was sent, and forgets the time if that
   * shows the clocks to lag. Returns whether to ask the time, as is also worth doing if the message
   * seems to have been slow, since the clocks may be ahead.
   */
  public boolean onStamp(TimeInterval sent, long roundTripUs) {
    ownersRoundTripUs = roundTripUs;
    TimeFix now = read();
    if (now == null || !isPlausible(sent)) {
      return false;
    }
    if (sent.earliestUs() - now.time().latestUs() > ReportTimes.SITE_ROUND_TRIP_US) {
      awakeSinceUs = now.monotonicUs();
      measured = null;
      return true;
    }
    return allowForLag(sent, now.monotonicUs())
        || now.time().earliestUs() - sent.latestUs() > roundTripUs + ReportTimes.SITE_ROUND_TRIP_US;
  }

  /**
   * A message that seems to have come faster than any before it may instead show that the clocks
   * have lagged by as much. Both ends of the time are raised, which is right in either case, and
   * however small the lag, since many can add up. Returns whether it is large.
   */
  private boolean allowForLag(TimeInterval sent, long nowUs) {
    TimeInterval known = requireNonNull(measured).at(nowUs);
    long lagUs = sent.earliestUs() - known.earliestUs();
    if (lagUs > 0) {
      raisedUs += lagUs;
      measured = new TimeFix(nowUs, new TimeInterval(sent.earliestUs(), known.latestUs() + lagUs));
    }
    if (lagUs > ClockTimes.PROOF_MARGIN_US) {
      suspectWall(nowUs);
    }
    if (lagUs <= ReportTimes.SITE_ROUND_TRIP_US) {
      return false;
    }
    laggedAtUs = nowUs;
    return true;
  }

  /**
   * A path that changes moves the ends of a round trip apart or together. If both move forwards
   * against the wall clock, that may have stood still, though it still lies between them.
   */
  private void compareWithWall(TimeInterval fresh, long nowUs) {
    TimeInterval own = wall.wallClockOnly().at(nowUs);
    TimeInterval lead = leadOf(fresh, own);
    TimeInterval best = bestLead == null ? lead : bestLead;
    long lagUs = Math.min(lead.earliestUs() - best.earliestUs(), lead.latestUs() - best.latestUs());
    boolean mayLag = mayBeAPause(lagUs, own);
    if (mayLag && refutation == null) {
      suspectWall(nowUs);
    }
    bestLead = mayLag || !lead.overlaps(best) ? lead : lead.intersect(best);
  }

  /**
   * A path that recovers from a slow spell looks like a lag in its messages one way. But a lag
   * would also move the middle and the later end of every later round trip, so one that has moved
   * neither ends the suspicion. The middle alone would be moved back by one slow reply.
   */
  private void reviewSuspicion(TimeInterval fresh, long askedAtUs, long nowUs) {
    TimeInterval own = wall.wallClockOnly().at(nowUs);
    TimeInterval lead = leadOf(fresh, own);
    TimeInterval best = bestLead;
    if (nowUs >= wallSuspectUntilUs) {
      bestLead = best == null || !lead.overlaps(best) ? lead : lead.intersect(best);
    } else if (best != null && askedAtUs + ClockTimes.TIME_SERVICE_POLL_US >= wallSuspectUntilUs) {
      long endMovedUs = lead.latestUs() - best.latestUs();
      long middleMovedUs = (lead.earliestUs() - best.earliestUs() + endMovedUs) / 2;
      if (!mayBeAPause(Math.max(middleMovedUs, endMovedUs), own)) {
        wallSuspectUntilUs = Long.MIN_VALUE;
      }
    }
  }

  private static TimeInterval leadOf(TimeInterval told, TimeInterval own) {
    return new TimeInterval(
        told.earliestUs() - own.earliestUs(), told.latestUs() - own.earliestUs());
  }

  private static boolean mayBeAPause(long lagUs, TimeInterval own) {
    return lagUs > Math.max(ClockTimes.PROOF_MARGIN_US, own.widthUs());
  }

  /** The first round trips are slow, so at a start a faster one shows no lag. */
  private void suspectWall(long nowUs) {
    if (nowUs - awakeSinceUs > ClockTimes.SETTLING_US) {
      wallSuspectUntilUs = nowUs + ClockTimes.TIME_SERVICE_POLL_US;
    }
  }

  /**
   * A request that seems to have gone faster than any before it may instead show that the clocks
   * have gained as much, so the earliest time is lowered with the latest. To take back a precaution
   * is no gain, or the time would swing between that of two coordinators.
   */
  private TimeInterval allowForGain(TimeInterval known, TimeInterval fresh) {
    long gainUs = Math.max(0, known.latestUs() - raisedUs - fresh.latestUs());
    return new TimeInterval(known.earliestUs() - gainUs, known.latestUs());
  }

  private void onEcho(Echo echo, boolean isOfRelay) {
    TimeFix own = readWall();
    long nowUs = clock.monotonicUs();
    if (echo.askedAtUs() < awakeSinceUs || echo.askedAtUs() > nowUs || !isPlausible(echo.time())) {
      return;
    }
    TimeInterval fresh = echo.arrivingAt(nowUs).time();
    TimeInterval known = measured == null ? fresh : measured.at(nowUs);
    knownSinceUs = measured == null ? nowUs : knownSinceUs;
    latestEcho = new TimeFix(nowUs, fresh);
    latestAskedAtUs = echo.askedAtUs();
    echoLeadUs = Math.max(0, fresh.latestUs() - own.at(nowUs).earliestUs());
    earliestOfTeller = echo.time().earliestUs() + fresh.latestUs() - echo.time().latestUs();
    if (isOfRelay && wall.isErrorKnown()) {
      compareWithWall(fresh, nowUs);
    } else if (wall.isErrorKnown()) {
      reviewSuspicion(fresh, echo.askedAtUs(), nowUs);
    }
    boolean knowsTooMuch =
        isOfRelay
            && Math.max(
                    known.earliestUs() - earliestOfTeller,
                    echo.time().latestUs() - known.latestUs())
                > ReportTimes.SITE_ROUND_TRIP_US;
    if (known.overlaps(fresh) && (!knowsTooMuch || believesWall())) {
      TimeInterval kept = isOfRelay ? known : allowForGain(known, fresh);
      // What a relay no longer claims to know, it may have told while its clocks lagged.
      measured = new TimeFix(nowUs, knowsTooMuch ? fresh : kept.intersect(fresh));
      doubted =
          doubted
              && echo.askedAtUs() - corrections.getLast().fresh().monotonicUs()
                  < ClockTimes.SHORTEST_DOUBT_US;
    } else {
      measured = latestEcho;
      doubted = true;
      corrections.add(new Correction(new TimeFix(nowUs, known), latestEcho));
      if (corrections.size() > CORRECTIONS_KEPT) {
        corrections.remove();
      }
    }
    raisedUs = 0;
  }

  /** Whether a round trip has contradicted the clock, and none has since found it steady. */
  public boolean isDoubted() {
    return doubted;
  }

  /** Whether the latest round trip took much longer on its way out than an earlier one. */
  public boolean wasLatestEchoSlow() {
    return measured != null
        && latestEcho != null
        && latestEcho.time().latestUs() - measured.time().latestUs() > ClockTimes.SLIGHT_LAG_US;
  }

  /** Widens a fix for use on an instant, to allow for each correction that may have followed it. */
  public TimeFix forInstant(long instantUs, TimeFix now) {
    TimeInterval time = now.time();
    // Once one came before the instant so did all earlier ones, whatever times they were told.
    for (Iterator<Correction> newest = corrections.descendingIterator(); newest.hasNext(); ) {
      Correction correction = newest.next();
      // If the time has been forgotten since, no later correction shows that this one was ahead.
      boolean wasForgottenBefore =
          correction.fresh().monotonicUs() <= awakeSinceUs
              && awakeSinceUs + MOST_LAG_US
                  < new TimeFix(now.monotonicUs(), time).monotonicBefore(instantUs);
      if (correction.latestUs() < instantUs || wasForgottenBefore) {
        break;
      }
      time = time.hull(correction.refuted().at(now.monotonicUs()));
    }
    return new TimeFix(now.monotonicUs(), time);
  }

  /**
   * Returns the reading of the monotonic clock before which an instant has not come, unless the
   * clocks lag. A report's {@link Dating} shows any lag that does not break a declared clock error.
   *
   * @param now as {@link #read} last returned it
   */
  public long beforeInstantUs(long instantUs, TimeFix now) {
    long fromUs = forInstant(instantUs, now).monotonicBefore(instantUs);
    if (!believesWall()) {
      fromUs = Math.min(fromUs, requireNonNull(latestEcho).monotonicBefore(instantUs));
    }
    return fromUs;
  }

  /** Returns whether the latest round trip began after an instant. */
  public boolean isConfirmedSince(long instantUs, TimeFix now) {
    return latestAskedAtUs >= now.monotonicAfter(instantUs);
  }

  /**
   * Dates a report of an instant that is sent at this moment. The latest time is that of the latest
   * round trip, which includes the delay of a message to the relay, so a slow path is not taken for
   * a lag. Nor is the earliest time later than the relay's own can be.
   *
   * @param now as {@link #read} last returned it
   */
  public Dating date(long instantUs, TimeFix now) {
    long sentAtUs = clock.monotonicUs();
    TimeFix echo = requireNonNull(latestEcho);
    TimeInterval told =
        new TimeFix(echo.monotonicUs(), new TimeInterval(earliestOfTeller, echo.time().latestUs()))
            .at(sentAtUs);
    TimeInterval own = now.at(sentAtUs);
    // A believed wall clock does not drift, so its lag must not hide in the round trip's drift.
    long latestUs =
        believesWall() ? Math.min(told.latestUs(), own.latestUs() + echoLeadUs) : told.latestUs();
    TimeInterval sent = new TimeInterval(Math.min(own.earliestUs(), told.earliestUs()), latestUs);
    if (isConfirmedSince(instantUs, now)) {
      return new Dating(sent, Dating.Basis.CONFIRMED);
    }
    return new Dating(sent, doubted ? Dating.Basis.DOUBTED : Dating.Basis.EARLIER_ROUND_TRIPS);
  }

  /**
   * Returns whether the time rests on the wall clock. No bound on its error knows of a pause of the
   * host, so none is relied on after any sign of one, and a measured one only where it gains much.
   */
  public boolean believesWall() {
    return wall.isErrorKnown()
        && refutation == null
        && readAtUs >= wallSuspectUntilUs
        && (isPromised || isWallSharper);
  }

  /**
   * A refutation stands until round trips that agree with the wall clock have refuted it in turn.
   */
  private void judgeWall(TimeFix own, TimeInterval byRoundTrip) {
    boolean agrees = byRoundTrip.overlaps(own.time());
    if (refutation == null) {
      refutation =
          wall.isErrorKnown() && !agrees ? new TimeFix(own.monotonicUs(), byRoundTrip) : null;
    } else if (agrees
        && wall.isErrorKnown()
        && refutation.monotonicUs() >= awakeSinceUs
        && !byRoundTrip.overlaps(refutation.at(own.monotonicUs()))) {
      refutation = null;
    }
  }

  private static boolean isPlausible(TimeInterval time) {
    return time.earliestUs() > -FARTHEST_US && time.latestUs() < FARTHEST_US;
  }

  private TimeFix readWall() {
    TimeFix own = wall.read();
    boolean wasPaused = own.monotonicUs() - readAtUs > ClockTimes.LONGEST_UNREAD_US;
    readAtUs = own.monotonicUs();
    if (wasPaused || wall.steps() != stepsSeen) {
      bestLead = wall.steps() == stepsSeen ? bestLead : null;
      stepsSeen = wall.steps();
      awakeSinceUs = own.monotonicUs();
      measured = null;
    }
    return own;
  }
}
