package io.leeway.agent.series;

import io.leeway.agent.series.FeedConfig.NewCounters;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * What windows and offsets must know of a scrape, besides its samples.
 *
 * @param atUs when the samples were taken, on the input's own clock
 * @param doubtUs how much later than that they may have been taken
 * @param newCounters what it means that a counter was not in the scrape before
 * @param isWhole false if the scrape is known to lack some series
 * @param residuals what rounding has taken from each selected series, or null if it has taken
 *     nothing
 * @param hasDoubtfulRise whether a selected series may have risen by less than it seems to have
 */
record ScrapeContext(
    long atUs,
    long doubtUs,
    NewCounters newCounters,
    boolean isWhole,
    @Nullable Values residuals,
    IntPredicate hasDoubtfulRise) {
  ScrapeContext(long atUs, long doubtUs, NewCounters newCounters, boolean isWhole) {
    this(atUs, doubtUs, newCounters, isWhole, null, series -> false);
  }

  ScrapeContext withDoubtfulRises(IntPredicate isDoubtful) {
    return new ScrapeContext(atUs, doubtUs, newCounters, isWhole, residuals, isDoubtful);
  }

  ScrapeContext withCountersThatMayBeOld() {
    return new ScrapeContext(
        atUs, doubtUs, NewCounters.MAY_BE_OLD, isWhole, residuals, hasDoubtfulRise);
  }

  ScrapeContext withResiduals(Values amounts) {
    return new ScrapeContext(atUs, doubtUs, newCounters, isWhole, amounts, hasDoubtfulRise);
  }
}
