package io.leeway.agent.instrument;

import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesLimits;
import io.leeway.protocol.expression.Unknown;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What an input holds between scrapes, by metric, within {@link SeriesLimits}. A metric that goes
 * over them loses all its entries and is unknown, since a part of it would pass for the whole.
 *
 * @param <K> what tells one metric's entries apart
 * @param <T> an entry
 */
public final class SeriesTable<K, T> {
  /** If more metrics than this are refused, any that is not in the table is unknown. */
  private static final int MAX_REFUSED = 1_000;

  private record Weighed<T>(T entry, int series) {}

  private final class Metric {
    final Map<K, Weighed<T>> entries = new LinkedHashMap<>();
    int series;
  }

  private final Map<String, Metric> metrics = new HashMap<>();
  private int series;
  private Set<String> refused = new HashSet<>();

  /** Refused until the last {@link #readmit}, so not all their senders have been heard again. */
  private Set<String> readmitted = Set.of();

  /**
   * The entry, which is made if it is new; or null if the metric is over a limit.
   *
   * @param weight how many series a new entry counts as
   */
  public synchronized @Nullable T find(String name, K key, int weight, Supplier<T> create) {
    if (refused.contains(name) || (refused.size() >= MAX_REFUSED && !metrics.containsKey(name))) {
      return null;
    }
    Metric metric = metrics.computeIfAbsent(name, first -> new Metric());
    Weighed<T> found = metric.entries.get(key);
    if (found == null) {
      found = new Weighed<>(create.get(), weight);
      metric.entries.put(key, found);
      metric.series += weight;
      series += weight;
      keepWithinLimits(name, metric);
    }
    return refused.contains(name) ? null : found.entry();
  }

  /** Gives a metric up, as if it were over a limit. */
  public synchronized void refuse(String name) {
    Metric dropped = metrics.remove(name);
    series -= dropped == null ? 0 : dropped.series;
    if (dropped != null || refused.size() < MAX_REFUSED) {
      refused.add(name);
    }
  }

  public synchronized List<T> entries() {
    List<T> entries = new ArrayList<>();
    metrics.values().forEach(it -> it.entries.values().forEach(one -> entries.add(one.entry())));
    return entries;
  }

  public synchronized void removeIf(Predicate<T> gone) {
    series = 0;
    for (Metric metric : metrics.values()) {
      if (metric.entries.values().removeIf(it -> gone.test(it.entry()))) {
        metric.series = metric.entries.values().stream().mapToInt(Weighed::series).sum();
      }
      series += metric.series;
    }
    metrics.values().removeIf(metric -> metric.entries.isEmpty());
  }

  /** Lets the refused metrics try again. They stay unknown until the call after this. */
  public synchronized void readmit() {
    readmitted = refused;
    refused = new HashSet<>();
  }

  /** Marks as unknown the metrics that are over a limit, and returns their names. */
  public synchronized Set<String> reportRefused(Scrape.Builder scrape) {
    Set<String> names = new HashSet<>(refused);
    names.addAll(readmitted);
    for (String name : names) {
      Histogram.metricsOf(name).forEach(it -> scrape.unknown(it, Unknown.TOO_MANY_SERIES));
    }
    if (Math.max(refused.size(), readmitted.size()) >= MAX_REFUSED) {
      scrape.othersUnknown(Unknown.TOO_MANY_SERIES);
    }
    return names;
  }

  private void keepWithinLimits(String name, Metric grown) {
    if (grown.series > SeriesLimits.SERIES_PER_METRIC) {
      refuse(name);
    }
    while (series > SeriesLimits.SERIES_PER_INPUT) {
      refuse(
          Collections.max(metrics.entrySet(), Comparator.comparingInt(it -> it.getValue().series))
              .getKey());
    }
  }
}
