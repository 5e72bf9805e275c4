package io.leeway.workload.generator;

import io.leeway.workload.Tolerance;

/**
 * What to generate. Start from {@link #of} and change what matters.
 *
 * @param seconds the whole length, warm-up included
 * @param noise multiplies how far values move
 * @param boundScale multiplies every query's bound
 * @param churn whether queries come, go and change their bounds during the run
 * @param living whether servers come, go and change their labels, as {@link Turnover} has them
 */
public record Recipe(
    int sources,
    int seconds,
    int warmupSeconds,
    long seed,
    int queries,
    int metrics,
    Profile profile,
    double noise,
    double boundScale,
    boolean churn,
    boolean living) {

  public static final int STEPS_PER_SECOND = 5;

  private static final int SOURCES_PER_QUERY = 12;
  private static final int LONGEST_WARMUP_SECONDS = 40;

  public Recipe {
    if (sources < 1 || queries < 1 || metrics < 1) {
      throw new IllegalArgumentException("a workload needs a source, a query and a metric");
    }
    if (warmupSeconds < 0 || seconds <= warmupSeconds) {
      throw new IllegalArgumentException("a workload must last longer than its warm-up");
    }
    if (!(noise >= 0 && boundScale > 0)) {
      throw new IllegalArgumentException("noise must be at least 0, and the bound scale above 0");
    }
  }

  /** An everyday fleet with three metrics, whose first third is warm-up. */
  public static Recipe of(int sources, int seconds) {
    int warmup = Math.min(LONGEST_WARMUP_SECONDS, seconds / 3);
    int queries = Math.max(20, sources / SOURCES_PER_QUERY);
    return new Recipe(
        sources, seconds, warmup, 1, queries, 3, Profile.EVERYDAY, 1, 1, false, false);
  }

  public Recipe withWarmup(int warmupSeconds) {
    return new Recipe(
        sources,
        seconds,
        warmupSeconds,
        seed,
        queries,
        metrics,
        profile,
        noise,
        boundScale,
        churn,
        living);
  }

  public Recipe withSeed(long seed) {
    return new Recipe(
        sources,
        seconds,
        warmupSeconds,
        seed,
        queries,
        metrics,
        profile,
        noise,
        boundScale,
        churn,
        living);
  }

  public Recipe withQueries(int queries, double boundScale, boolean churn) {
    return new Recipe(
        sources,
        seconds,
        warmupSeconds,
        seed,
        queries,
        metrics,
        profile,
        noise,
        boundScale,
        churn,
        living);
  }

  public Recipe withValues(int metrics, Profile profile, double noise) {
    return new Recipe(
        sources,
        seconds,
        warmupSeconds,
        seed,
        queries,
        metrics,
        profile,
        noise,
        boundScale,
        churn,
        living);
  }

  public Recipe withLiving(boolean living) {
    return new Recipe(
        sources,
        seconds,
        warmupSeconds,
        seed,
        queries,
        metrics,
        profile,
        noise,
        boundScale,
        churn,
        living);
  }

  /** Returns a recipe whose measured part is as long as this one's, after another warm-up. */
  public Recipe afterWarmupOf(int warmup) {
    return new Recipe(
        sources,
        seconds - warmupSeconds + warmup,
        warmup,
        seed,
        queries,
        metrics,
        profile,
        noise,
        boundScale,
        churn,
        living);
  }

  /** Returns what every query tolerates. */
  Tolerance tolerance() {
    return living ? Turnover.TOLERANCE : Tolerance.NONE;
  }

  int steps() {
    return seconds * STEPS_PER_SECOND;
  }

  int warmupSteps() {
    return warmupSeconds * STEPS_PER_SECOND;
  }
}
