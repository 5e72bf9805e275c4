package io.leeway.daemon.input;

import static io.leeway.daemon.input.PageParser.UP;
import static java.util.Objects.requireNonNull;

import io.leeway.agent.Rate;
import io.leeway.agent.instrument.ExactSum;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.Scrape.Family;
import io.leeway.agent.series.SeriesLimits;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.time.TimeInterval;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An exporter's whole page, and the series {@code up}, which is 1 if it could be read and otherwise
 * 0. The config may also choose series to add up into gauges.
 */
public final class PrometheusInput implements Input {
  /** A gauge, the series that make it, and their rate if they are counters. */
  private record Choice(String gauge, SeriesName selector, @Nullable Rate rate) {}

  private record Feeds(Feed page, Feed up) {}

  private final List<?> settings;
  private final URI url;
  private final Page page;

  private final FeedConfig feedConfig;
  private final List<Choice> choices = new ArrayList<>();
  private volatile long maxBytes = SeriesLimits.INPUT_BYTES;
  private @Nullable Feeds feeds;

  /** The series named {@code up} on the last page that was read, as a federated one has. */
  private Family pagesUp = Scrape.EMPTY.family(UP);

  private Map<String, Labels> parsedLabels = Map.of();

  /**
   * Both maps are from a gauge's name to what it selects.
   *
   * @param labels added to every series
   * @param gauges reported as they are
   * @param rates counters, reported as their rise in a second
   */
  public PrometheusInput(
      URI url,
      Labels labels,
      Map<String, SeriesName> gauges,
      Map<String, SeriesName> rates,
      Sampling sampling) {
    this.url = url;
    this.settings = List.of(url, labels, gauges, rates, sampling);
    this.page = new Page(url, sampling.interval());
    this.feedConfig =
        FeedConfig.of(sampling.maxAge())
            .withLabels(labels)
            .withNewCounters(FeedConfig.NewCounters.START_AT_FIRST_VALUE);
    gauges.forEach((gauge, selector) -> choices.add(new Choice(gauge, selector, null)));
    rates.forEach(
        (gauge, selector) -> choices.add(new Choice(gauge, selector, sampling.newRate())));
  }

  @Override
  public String name() {
    return "prometheus " + url;
  }

  @Override
  public Object settings() {
    return settings;
  }

  @Override
  public List<String> metrics() {
    return choices.stream().map(Choice::gauge).toList();
  }

  @Override
  public boolean hasSeries() {
    return true;
  }

  @Override
  public void addFeeds(SeriesStore store) {
    feeds =
        new Feeds(
            store.addFeed(feedConfig.withOnly(metric -> !metric.equals(UP))),
            store.addFeed(feedConfig.withOnly(UP::equals)));
  }

  @Override
  public void limitBytes(long most) {
    maxBytes = most;
  }

  @Override
  public void removeFeeds() {
    requireNonNull(feeds).page().close();
    feeds.up().close();
  }

  @Override
  public void read(InputSample sample) throws IOException {
    Scrape.Builder builder = new Scrape.Builder(this::wants, maxBytes);
    PageParser parser = new PageParser(builder, parsedLabels, sample.wallUs());
    TimeInterval when = sample.time(() -> page.fetch(parser::onLine));
    if (parser.hasTextButNoSample()) {
      throw new IOException("cannot read " + url + ": it is not in Prometheus's text format");
    } else if (parser.isBlank()) {
      throw new IOException("cannot read " + url + ": it is blank");
    }
    parsedLabels = parser.parsedLabels();
    Scrape scrape = builder.build();
    pagesUp = scrape.metrics().getOrDefault(UP, Scrape.EMPTY.family(UP));
    sample.putSeries(scrape, when.earliestUs(), when.widthUs());

    List<String> problems = new ArrayList<>();
    if (parser.problem() != null) {
      problems.add(parser.problem());
    }
    scrape
        .metrics()
        .forEach(
            (metric, family) -> {
              if (family.problem() != null && family.problem() != Unknown.NOT_EVALUATED) {
                problems.add(metric + " is unknown, because " + family.problem().explanation());
              }
            });
    for (Choice choice : choices) {
      if (!putGauge(choice, scrape.family(choice.selector().name()), when, sample)) {
        problems.add("the page has no series for " + choice.gauge());
      } else if (choice.rate() != null && choice.rate().isReadTooSlowly()) {
        problems.add(InputSample.tooSlowFor(choice.gauge()));
      }
    }
    if (!problems.isEmpty()) {
      throw new IOException(String.join("; ", problems));
    }
  }

  @Override
  public void publish(InputSample sample) {
    Feed up = requireNonNull(feeds).up();
    sample.publishTo(feeds.page());
    Scrape.Builder scrape =
        new Scrape.Builder(up::wants).add(UP, Labels.NONE, sample.hasSeries() ? 1 : 0);
    addPagesUp(scrape, sample.hasSeries());
    up.publish(scrape.build(), sample.atUs());
  }

  /**
   * A page's {@code up} with no labels is the same series as the agent's, so the two must agree.
   */
  private void addPagesUp(Scrape.Builder scrape, boolean wasRead) {
    if (wasRead && pagesUp.problem() != null) {
      scrape.unknown(UP, pagesUp.problem());
    }
    for (int i = 0; i < pagesUp.series().size(); i++) {
      Labels labels = pagesUp.series().get(i);
      if (labels.equals(Labels.NONE)) {
        if (wasRead && pagesUp.values()[i] != 1) {
          scrape.unknown(UP, Unknown.AMBIGUOUS);
        }
      } else if (wasRead) {
        scrape.add(UP, labels, pagesUp.values()[i]);
      } else {
        scrape.unknown(UP, Unknown.INPUT_FAILED);
      }
    }
  }

  private boolean wants(String metric) {
    return metric.equals(UP)
        || requireNonNull(feeds).page().wants(metric)
        || choices.stream().anyMatch(choice -> choice.selector().name().equals(metric));
  }

  /** Returns whether it selects any series. */
  private static boolean putGauge(
      Choice choice, Family family, TimeInterval when, InputSample sample) {
    Map<Labels, Double> values = new LinkedHashMap<>();
    for (int i = 0; i < family.series().size(); i++) {
      if (choice.selector().selects(family.series().get(i))) {
        // A series that is on the page twice has no one value.
        values.merge(family.series().get(i), family.values()[i], (first, second) -> Double.NaN);
      }
    }
    if (values.isEmpty()) {
      return false;
    }
    double sum = ExactSum.of(values.values());
    Rate rate = choice.rate();
    sample.put(choice.gauge(), rate == null ? sum : rate.update(when, values));
    return true;
  }
}
