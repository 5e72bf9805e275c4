package io.leeway.agent.series;

import io.leeway.agent.series.FeedConfig.NewCounters;

/**
 * What windows and offsets must know of a scrape, besides its samples.
 *
 * @param atUs when the samples were taken, on the input's own clock
 * @param newCounters what it means that a counter was not in the scrape before
 * @param isWhole false if the scrape is known to lack some series
 */
record ScrapeContext(long atUs, NewCounters newCounters, boolean isWhole) {
  ScrapeContext withCountersThatMayBeOld() {
    return new ScrapeContext(atUs, NewCounters.MAY_BE_OLD, isWhole);
  }
}
