package io.leeway.model.metric;

/**
 * The ticks that one source's value can have, whatever its metric's declared range.
 *
 * <p>A value that is too large saturates. An interval whose upper end is {@link #LIMIT} has no
 * upper bound, and one whose lower end is {@code -LIMIT} has no lower bound.
 */
public final class Ticks {
  /** A sum over {@code Roster.MAX_SOURCES} values of this size, and its width, fit a long. */
  public static final long LIMIT = 1L << 40;

  /** Holds every reading, filter, centre and extreme. A sum of n values is within n times this. */
  public static final Interval ALL = new Interval(-LIMIT, LIMIT);

  private Ticks() {}

  public static long clamp(long ticks) {
    return Math.max(-LIMIT, Math.min(LIMIT, ticks));
  }
}
