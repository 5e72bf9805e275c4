package io.leeway.agent.series.value;

/**
 * Brings memory into the cache ahead of some work. An agent's state has left the cache by the next
 * beat, and the work would wait for each miss in turn. Short loops that do nothing but read make
 * the misses overlap, which is ten times quicker. See journal/agents-from-the-first-second.md.
 *
 * <p>Java has no such instruction. So each method named {@code prefetch} returns a sum of what it
 * has read, which means nothing and must be {@linkplain #keep kept}.
 */
public final class Prefetch {
  private static final int NUMBERS_PER_LINE = 8;

  @SuppressWarnings("UnusedVariable") // It exists to be written.
  private static long kept;

  private Prefetch() {}

  public static long of(double[] numbers, int from, int until) {
    long sum = 0;
    for (int i = from; i < until; i += NUMBERS_PER_LINE) {
      sum += Double.doubleToRawLongBits(numbers[i]);
    }
    return sum;
  }

  public static long of(long[] numbers, int from, int until) {
    long sum = 0;
    for (int i = from; i < until; i += NUMBERS_PER_LINE) {
      sum += numbers[i];
    }
    return sum;
  }

  /** Seems to use a sum, so that the compiler does not remove the reads. */
  public static void keep(long sum) {
    if (sum == Long.MIN_VALUE + 1) {
      kept = sum;
    }
  }
}
