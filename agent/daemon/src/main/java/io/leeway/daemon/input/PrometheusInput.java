package io.leeway.daemon.input;

import io.leeway.agent.Rate;
import io.leeway.daemon.input.Series.Point;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chosen series from an endpoint in Prometheus's text format. A metric adds up all that it selects.
 */
public final class PrometheusInput implements Input {
  private static final int MAX_SERIES_PER_METRIC = 2_000;

  /** A metric, the series that make it, and their rate if they are counters. */
  private record Choice(String metric, Series selector, @Nullable Rate rate) {}

  private final URI url;
  private final Page page;
  private final List<Choice> choices = new ArrayList<>();

  /**
   * Both maps are from a metric's name to what it selects.
   *
   * @param gauges reported as they are
   * @param rates counters, reported as their rise in a second
   */
  public PrometheusInput(
      URI url, Map<String, Series> gauges, Map<String, Series> rates, Sampling sampling) {
    this.url = url;
    this.page = new Page(url, sampling.interval());
    gauges.forEach((metric, selector) -> choices.add(new Choice(metric, selector, null)));
    rates.forEach(
        (metric, selector) -> choices.add(new Choice(metric, selector, sampling.newRate())));
  }

  @Override
  public String name() {
    return "prometheus " + url;
  }

  @Override
  public List<String> metrics() {
    return choices.stream().map(Choice::metric).toList();
  }

  @Override
  public void read(Sample sample) throws IOException {
    Map<String, Map<Series, Double>> found = new LinkedHashMap<>();
    page.fetch(line -> select(line, found));
    List<String> missing = new ArrayList<>();
    for (Choice choice : choices) {
      Map<Series, Double> values = found.get(choice.metric());
      Rate rate = choice.rate();
      if (values == null) {
        missing.add(choice.metric());
      } else if (rate == null) {
        sample.put(choice.metric(), values.values().stream().mapToDouble(value -> value).sum());
      } else {
        sample.put(choice.metric(), rate.update(sample.atUs(), values));
      }
    }
    if (!missing.isEmpty()) {
      throw new IOException("the page has no series for " + String.join(", ", missing));
    }
  }

  private void select(String text, Map<String, Map<Series, Double>> found) {
    String line = text.stripLeading();
    for (Choice choice : choices) {
      // Most lines of most pages are not wanted, and are not worth parsing.
      if (line.startsWith(choice.selector().name())) {
        Point point = Series.parseLine(line);
        if (choice.selector().selects(point.series())) {
          Map<Series, Double> values =
              found.computeIfAbsent(choice.metric(), metric -> new HashMap<>());
          values.put(point.series(), point.value());
          if (values.size() > MAX_SERIES_PER_METRIC) {
            throw new IllegalArgumentException(
                "%s selects over %d series: give it more labels"
                    .formatted(choice.metric(), MAX_SERIES_PER_METRIC));
          }
        }
      }
    }
  }
}
