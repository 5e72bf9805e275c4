package io.leeway.agent.series;

/**
 * What windows and offsets must know of a scrape, besides its samples.
 *
 * @param atUs when the samples were taken, on the input's own clock
 * @param doubtUs how much later than that they may have been taken
 * @param wallUs the host's wall clock when the scrape was published
 * @param maxAgeUs how long a scrape of the feed then stood
 * @param followsLoss whether a restart may have lost some scrapes just before it
 */
public record ScrapeContext(
    Feed feed, long atUs, long doubtUs, long wallUs, long maxAgeUs, boolean followsLoss) {
  /** Returns the same, on the clock that the feed's samples of earlier boots were dated by. */
  public ScrapeContext onLastingClock() {
    long leadUs = feed.clockLeadUs();
    return leadUs == 0
        ? this
        : new ScrapeContext(feed, atUs + leadUs, doubtUs, wallUs, maxAgeUs, followsLoss);
  }

  ScrapeContext afterLoss() {
    return new ScrapeContext(feed, atUs, doubtUs, wallUs, maxAgeUs, true);
  }

  /**
   * Counts the intervals that began while the scrape was being read, and at least one. Its samples
   * stand for as many, or else a mean would pass over the times in which an input hangs. Intervals
   * begin at fixed times, so slow reads in a row count for as long as they took together.
   */
  long intervals() {
    long intervalUs = feed.intervalUs();
    // An interval that begins just as the read does is among them.
    return Math.max(
        1, (Math.floorMod(atUs - feed.clockLeadUs() - 1, intervalUs) + doubtUs) / intervalUs);
  }

  /** Returns how far the clock may have slipped in a window that ends with this scrape. */
  public long slipUs(long coveredUs) {
    return feed.slipBetweenUs(atUs - coveredUs, atUs + doubtUs);
  }

  /** Converts seconds since 1970 to the input's clock. The result may be early, and is not late. */
  public long timeOf(double unixSeconds) {
    return atUs + doubtUs - (wallUs - (long) (unixSeconds * 1e6));
  }
}
