package io.leeway.bench.fleet;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.workload.series.Exporter;
import io.leeway.workload.series.Family;
import io.leeway.workload.series.LabelSet;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Hands an exporter's series to an agent, as the daemon does once it has parsed a page. */
final class ExporterInput {
  /** A reading stands for as many intervals as in the daemon. */
  private static final int STEPS_OF_AGE = 2;

  /** The series of a metric that are present. The list is kept for as long as they are the same. */
  private final class Page {
    final Family family;
    final boolean[] present;
    Scrape.Family scraped = Scrape.Family.of(List.of(), new double[0]);

    Page(Family family) {
      this.family = family;
      this.present = new boolean[family.series().size()];
    }

    void read() {
      double[] values = family.values();
      boolean changed = false;
      for (int i = 0; i < values.length; i++) {
        changed |= present[i] == Double.isNaN(values[i]);
        present[i] = !Double.isNaN(values[i]);
      }
      if (changed) {
        listSeries();
      }
      for (int i = 0, next = 0; i < values.length; i++) {
        if (present[i]) {
          scraped.values()[next++] = values[i];
        }
      }
    }

    private void listSeries() {
      List<Labels> series = new ArrayList<>();
      for (int i = 0; i < present.length; i++) {
        if (present[i]) {
          series.add(labels.apply(family.series().get(i)));
        }
      }
      scraped = Scrape.Family.of(List.copyOf(series), new double[series.size()]);
      metrics.put(family.metric().text(), scraped);
    }
  }

  private final Exporter exporter;
  private final long stepUs;
  private final Function<LabelSet, Labels> labels;
  private final List<Page> pages;
  private final Map<String, Scrape.Family> metrics = new HashMap<>();
  private @Nullable Feed feed;

  ExporterInput(Exporter exporter, long stepUs, Function<LabelSet, Labels> labels) {
    this.exporter = exporter;
    this.stepUs = stepUs;
    this.labels = labels;
    this.pages = exporter.families().stream().map(Page::new).toList();
  }

  void connect(SeriesStore store) {
    feed = store.addFeed(FeedConfig.of(Duration.of(STEPS_OF_AGE * stepUs, ChronoUnit.MICROS)));
  }

  void disconnect() {
    feed = null;
  }

  /** The values go on changing whether or not there is an agent. */
  void advance() {
    exporter.advance();
    pages.forEach(Page::read);
  }

  void publish() {
    if (feed != null) {
      feed.publish(new Scrape(metrics), exporter.step() * stepUs);
    }
  }
}
