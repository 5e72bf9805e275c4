package io.leeway.bench.fleet;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.workload.Outline;
import io.leeway.workload.series.Exporter;
import io.leeway.workload.series.ExporterPage;
import io.leeway.workload.series.LabelSet;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Hands an exporter's series to an agent, as one of its inputs would. */
final class ExporterInput {
  /** A reading stands for as many intervals as in the daemon. */
  private static final int STEPS_OF_AGE = 2;

  private final ExporterPage<Labels, Scrape.Family> page;
  private final Outline outline;
  private final int source;
  private @Nullable Feed feed;

  ExporterInput(Exporter exporter, Outline outline, int source, Function<LabelSet, Labels> labels) {
    this.page = new ExporterPage<>(exporter, labels, Scrape.Family::of);
    this.outline = outline;
    this.source = source;
  }

  void connect(SeriesStore store) {
    feed =
        store.addFeed(
            FeedConfig.of(Duration.of(STEPS_OF_AGE * outline.stepUs(), ChronoUnit.MICROS)));
  }

  void disconnect() {
    feed = null;
  }

  /** The values go on changing whether or not there is an agent. */
  void advance() {
    page.advance();
  }

  void publish() {
    if (feed != null) {
      feed.publish(
          new Scrape(page.metrics()),
          outline.readingBeganUs(page.step(), source),
          outline.readingUs());
    }
  }
}
