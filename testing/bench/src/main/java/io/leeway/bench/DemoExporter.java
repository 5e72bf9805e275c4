package io.leeway.bench;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.bench.fleet.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The few labelled series of one of the demonstration's servers. */
final class DemoExporter {
  private static final int CUSTOMERS = 30;
  private static final int CUSTOMERS_EACH = 4;
  private static final double MEMORY_BYTES = 0x1p36;

  /** One server in so many is short of memory, so that an alert on that fires for some sites. */
  private static final int SHORT_ONE_IN = 150;

  private record Counter(String metric, Labels labels, double usualRate) {}

  private final Feed feed;
  private final SplittableRandom random;
  private final List<Counter> counters = new ArrayList<>();
  private final double usualFreeShare;
  private double load = 1;

  /** Each counter is its usual rate times this. */
  private double loadedSeconds;

  private long readAtUs = Timeline.nowUs();

  DemoExporter(SeriesStore store, int server) {
    feed = store.addFeed(FeedConfig.of(Duration.ofSeconds(5)).withLabels(Labels.of("job", "demo")));
    random = new SplittableRandom(server).split();
    usualFreeShare =
        server % SHORT_ONE_IN == SHORT_ONE_IN - 1 ? 0.05 : random.nextDouble(0.25, 0.6);
    count("node_network_transmit_bytes_total", "device", "eth0", 1e8);
    count("node_network_transmit_bytes_total", "device", "eth1", 1e7);
    count("http_requests_total", "code", "200", 900);
    count("http_requests_total", "code", "500", 5);
    random
        .ints(1, CUSTOMERS + 1)
        .distinct()
        .limit(CUSTOMERS_EACH)
        .forEach(rank -> count("bytes_sent_total", "customer", "c" + rank, 1e8 / rank));
  }

  void publish() {
    long nowUs = Timeline.nowUs();
    load += 0.02 * (1 - load) + 0.01 * random.nextGaussian();
    loadedSeconds += load * (nowUs - readAtUs) / 1e6;
    readAtUs = nowUs;
    Scrape.Builder page = new Scrape.Builder(metric -> true);
    counters.forEach(
        one -> page.add(one.metric(), one.labels(), Math.floor(one.usualRate() * loadedSeconds)));
    page.add("node_memory_MemTotal_bytes", Labels.NONE, MEMORY_BYTES);
    page.add(
        "node_memory_MemAvailable_bytes",
        Labels.NONE,
        Math.floor(MEMORY_BYTES * usualFreeShare / load));
    feed.publish(page.build(), nowUs);
  }

  private void count(String metric, String label, String value, double meanRate) {
    counters.add(
        new Counter(metric, Labels.of(label, value), meanRate * random.nextDouble(0.5, 1.5)));
  }
}
