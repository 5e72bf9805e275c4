package io.leeway.daemon.input;

import static java.util.Objects.requireNonNull;

import io.leeway.agent.Rate;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What programs push over UDP: every name as labelled series, and chosen ones as gauges too. */
public final class StatsdInput implements Input {
  private static final Logger LOG = LoggerFactory.getLogger(StatsdInput.class);
  private static final int MAX_DATAGRAM_BYTES = 65_535;
  private static final int SOCKET_BUFFER_BYTES = 4 << 20;

  private final InetSocketAddress listen;
  private final Map<String, String> gauges;
  private final Map<String, String> counters;
  private final Map<String, Rate> rates = new HashMap<>();
  private final Sampling sampling;
  private final StatsdTotals totals;
  private final StatsdSeries series;
  private final FeedConfig feedConfig;
  private @Nullable DatagramSocket socket;
  private @Nullable Feed feed;
  private volatile boolean deaf;

  /**
   * Both maps are from a gauge's name to its name in StatsD.
   *
   * @param labels added to every series
   */
  public StatsdInput(
      InetSocketAddress listen,
      Labels labels,
      Map<String, String> gauges,
      Map<String, String> counters,
      Staleness staleness,
      Sampling sampling) {
    this.listen = listen;
    this.gauges = gauges;
    this.counters = counters;
    this.sampling = sampling;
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
  public List<String> metrics() {
    return Stream.concat(gauges.keySet().stream(), counters.keySet().stream()).toList();
  }

  @Override
  public void open() throws IOException {
    DatagramSocket bound;
    try {
      bound = new DatagramSocket(listen);
    } catch (SocketException e) {
      throw new BindException("cannot listen for StatsD on " + listen + ": " + e.getMessage());
    }
    socket = bound;
    bound.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
    Thread receiver = new Thread(() -> receive(bound), "receive statsd");
    receiver.setDaemon(true);
    receiver.start();
  }

  @Override
  public boolean hasSeries() {
    return true;
  }

  @Override
  public void addFeeds(SeriesStore store) {
    feed = store.addFeed(feedConfig);
  }

  @Override
  public void read(InputSample sample) throws IOException {
    if (deaf) {
      throw new IOException("its socket has failed: restart the agent");
    }
    Scrape.Builder scrape = new Scrape.Builder(requireNonNull(feed)::wants);
    List<String> refused = series.collect(scrape, sample.atUs());
    sample.putSeries(scrape.build());
    readGauges(sample);
    if (!refused.isEmpty()) {
      throw new IOException(String.join("; ", refused));
    }
  }

  @Override
  public void publish(InputSample sample) {
    sample.publishTo(requireNonNull(feed));
  }

  private void readGauges(InputSample sample) throws IOException {
    List<String> silent = new ArrayList<>();
    gauges.forEach(
        (metric, name) -> {
          sample.put(metric, totals.gauge(name, sample.atUs()));
          if (Double.isNaN(sample.get(metric))) {
            silent.add(name);
          }
        });
    counters.forEach(
        (metric, name) -> {
          double total = totals.counter(name, sample.atUs());
          if (Double.isNaN(total)) {
            silent.add(name);
          } else {
            Rate rate = rates.computeIfAbsent(metric, first -> sampling.newRate());
            sample.put(metric, rate.update(sample.atUs(), total));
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

  private void onLine(String text) {
    StatsdLine line = StatsdLine.parse(text);
    if (line != null) {
      long nowUs = Clock.SYSTEM.monotonicUs();
      totals.onLine(line, nowUs);
      series.onLine(line, nowUs);
    }
  }

  private void receive(DatagramSocket bound) {
    byte[] bytes = new byte[MAX_DATAGRAM_BYTES];
    LineSplitter splitter = new LineSplitter();
    Consumer<String> lines = this::onLine;
    try {
      while (true) {
        DatagramPacket packet = new DatagramPacket(bytes, bytes.length);
        bound.receive(packet);
        splitter.feed(bytes, packet.getLength(), lines);
        splitter.finish(lines);
      }
    } catch (IOException e) {
      deaf = true;
      if (!bound.isClosed()) {
        LOG.error("The StatsD socket failed, so its values will be unknown: restart the agent", e);
      }
    }
  }
}
