package io.leeway.agent.series;

import io.leeway.protocol.expression.Unknown;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * All that one reading of an input found, by metric. It is not kept after it has been published, so
 * its arrays of values may be used again.
 *
 * @param others what holds for any metric that is not listed
 * @param mayBeOld the metrics in which a series that the scrape before lacked may not be new
 */
public record Scrape(Map<String, Family> metrics, Family others, Set<String> mayBeOld) {
  public static final Scrape EMPTY = new Scrape(Map.of());

  /**
   * The series of one metric, and a value for each.
   *
   * @param upperValues the same array, unless each value is only known to be in a range
   * @param problem why they are not given, though the input may have some
   */
  public record Family(
      List<Labels> series, double[] values, double[] upperValues, @Nullable Unknown problem) {
    private static final Family NONE = of(List.of(), new double[0]);
    private static final Family SKIPPED = unknown(Unknown.NOT_EVALUATED);

    public static Family of(List<Labels> series, double[] values) {
      return new Family(series, values, values, null);
    }

    /** Makes one series without labels, for an input that no window will be taken of. */
    public static Family within(double lo, double hi) {
      return new Family(List.of(Labels.NONE), new double[] {lo}, new double[] {hi}, null);
    }

    public static Family unknown(Unknown problem) {
      return new Family(List.of(), new double[0], new double[0], problem);
    }

    /** Writes one series' value into an array. A range with an open end is unknown. */
    void copyValue(int index, Values target, int at) {
      double lo = values[index];
      double hi = upperValues[index];
      if (lo != hi && (Double.isInfinite(lo) || Double.isInfinite(hi))) {
        target.set(at, Arithmetic.UNKNOWN);
      } else {
        target.set(at, lo, hi);
      }
    }
  }

  /** Of an input that has these metrics and no others. */
  public Scrape(Map<String, Family> metrics) {
    this(metrics, Family.NONE, Set.of());
  }

  public Family family(String metric) {
    return metrics.getOrDefault(metric, others);
  }

  /** Gathers series in any order, within {@link SeriesLimits}. */
  public static final class Builder {
    private final Predicate<String> wanted;
    private final Map<String, Gathered> gathered = new HashMap<>();
    private final Map<String, Family> unknown = new HashMap<>();
    private Family others = Family.NONE;
    private final Set<String> mayBeOld = new HashSet<>();
    private int seriesCount;

    /** Of a metric that is not wanted, only the name is kept. */
    public Builder(Predicate<String> wanted) {
      this.wanted = wanted;
    }

    /** Notes that the input has the metric, and says whether its series are worth adding. */
    public boolean accepts(String metric) {
      if (gathered.containsKey(metric)) {
        return true;
      }
      if (!unknown.containsKey(metric) && wanted.test(metric)) {
        gathered.put(metric, new Gathered());
        return true;
      }
      leaveOut(metric, Family.SKIPPED);
      return false;
    }

    public Builder add(String metric, Labels labels, double value) {
      Gathered family = accepts(metric) ? gathered.get(metric) : null;
      if (family == null) {
        return this;
      }
      family.add(labels, value);
      seriesCount++;
      if (!labels.areWellFormed()) {
        unknown(metric, Unknown.MALFORMED);
      } else if (family.series.size() > SeriesLimits.SERIES_PER_METRIC || labels.areTooLong()) {
        unknown(metric, Unknown.TOO_MANY_SERIES);
      } else if (seriesCount > SeriesLimits.SERIES_PER_INPUT) {
        unknown(largestMetric(), Unknown.TOO_MANY_SERIES);
      }
      return this;
    }

    /** Says that the input has this metric, but cannot give all its series. */
    public Builder unknown(String metric, Unknown reason) {
      Gathered dropped = gathered.remove(metric);
      if (dropped == null) {
        leaveOut(metric, Family.unknown(reason));
      } else {
        seriesCount -= dropped.series.size();
        unknown.put(metric, Family.unknown(reason));
      }
      return this;
    }

    /** Says that the input may have any metric beside those that are added. */
    public Builder othersUnknown(Unknown reason) {
      others = Family.unknown(reason);
      return this;
    }

    /** Says that a series which the scrape before lacked may have been counting all along. */
    public Builder mayRevealOldCounters(String metric) {
      if (accepts(metric)) {
        mayBeOld.add(metric);
      }
      return this;
    }

    /**
     * Adds a value that the input was told, and did not count itself. It may be a total that has
     * long been rising. NaN makes the metric unknown, since {@code max} would pass over it.
     */
    public Builder addReading(String metric, Labels labels, double value) {
      return Double.isNaN(value)
          ? unknown(metric, Unknown.INPUT_FAILED)
          : mayRevealOldCounters(metric).add(metric, labels, value);
    }

    public Scrape build() {
      Map<String, Family> metrics = new HashMap<>(unknown);
      gathered.forEach((name, it) -> metrics.put(name, Family.of(it.series, it.values)));
      return new Scrape(metrics, others, mayBeOld);
    }

    private void leaveOut(String metric, Family family) {
      if (unknown.size() < SeriesLimits.SERIES_PER_INPUT) {
        unknown.putIfAbsent(metric, family);
      } else {
        othersUnknown(Unknown.TOO_MANY_SERIES);
      }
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
