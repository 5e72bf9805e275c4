package io.leeway.agent.instrument;

import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.protocol.expression.Unknown;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What an input holds between scrapes, by metric, within {@link SeriesLimits}. A metric that goes
 * over them, or is refused for another reason, loses all its entries and is unknown, since a part
 * of it would pass for the whole.
 *
 * @param <K> what tells one metric's entries apart
 * @param <T> an entry
 */
public final class SeriesTable<K, T> {
  /** If more metrics than this are refused, any that is not in the table is unknown. */
  private static final int MAX_REFUSED = 1_000;

  private record Weighed<T>(T entry, int series, int bytes) {}

  private final class Metric {
    final Map<K, Weighed<T>> entries = new LinkedHashMap<>();
    int series;
    long bytes;
  }

  private final Map<String, Metric> metrics = new HashMap<>();
  private final ToIntFunction<T> bytesOf;
  private final Consumer<T> onDropped;
  private long maxBytes = SeriesLimits.INPUT_BYTES;
  private int series;
  private long bytes;
  private Map<String, Unknown> refused = new HashMap<>();

  /** Refused until the last {@link #readmit}, so not all their senders have been heard again. */
  private Map<String, Unknown> readmitted = Map.of();

  /** Makes an empty table, with a function that says about how much memory an entry takes. */
  public SeriesTable(ToIntFunction<T> bytesOf) {
    this(bytesOf, entry -> {});
  }

  /** Makes an empty table that also tells of each entry that it drops with its metric. */
  public SeriesTable(ToIntFunction<T> bytesOf, Consumer<T> onDropped) {
    this.bytesOf = bytesOf;
    this.onDropped = onDropped;
  }

  public synchronized void limitBytes(long most) {
    maxBytes = most;
  }

  /**
   * The entry, which is made if it is new; or null if the metric is over a limit.
   *
   * @param weight how many series a new entry counts as
   */
  public synchronized @Nullable T find(String name, K key, int weight, Supplier<T> create) {
    if (refused.containsKey(name)
        || SeriesLimits.isBeyondQueries(name)
        || (refused.size() >= MAX_REFUSED && !metrics.containsKey(name))) {
      return null;
    }
    Metric metric = metrics.computeIfAbsent(name, first -> new Metric());
    Weighed<T> found = metric.entries.get(key);
    if (found == null) {
      T entry = create.get();
      found = new Weighed<>(entry, weight, bytesOf.applyAsInt(entry));
      metric.entries.put(key, found);
      count(metric, found, 1);
      keepWithinLimits(name, metric);
    }
    return refused.containsKey(name) ? null : found.entry();
  }

  /** Takes an entry's size anew, which may put a metric over a limit. */
  public synchronized void reweigh(String name, K key) {
    Metric metric = metrics.get(name);
    Weighed<T> before = metric == null ? null : metric.entries.get(key);
    if (metric != null && before != null && bytesOf.applyAsInt(before.entry()) != before.bytes()) {
      Weighed<T> after =
          new Weighed<>(before.entry(), before.series(), bytesOf.applyAsInt(before.entry()));
      metric.entries.put(key, after);
      count(metric, before, -1);
      count(metric, after, 1);
      keepWithinLimits(name, metric);
    }
  }

  /** Frees an entry's place, and returns the entry if there was one. */
  public synchronized @Nullable T remove(String name, K key) {
    Metric metric = metrics.get(name);
    Weighed<T> removed = metric == null ? null : metric.entries.remove(key);
    if (metric == null || removed == null) {
      return null;
    }
    count(metric, removed, -1);
    if (metric.entries.isEmpty()) {
      metrics.remove(name);
    }
    return removed.entry();
  }

  /** Gives a metric up, so that it is unknown until it has been readmitted. */
  public synchronized void refuse(String name, Unknown reason) {
    Metric dropped = metrics.remove(name);
    series -= dropped == null ? 0 : dropped.series;
    bytes -= dropped == null ? 0 : dropped.bytes;
    if (dropped != null || (refused.size() < MAX_REFUSED && !SeriesLimits.isBeyondQueries(name))) {
      refused.put(name, reason);
    }
    if (dropped != null) {
      dropped.entries.values().forEach(it -> onDropped.accept(it.entry()));
    }
  }

  public synchronized List<T> entries() {
    List<T> entries = new ArrayList<>();
    metrics.values().forEach(it -> it.entries.values().forEach(one -> entries.add(one.entry())));
    return entries;
  }

  public synchronized void removeIf(Predicate<T> gone) {
    for (Metric metric : metrics.values()) {
      for (Iterator<Weighed<T>> all = metric.entries.values().iterator(); all.hasNext(); ) {
        Weighed<T> one = all.next();
        if (gone.test(one.entry())) {
          all.remove();
          count(metric, one, -1);
        }
      }
    }
    metrics.values().removeIf(metric -> metric.entries.isEmpty());
  }

  /** Lets the refused metrics try again. They stay unknown until the call after this. */
  public synchronized void readmit() {
    readmitted = refused;
    refused = new HashMap<>();
  }

  /** Marks as unknown the metrics that were refused, and returns a sentence about each. */
  public synchronized List<String> reportRefused(Scrape.Builder scrape) {
    Map<String, Unknown> reasons = new TreeMap<>(readmitted);
    reasons.putAll(refused);
    List<String> problems = new ArrayList<>();
    reasons.forEach(
        (name, reason) -> {
          Histogram.metricsOf(name).forEach(metric -> scrape.unknown(metric, reason));
          problems.add(name + " is unknown, because " + reason.explanation());
        });
    if (Math.max(refused.size(), readmitted.size()) >= MAX_REFUSED) {
      scrape.othersUnknown(Unknown.TOO_MANY_SERIES);
    }
    return problems;
  }

  private void keepWithinLimits(String name, Metric grown) {
    if (grown.series > SeriesLimits.SERIES_PER_METRIC) {
      refuse(name, Unknown.TOO_MANY_SERIES);
    }
    while (series > SeriesLimits.SERIES_PER_INPUT) {
      refuseLargest(metric -> metric.series);
    }
    while (bytes > maxBytes) {
      refuseLargest(metric -> metric.bytes);
    }
  }

  private void refuseLargest(ToLongFunction<Metric> size) {
    refuse(
        Collections.max(
                metrics.entrySet(), Comparator.comparingLong(it -> size.applyAsLong(it.getValue())))
            .getKey(),
        Unknown.TOO_MANY_SERIES);
  }

  /** Adds an entry to the totals, or takes it off them if the sign is -1. */
  private void count(Metric metric, Weighed<T> entry, int sign) {
    metric.series += sign * entry.series();
    series += sign * entry.series();
    metric.bytes += (long) sign * entry.bytes();
    bytes += (long) sign * entry.bytes();
  }
}
