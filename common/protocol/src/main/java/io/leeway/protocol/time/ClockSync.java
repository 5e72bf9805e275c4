package io.leeway.protocol.time;

import org.jspecify.annotations.Nullable;

/**
 * How an agent or a relay knows the time: by round trips to the tier above it, narrowed by its own
 * wall clock while its error has a bound and no round trip has contradicted it.
 *
 * <p>The monotonic clock stands still while a host sleeps, which shows as a step of the wall clock.
 * But drift and real steps can hide that, and the longer the clocks go unread, the more drift there
 * may be. So a long gap between readings counts as a step too.
 */
public final class ClockSync {
  /** Echoes of times beyond this are ignored, so that no sum or difference of times overflows. */
  private static final long FARTHEST_US = 1L << 58;

  private final Clock clock;
  private final WallClock wall;
  private @Nullable TimeFix measured;
  private boolean wallRefuted;
  private int stepsSeen;
  private long readAtUs;

  /** Round trips begun before this may have spanned a halt of the monotonic clock. */
  private long awakeSinceUs;

  public ClockSync(Clock clock, ClockError error) {
    this.clock = clock;
    this.wall = new WallClock(clock, error);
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
    wallRefuted |= wall.isErrorKnown() && !byRoundTrip.overlaps(own.time());
    boolean believeWall = wall.isErrorKnown() && !wallRefuted;
    return new TimeFix(
        own.monotonicUs(), believeWall ? byRoundTrip.intersect(own.time()) : byRoundTrip);
  }

  /**
   * The reading of the monotonic clock since which it is known not to have halted. It stands still
   * while a host sleeps, so earlier readings may be of earlier times than {@link #read} implies.
   */
  public long awakeSinceUs() {
    return awakeSinceUs;
  }

  /** The reading of the monotonic clock by which {@link #read} is to be called again. */
  public long nextReadAtUs() {
    return readAtUs + ClockTimes.READING_INTERVAL_US;
  }

  public void onEcho(Echo echo) {
    readWall();
    long nowUs = clock.monotonicUs();
    if (echo.askedAtUs() < awakeSinceUs || echo.askedAtUs() > nowUs || !isPlausible(echo.time())) {
      return;
    }
    TimeInterval fresh = echo.arrivingAt(nowUs).time();
    TimeInterval known = measured == null ? fresh : measured.at(nowUs);
    measured = new TimeFix(nowUs, known.overlaps(fresh) ? known.intersect(fresh) : fresh);
  }

  private static boolean isPlausible(TimeInterval time) {
    return time.earliestUs() > -FARTHEST_US && time.latestUs() < FARTHEST_US;
  }

  private TimeFix readWall() {
    TimeFix own = wall.read();
    boolean wasPaused = own.monotonicUs() - readAtUs > ClockTimes.LONGEST_UNREAD_US;
    readAtUs = own.monotonicUs();
    if (wasPaused || wall.steps() != stepsSeen) {
      stepsSeen = wall.steps();
      awakeSinceUs = own.monotonicUs();
      measured = null;
    }
    return own;
  }
}
