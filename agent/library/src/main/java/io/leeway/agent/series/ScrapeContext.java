package io.leeway.agent.series;

import io.leeway.agent.series.FeedConfig.NewCounters;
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
 */
record ScrapeContext(
    long atUs, long doubtUs, NewCounters newCounters, boolean isWhole, @Nullable Values residuals) {
  ScrapeContext withCountersThatMayBeOld() {
    return new ScrapeContext(atUs, doubtUs, NewCounters.MAY_BE_OLD, isWhole, residuals);
  }

  ScrapeContext withResiduals(Values amounts) {
    return new ScrapeContext(atUs, doubtUs, newCounters, isWhole, amounts);
  }
}
