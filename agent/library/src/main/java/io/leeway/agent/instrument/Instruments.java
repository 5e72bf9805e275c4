package io.leeway.agent.instrument;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import java.util.function.Function;

/**
 * Makes instruments, and finds those that it has made. Labels are names and values in turn. Any
 * thread may call; on a hot path, keep the instrument instead of looking it up each time.
 *
 * <pre>{@code
 * Counter failures = agent.instruments().counter("http_requests_total", "code", "500");
 * failures.increment();
 * }</pre>
 *
 * <p>Nothing fails when a metric has too many series: it becomes unknown until the process ends.
 */
public final class Instruments implements Instrument {
  /**
   * The program makes these itself and keeps them on its own heap, so only their number is limited.
   */
  private final SeriesTable<Labels, Instrument> table = new SeriesTable<>(instrument -> 0);

  public Counter counter(String metric, String... labels) {
    return find(Counter.class, metric, labels, 1, it -> new Counter(metric, it));
  }

  public LabelledGauge gauge(String metric, String... labels) {
    return find(LabelledGauge.class, metric, labels, 1, it -> new LabelledGauge(metric, it, table));
  }

  public Histogram histogram(String metric, String... labels) {
    return histogram(metric, new double[0], labels);
  }

  /** A histogram that also has classic buckets, for queries that name {@code NAME_bucket}. */
  public Histogram histogram(String metric, double[] classicBounds, String... labels) {
    int weight = 1 + classicBounds.length;
    return find(
        Histogram.class, metric, labels, weight, it -> new Histogram(metric, it, classicBounds));
  }

  @Override
  public void collect(Scrape.Builder scrape) {
    table.entries().forEach(instrument -> instrument.collect(scrape));
    table.reportRefused(scrape);
  }

  private <T extends Instrument> T find(
      Class<T> type, String metric, String[] pairs, int weight, Function<Labels, T> create) {
    Labels labels = Labels.of(pairs);
    Instrument found =
        table.find(metric, labels, weight, () -> create.apply(checked(metric, labels)));
    if (found == null) {
      return create.apply(labels);
    }
    if (!type.isInstance(found)) {
      throw new IllegalArgumentException(metric + " is not a " + type.getSimpleName());
    }
    return type.cast(found);
  }

  private static Labels checked(String metric, Labels labels) {
    PrometheusNames.check(metric);
    labels.toMap().keySet().forEach(PrometheusNames::check);
    return labels;
  }
}
