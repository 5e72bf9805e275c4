package io.leeway.agent.series.window;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.SampleNotes;
import io.leeway.agent.series.ScrapeContext;
import io.leeway.agent.series.value.Transfer;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Unknown;
import org.jspecify.annotations.Nullable;

/**
 * Lets a feed's series through only while a window of this reach would be partial there.
 *
 * @param isOfRestart whether it would be for samples lost in a restart, and not for a new server
 */
public record Youth(long reachUs, boolean isOfRestart) implements Stage {
  @Override
  public @Nullable Unknown apply(Values values, ScrapeContext scrape, SampleNotes notes) {
    Feed feed = scrape.feed();
    boolean isPartial =
        isOfRestart
            ? feed.resumedAtUs() > scrape.atUs() - reachUs
            : feed.mayBePartial(reachUs) && scrape.atUs() - feed.firstSampledAtUs() < reachUs;
    if (!isPartial) {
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
