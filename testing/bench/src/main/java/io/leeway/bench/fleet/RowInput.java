package io.leeway.bench.fleet;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.workload.Metric;
import io.leeway.workload.Outline;
import io.leeway.workload.Workload;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hands a workload's rows to an agent as a labelled series for each metric. */
final class RowInput {
  private static final List<Labels> ONE_SERIES = List.of(Labels.of(Workload.ROW_LABELS));

  private final Outline outline;
  private final double[][] valuesByMetric;
  private final Scrape scrape;
  private @Nullable Feed feed;

  RowInput(Outline outline) {
    this.outline = outline;
    List<Metric> metrics = outline.metrics();
    this.valuesByMetric = new double[metrics.size()][1];
    Map<String, Scrape.Family> families = new HashMap<>();
    for (int i = 0; i < metrics.size(); i++) {
      families.put(metrics.get(i).name(), Scrape.Family.of(ONE_SERIES, valuesByMetric[i]));
    }
    this.scrape = new Scrape(Map.copyOf(families));
  }

  /** A row stands until the next, as a gauge's value does, so it never grows too old in a run. */
  void connect(SeriesStore store) {
    feed = store.addFeed(FeedConfig.of(Duration.of(outline.durationUs(), ChronoUnit.MICROS)));
  }

  void disconnect() {
    feed = null;
  }

  /** The agent has evaluated its expressions over the row by the time that this returns. */
  void publish(float[] row) {
    if (feed != null) {
      for (int metric = 0; metric < row.length; metric++) {
        valuesByMetric[metric][0] = row[metric];
      }
      feed.publish(scrape, Timeline.nowUs());
    }
  }
}
