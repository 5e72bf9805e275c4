package io.leeway.protocol.time;

import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A wall clock with a bound on its error, watched for steps against the monotonic clock.
 *
 * <p>A step does not show which clock was at fault: the wall clock may have been set wrongly, or
 * the monotonic one may have stood still while the host slept. So for a while afterwards the time
 * is taken to be anywhere between what the two clocks say.
 */
public final class WallClock {
  /** How long a wall clock must run without a step before it is trusted on its own again. */
  public static final long PROBATION_US = 30_000_000;

  /** A step is recent for so long, in which every agent that is in touch has asked the time. */
  private static final long RECENT_US = PROBATION_US + 5 * ClockTimes.TIME_CHECK_US;

  /** The two clocks are each read to the microsecond, and may tick more coarsely than that. */
  private static final long READING_ERROR_US = 20;

  private final Clock clock;
  private final ClockError error;
  private long errorUs;
  private boolean errorKnown;
  private TimeFix lastReading;
  private @Nullable TimeFix beforeStep;
  private long lastStepAtUs;
  private int steps;
  private @Nullable ClockStep lastStep;

  public WallClock(Clock clock, ClockError error) {
    this.clock = clock;
    this.error = error;
    readError();
    this.lastReading = takeReading();
  }

  /**
   * The true time now, if {@link #isErrorKnown} and the bound holds, or held until recent steps.
   */
  public TimeFix read() {
    long earlierErrorUs = errorUs;
    readError();
    TimeFix reading = takeReading();
    long nowUs = reading.monotonicUs();
    TimeInterval expected = lastReading.at(nowUs);
    if (!expected.overlaps(reading.time())) {
      steps++;
      lastStepAtUs = nowUs;
      long wallUs = reading.time().earliestUs();
      long earlierUs = lastStep == null || beforeStep == null ? 0 : lastStep.sizeUs();
      long unsteppedUs = lastReading.time().earliestUs() + nowUs - lastReading.monotonicUs();
      lastStep = new ClockStep(wallUs, earlierUs + wallUs - unsteppedUs);
      long leapUs = Math.max(0, reading.time().latestUs() - expected.earliestUs());
      // Either bound may be the last one that was measured before the step.
      TimeFix earlier = withError(lastReading, Math.max(earlierErrorUs, errorUs));
      beforeStep = withSleep(withTimeBeforeSteps(earlier), leapUs);
    } else if (nowUs - lastStepAtUs > PROBATION_US) {
      beforeStep = null;
    }
    lastReading = reading;
    return withTimeBeforeSteps(withError(reading, errorUs));
  }

  /** What the wall clock alone said at the last {@link #read}, without allowing for any step. */
  public TimeFix wallClockOnly() {
    return withError(lastReading, errorUs);
  }

  /**
   * Whether the error had a bound at the last {@link #read}. If not, that used the last bound there
   * was, and its result serves only for timers.
   */
  public boolean isErrorKnown() {
    return errorKnown;
  }

  /** How much of the last {@link #read}'s width may be drift since a step, and not the step. */
  public long driftSinceStepUs() {
    return beforeStep == null ? 0 : 2 * TimeFix.driftUs(lastReading.monotonicUs() - lastStepAtUs);
  }

  /** How many steps {@link #read} has seen. */
  public int steps() {
    return steps;
  }

  /** The latest step that {@link #read} has seen, if that was in the last few minutes. */
  public @Nullable ClockStep recentStep() {
    return lastReading.monotonicUs() - lastStepAtUs <= RECENT_US ? lastStep : null;
  }

  private void readError() {
    OptionalLong boundUs = error.boundUs();
    errorKnown = boundUs.isPresent();
    errorUs = boundUs.orElse(errorUs);
  }

  /** The thread may be descheduled between readings, so the wall clock is read between two. */
  private TimeFix takeReading() {
    long beforeUs = clock.monotonicUs();
    long wallUs = clock.wallUs();
    long afterUs = clock.monotonicUs();
    return new TimeFix(
        afterUs,
        new TimeInterval(
            wallUs - READING_ERROR_US, wallUs + (afterUs - beforeUs) + READING_ERROR_US));
  }

  /**
   * Widens a fix to include the time as it was known before each recent step. Any of those may be
   * right: a host can sleep, and then have its clock set wrongly.
   */
  private TimeFix withTimeBeforeSteps(TimeFix fix) {
    long atUs = fix.monotonicUs();
    return beforeStep == null ? fix : new TimeFix(atUs, fix.time().hull(beforeStep.at(atUs)));
  }

  /**
   * A step forwards may mean that the host slept. Then the monotonic clock stood still, and every
   * earlier fix is behind by that much.
   */
  private static TimeFix withSleep(TimeFix fix, long sleepUs) {
    TimeInterval time = fix.time();
    return new TimeFix(
        fix.monotonicUs(), new TimeInterval(time.earliestUs(), time.latestUs() + sleepUs));
  }

  private static TimeFix withError(TimeFix reading, long errorUs) {
    TimeInterval time = reading.time();
    return new TimeFix(
        reading.monotonicUs(),
        new TimeInterval(time.earliestUs() - errorUs, time.latestUs() + errorUs));
  }
}
