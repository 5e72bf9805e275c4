package io.leeway.agent.series;

import io.leeway.protocol.expression.Unknown;
import org.jspecify.annotations.Nullable;

/** Lets a feed's series through only while a window of this reach would be partial there. */
record Youth(long reachUs) implements Stage {
  @Override
  public @Nullable Unknown apply(Values values, ScrapeContext scrape, SampleNotes notes) {
    Feed feed = scrape.feed();
    if (!feed.mayBePartial(reachUs) || scrape.atUs() - feed.firstSampledAtUs() >= reachUs) {
      values.clear();
    }
    return null;
  }

  @Override
  public void rearrange(int[] origins) {}

  @Override
  public void transfer(Transfer state) {}

  @Override
  public int cellsPerSeries() {
    return 0;
  }
}
