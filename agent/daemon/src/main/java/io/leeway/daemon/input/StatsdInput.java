package io.leeway.daemon.input;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.Rate;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeInterval;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What programs push over UDP: every name as labelled series, and chosen ones as gauges too. */
public final class StatsdInput implements Input {
  private final List<?> settings;
  private final InetSocketAddress listen;
  private final MetricNames expected;
  private final Map<String, String> gauges;
  private final Map<String, String> counters;
  private final Map<String, Rate> rates = new HashMap<>();
  private final Sampling sampling;
  private final StatsdTotals totals;
  private final StatsdSeries series;
  private final FeedConfig feedConfig;
  private final Clock clock;
  private @Nullable StatsdSocket socket;
  private @Nullable Feed feed;

  /**
   * Both maps are from a gauge's name to its name in StatsD.
   *
   * @param labels added to every series
   * @param expected what a dropped datagram may have had
   */
  public StatsdInput(
      InetSocketAddress listen,
      Labels labels,
      MetricNames expected,
      Map<String, String> gauges,
      Map<String, String> counters,
      Staleness staleness,
      Sampling sampling,
      Clock clock) {
    this.listen = listen;
    this.expected = expected;
    this.settings = List.of(listen, labels, expected, gauges, counters, staleness, sampling);
    this.gauges = gauges;
    this.counters = counters;
    this.sampling = sampling;
    this.clock = clock;
    this.totals =
        new StatsdTotals(
            Stream.concat(gauges.values().stream(), counters.values().stream()).toList(),
            staleness.maxSilenceUs());
    this.series = new StatsdSeries(staleness);
    this.feedConfig = PushRounds.feedConfig(sampling.maxAge()).withLabels(labels);
  }

  @Override
  public String name() {
    return "statsd";
  }

  @Override
  public Object settings() {
    return settings;
  }

  @Override
  public List<String> metrics() {
    return Stream.concat(gauges.keySet().stream(), counters.keySet().stream()).toList();
  }

  @Override
  public void open() throws IOException {
    bind().startReceiving();
  }

  /** Takes the port. Until the socket starts receiving, only samples read it. */
  StatsdSocket bind() throws IOException {
    socket = new StatsdSocket(listen, clock, this::onLine);
    return socket;
  }

  @Override
  public boolean hasSeries() {
    return true;
  }

  @Override
  public void addFeeds(SeriesStore store) {
    feed = store.addFeed(feedConfig);
    feed.takeFromSenders("");
  }

  @Override
  public void limitBytes(long most) {
    series.limitBytes(most);
  }

  @Override
  public void removeFeeds() {
    requireNonNull(feed).closeUnread();
  }

  @Override
  public void read(InputSample sample) throws IOException {
    requireNonNull(socket)
        .sample(sampling.intervalUs(), (atUs, followsLoss) -> read(sample, atUs, followsLoss));
  }

  private void read(InputSample sample, long atUs, boolean followsLoss) throws IOException {
    if (followsLoss) {
      startAgain();
    }
    if (requireNonNull(feed).takeOrderToDropSenders()) {
      series.dropSilent(atUs);
    }
    Scrape.Builder scrape = feed.newScrape();
    List<String> refused = series.collect(scrape, atUs);
    series.tellForgotten(feed);
    sample.putSeries(scrape.build(), atUs, 0);
    if (followsLoss) {
      throw new IOException("the kernel dropped datagrams: send fewer, or raise net.core.rmem_max");
    }
    readGauges(sample, atUs);
    if (!refused.isEmpty()) {
      throw new IOException(String.join("; ", refused));
    }
  }

  @Override
  public void publish(InputSample sample) {
    sample.publishTo(requireNonNull(feed));
  }

  /** A datagram that was lost may have been about any metric. */
  private void startAgain() {
    series.onLoss();
    totals.clear();
    rates.clear();
    List<String> withOwnGauges =
        Stream.concat(expected.patterns().stream(), metrics().stream()).toList();
    requireNonNull(feed).forgetHistory(new MetricNames(withOwnGauges));
  }

  private void readGauges(InputSample sample, long atUs) throws IOException {
    List<String> silent = new ArrayList<>();
    gauges.forEach(
        (metric, name) -> {
          sample.put(metric, totals.gauge(name, atUs));
          if (Double.isNaN(sample.get(metric))) {
            silent.add(name);
          }
        });
    counters.forEach(
        (metric, name) -> {
          double total = totals.counter(name, atUs);
          if (Double.isNaN(total)) {
            silent.add(name);
          } else {
            Rate rate = rates.computeIfAbsent(metric, first -> sampling.newRate());
            sample.putRate(metric, rate.update(atUs, total));
          }
        });
    if (!silent.isEmpty()) {
      throw new IOException("no value has come lately for " + String.join(", ", silent));
    }
  }

  @Override
  public void close() {
    if (socket != null) {
      socket.close();
    }
  }

  private void onLine(String text, TimeInterval arrival) {
    for (StatsdLine line : StatsdLine.parse(text)) {
      totals.onLine(line, arrival.earliestUs());
      series.onLine(line, arrival);
    }
  }
}
