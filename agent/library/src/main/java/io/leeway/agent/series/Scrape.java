package io.leeway.agent.series;

import io.leeway.protocol.expression.Unknown;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that one reading of an input found, by metric. A metric that is not in it has no series. It
 * is not kept after it has been published, so its arrays of values may be used again.
 */
public record Scrape(Map<String, Family> metrics) {
  public static final Scrape EMPTY = new Scrape(Map.of());

  /**
   * The series of one metric, and a value for each. Of series with equal labels, the first counts.
   *
   * @param problem why they are not given, though the input has some
   */
  public record Family(List<Labels> series, double[] values, @Nullable Unknown problem) {
    static final Family NONE = of(List.of(), new double[0]);

    public static Family of(List<Labels> series, double[] values) {
      return new Family(series, values, null);
    }
  }

  /** Gathers series in any order, within {@link SeriesLimits}. */
  public static final class Builder {
    private final Map<String, Gathered> gathered = new HashMap<>();
    private final Map<String, Family> unknown = new HashMap<>();
    private int seriesCount;

    public Builder add(String metric, Labels labels, double value) {
      if (unknown.containsKey(metric)) {
        return this;
      }
      Gathered family = gathered.computeIfAbsent(metric, first -> new Gathered());
      family.add(labels, value);
      seriesCount++;
      if (family.series.size() > SeriesLimits.SERIES_PER_METRIC
          || labels.length() > SeriesLimits.LABEL_CHARACTERS) {
        unknown(metric, Unknown.TOO_MANY_SERIES);
      } else if (seriesCount > SeriesLimits.SERIES_PER_INPUT) {
        unknown(largestMetric(), Unknown.TOO_MANY_SERIES);
      }
      return this;
    }

    /** Says that the input has this metric, whose series were not read since none is wanted. */
    public Builder skip(String metric) {
      return unknown(metric, Unknown.NOT_EVALUATED);
    }

    /** Says that the input has this metric, but cannot give all its series. */
    public Builder unknown(String metric, Unknown reason) {
      Gathered dropped = gathered.remove(metric);
      seriesCount -= dropped == null ? 0 : dropped.series.size();
      unknown.putIfAbsent(metric, new Family(List.of(), Family.NONE.values(), reason));
      return this;
    }

    public Scrape build() {
      Map<String, Family> metrics = new HashMap<>(unknown);
      gathered.forEach(
          (name, family) -> metrics.put(name, Family.of(family.series, family.values)));
      return new Scrape(metrics);
    }

    private String largestMetric() {
      return Collections.max(
              gathered.entrySet(), Comparator.comparingInt(it -> it.getValue().series.size()))
          .getKey();
    }
  }

  private static final class Gathered {
    final List<Labels> series = new ArrayList<>();
    double[] values = new double[4];

    void add(Labels labels, double value) {
      if (series.size() == values.length) {
        values = Arrays.copyOf(values, 2 * values.length);
      }
      values[series.size()] = value;
      series.add(labels);
    }
  }
}
