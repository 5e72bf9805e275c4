package io.leeway.agent.series;

import io.leeway.agent.series.value.Arithmetic;
import io.leeway.agent.series.value.SeriesLimits;
import io.leeway.agent.series.value.Values;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.number.Range;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All that one reading of an input found, by metric. It is not kept after it has been published, so
 * its arrays of values may be used again.
 *
 * @param others what holds for any metric that is not listed
 * @param mayBeOld the metrics in which a series that the scrape before lacked may not be new
 * @param selections what each selector finds in the metrics that are too large to be listed whole
 */
public record Scrape(
    Map<String, Family> metrics,
    Family others,
    Set<String> mayBeOld,
    Map<String, Map<SeriesTests, Family>> selections) {
  public static final Scrape EMPTY = new Scrape(Map.of());

  /** These are the selections of a metric that a scrape certainly lacks. */
  private static final Map<SeriesTests, Family> NO_SERIES = Map.of(SeriesTests.NONE, Family.NONE);

  /**
   * The series of one metric, and a value for each.
   *
   * @param upperValues the same array, unless each value is only known to be in a range
   * @param residuals by index, what rounding has taken from each total that the agent keeps exactly
   * @param falls the series of the totals that have fallen since the scrape before, and were not
   *     reset
   * @param stampsUs by index, when the input says that each value was taken, on a clock of its own
   * @param problem why they are not given, though the input may have some
   */
  public record Family(
      List<Labels> series,
      double[] values,
      double[] upperValues,
      Map<Integer, Range> residuals,
      List<Labels> falls,
      Map<Integer, Long> stampsUs,
      @Nullable Unknown problem) {
    static final Family NONE = of(List.of(), new double[0]);
    private static final Family SKIPPED = unknown(Unknown.NOT_EVALUATED);
    static final Family WITHHELD = unknown(Unknown.INPUT_FAILED);

    public static Family of(List<Labels> series, double[] values) {
      return new Family(series, values, values, Map.of(), List.of(), Map.of(), null);
    }

    /** Makes one series without labels, for an input that no window will be taken of. */
    public static Family within(double lo, double hi) {
      return new Family(
          List.of(Labels.NONE),
          new double[] {lo},
          new double[] {hi},
          Map.of(),
          List.of(),
          Map.of(),
          null);
    }

    public static Family unknown(Unknown problem) {
      return new Family(
          List.of(), new double[0], new double[0], Map.of(), List.of(), Map.of(), problem);
    }

    /** Whether its values are known, exact, and all that the scrape says of its series. */
    public boolean isPlain() {
      return problem == null
          && upperValues == values
          && residuals.isEmpty()
          && falls.isEmpty()
          && stampsUs.isEmpty();
    }

    /** Whether the metric is unknown in this scrape alone, so that windows may bridge the gap. */
    public boolean isWithheld() {
      return this == WITHHELD;
    }

    /** Writes one series' value into an array. A range with an open end is unknown. */
    public void copyValue(int index, Values target, int at) {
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

  public Scrape(Map<String, Family> metrics, Family others, Set<String> mayBeOld) {
    this(metrics, others, mayBeOld, Map.of());
  }

  public Family family(String metric) {
    return metrics.getOrDefault(metric, others);
  }

  /** Returns whether a metric has only {@link #selections}. */
  public boolean isSifted(String metric) {
    return selections.containsKey(metric);
  }

  /** Returns the same scrape, in which a large metric is listed if some selector took all of it. */
  public Scrape withWholeSelections() {
    if (selections.isEmpty()) {
      return this;
    }
    Map<String, Family> all = new HashMap<>(metrics);
    Map<String, Map<SeriesTests, Family>> left = new HashMap<>(selections);
    selections.forEach(
        (metric, found) -> {
          Family whole = found.get(SeriesTests.NONE);
          if (whole != null && whole.problem() == null && metrics.containsKey(metric)) {
            all.put(metric, whole);
            left.remove(metric);
          }
        });
    return new Scrape(all, others, mayBeOld, left);
  }

  /** Returns what one selector of a sifted metric sees. One that came too late has no value yet. */
  public Scrape seenBy(String metric, SeriesTests tests, String creationMetric) {
    Map<SeriesTests, Family> all = selections.getOrDefault(metric, Map.of());
    Family found = all.getOrDefault(tests, all.equals(NO_SERIES) ? Family.NONE : Family.SKIPPED);
    return new Scrape(
        Map.of(metric, found, creationMetric, family(creationMetric)), others, mayBeOld);
  }

  /** Returns whether the input may have dropped samples of metrics that it cannot name. */
  public boolean mayHaveLostMetrics() {
    return others.problem() != null && others.problem() != Unknown.NOT_EVALUATED;
  }

  /** Gathers series in any order, within {@link SeriesLimits}. */
  public static final class Builder {
    /** The names of the metrics that are left out may take one part in so many of the bytes. */
    private static final int NAMES_SHARE = 8;

    /** The metrics that are not wanted may take one part in so many, on top of the bytes. */
    private static final int SPARE_SHARE = 2;

    private static final int BYTES_PER_METRIC = 300;

    private final Predicate<String> wanted;
    private final Predicate<String> welcome;
    private Predicate<String> expendable = metric -> false;
    private Supplier<Map<String, Set<Integer>>> tokensByMetric = Map::of;
    private final Map<String, Gathered> gathered = new HashMap<>();
    private final Map<String, Family> unknown = new HashMap<>();
    private final Map<String, Sieve> sieves = new HashMap<>(0);
    private @Nullable Function<String, Map<SeriesTests, Boolean>> selectors;
    private Set<String> wantedFromTheStart = Set.of();
    private Family others = Family.NONE;
    private final Set<String> mayBeOld = new HashSet<>();
    private long maxBytes;
    private @Nullable LongSupplier lender;
    private int seriesCount;
    private long seriesBytes;
    private long nameBytes;
    private int spareCount;
    private long spareBytes;

    /** A metric that is not wanted is gathered if it fits in a room of its own, or else named. */
    public Builder(Predicate<String> wanted) {
      this(wanted, metric -> true, Long.MAX_VALUE);
    }

    /**
     * Gathers series whose labels nothing else holds, and so must be kept within a size. Of a
     * metric that is neither wanted nor welcome, only the name is kept.
     */
    public Builder(Predicate<String> wanted, Predicate<String> welcome, long maxBytes) {
      this.wanted = wanted;
      this.welcome = welcome;
      this.maxBytes = maxBytes;
    }

    /** Names the wanted metrics that get only the room which the other wanted ones leave. */
    public Builder givingUpFirst(Predicate<String> metrics) {
      expendable = metrics;
      return this;
    }

    /** Says how to find the tokens that need each metric, should the room run out. */
    public Builder sharedAmong(Supplier<Map<String, Set<Integer>>> tokens) {
      tokensByMetric = tokens;
      return this;
    }

    /**
     * Has a metric that passes a limit sifted, and not given up: only what its selectors find is
     * gathered, within the bytes alone.
     *
     * @param feed any feed with the input's labels
     * @param isNeededWhole the metrics of which the input itself needs every series
     */
    public Builder siftingFor(Feed feed, Predicate<String> isNeededWhole) {
      wantedFromTheStart = feed.wantedMetrics();
      selectors =
          metric -> {
            Map<SeriesTests, Boolean> all = feed.selectorsOf(metric);
            if (isNeededWhole.test(metric)) {
              all.put(SeriesTests.NONE, true);
            }
            return all;
          };
      return this;
    }

    /** Names what is asked for more bytes, once, if the series outgrow theirs. */
    public Builder borrowingFrom(LongSupplier more) {
      lender = more;
      return this;
    }

    /** Returns whether the series that was last added to a metric is still held. */
    public boolean holdsLastOf(String metric) {
      Sieve sieve = sieves.get(metric);
      return sieve == null ? gathered.containsKey(metric) : sieve.holdsLast();
    }

    /** Returns the metrics that it has been told of. */
    public Set<String> names() {
      Set<String> names = new HashSet<>(gathered.keySet());
      names.addAll(sieves.keySet());
      names.addAll(unknown.keySet());
      return names;
    }

    /** Returns about how much memory the series of the wanted metrics take. */
    public long bytes() {
      return seriesBytes;
    }

    /** Returns whether the metric is wanted, and not just gathered while there is room. */
    public boolean wants(String metric) {
      return wanted.test(metric);
    }

    /** Notes that the input has the metric, and says whether its series are worth adding. */
    public boolean accepts(String metric) {
      if (gathered.containsKey(metric) || sieves.containsKey(metric)) {
        return true;
      }
      if (unknown.containsKey(metric)) {
        return false;
      }
      boolean isSpare = !wanted.test(metric);
      if (!isSpare
          || (hasSpareRoom() && welcome.test(metric) && !SeriesLimits.isBeyondQueries(metric))) {
        gathered.put(metric, new Gathered(isSpare));
        spareBytes += isSpare ? BYTES_PER_METRIC + metric.length() : 0;
        return true;
      }
      leaveOut(metric, Family.SKIPPED);
      return false;
    }

    public Builder add(String metric, Labels labels, double value) {
      Gathered family = gathered.get(metric);
      family = family == null && accepts(metric) ? gathered.get(metric) : family;
      Sieve sieve = family == null ? sieves.get(metric) : null;
      if (sieve != null) {
        change(sieve, () -> sieve.add(labels, value));
      } else if (family != null) {
        addToWhole(metric, family, labels, value);
      }
      if (seriesBytes > maxBytes && lender != null) {
        maxBytes += lender.getAsLong();
        lender = null;
      }
      while (seriesBytes > maxBytes) {
        shrink(metricToGiveUp(it -> it.bytes, Sieve::bytes));
      }
      return this;
    }

    private void addToWhole(String metric, Gathered family, Labels labels, double value) {
      family.add(labels, value);
      count(family, 1, labels.bytes());
      if (!labels.areWellFormed()) {
        unknown(metric, Unknown.MALFORMED);
      } else if (family.series.size() > SeriesLimits.SERIES_PER_METRIC || labels.areTooLong()) {
        shrink(metric);
      } else if (family.isSpare && !hasSpareRoom()) {
        unknown(metric, Unknown.NOT_EVALUATED);
      }
      // Metrics may yet pass their own limits, and leave the others room enough. At twice the
      // limit, a token whose metrics fit no longer holds most of the series.
      keepAtMost(2 * SeriesLimits.SERIES_PER_INPUT);
    }

    /**
     * Sifts a whole metric if it can, and otherwise gives up the metric or one of its selectors.
     */
    private void shrink(String metric) {
      Gathered whole = gathered.get(metric);
      Sieve sieve = sieves.get(metric);
      if (sieve != null) {
        change(sieve, sieve::giveUpLargest);
      } else if (selectors == null || whole == null) {
        unknown(metric, Unknown.TOO_MANY_SERIES);
      } else if (whole.isSpare) {
        unknown(metric, Unknown.NOT_EVALUATED);
      } else {
        Sieve sifted = new Sieve(selectors.apply(metric), whole);
        gathered.remove(metric);
        count(whole, -whole.series.size(), sifted.bytes() - whole.bytes);
        sieves.put(metric, sifted);
      }
    }

    private void change(Sieve sieve, Runnable step) {
      seriesBytes -= sieve.bytes();
      step.run();
      seriesBytes += sieve.bytes();
    }

    /** Adds a total that is exactly the value plus something in the residual. */
    public Builder addTotal(String metric, Labels labels, double value, Range residual) {
      add(metric, labels, value);
      Gathered family = gathered.get(metric);
      if (family != null && residual.lo() != 0) {
        family.residuals.put(family.series.size() - 1, residual);
      }
      return this;
    }

    /** Says that the metric's last total has fallen, and was not reset. */
    public void noteLastFall(String metric) {
      Gathered family = gathered.get(metric);
      if (family != null) {
        family.falls.add(family.series.get(family.series.size() - 1));
      }
    }

    /** Gives the metric's last series the time at which its input says that it was sampled. */
    public Builder stampLast(String metric, long sampledAtUs) {
      Optional.ofNullable(gathered.get(metric)).ifPresent(it -> it.stampLast(sampledAtUs));
      Optional.ofNullable(sieves.get(metric)).ifPresent(it -> it.stampLast(sampledAtUs));
      return this;
    }

    public long maxBytes() {
      return maxBytes;
    }

    /**
     * Says that the input has this metric, but cannot give all its series. Its windows start again.
     */
    public Builder unknown(String metric, Unknown reason) {
      Gathered dropped = gathered.remove(metric);
      Sieve sieve = sieves.remove(metric);
      if (sieve != null) {
        seriesBytes -= sieve.bytes();
        unknown.put(metric, Family.unknown(reason));
      } else if (dropped == null) {
        leaveOut(metric, Family.unknown(reason));
      } else {
        count(dropped, -dropped.series.size(), -dropped.bytes);
        unknown.put(metric, Family.unknown(reason));
      }
      return this;
    }

    /**
     * Makes the metric unknown in this scrape alone. Its windows bridge the gap as a failed read.
     */
    public Builder withhold(String metric) {
      boolean isUnknownAlready = unknown.containsKey(metric);
      unknown(metric, Unknown.INPUT_FAILED);
      if (!isUnknownAlready) {
        unknown.replace(metric, Family.WITHHELD);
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
      keepAtMost(SeriesLimits.SERIES_PER_INPUT);
      Map<String, Family> metrics = new HashMap<>(unknown);
      gathered.forEach((name, it) -> metrics.put(name, it.toFamily()));
      Map<String, Map<SeriesTests, Family>> selections = new HashMap<>(0);
      sieves.forEach(
          (name, sieve) -> {
            metrics.put(name, Family.unknown(Unknown.TOO_MANY_SERIES));
            selections.put(name, sieve.toFamilies());
          });
      if (others.problem() != null) {
        // A wanted metric is always listed, so one that is not must be another input's.
        wantedFromTheStart.stream()
            .filter(name -> !metrics.containsKey(name))
            .forEach(name -> selections.put(name, NO_SERIES));
      }
      return new Scrape(metrics, others, mayBeOld, selections);
    }

    /**
     * A wanted metric is always recorded, or its later series would be gathered as if they were
     * all.
     */
    private void leaveOut(String metric, Family family) {
      if (unknown.containsKey(metric) || SeriesLimits.isBeyondQueries(metric)) {
        return;
      }
      boolean hasRoom =
          unknown.size() < SeriesLimits.SERIES_PER_INPUT && nameBytes < maxBytes / NAMES_SHARE;
      if (hasRoom || wanted.test(metric) || wantedFromTheStart.contains(metric)) {
        unknown.put(metric, family);
        nameBytes += metric.length();
      } else {
        othersUnknown(Unknown.TOO_MANY_SERIES);
      }
    }

    private void keepAtMost(int series) {
      while (seriesCount > series) {
        shrink(metricToGiveUp(it -> it.series.size(), sieve -> 0));
      }
    }

    private void count(Gathered family, int series, long bytes) {
      if (family.isSpare) {
        spareCount += series;
        spareBytes += bytes;
      } else {
        seriesCount += series;
        seriesBytes += bytes;
      }
    }

    private boolean isHeldForQuestions(String metric) {
      Sieve sieve = sieves.get(metric);
      return sieve == null ? expendable.test(metric) : sieve.holdsAnyForQuestions();
    }

    private boolean hasSpareRoom() {
      return spareCount <= SeriesLimits.SPARE_SERIES_PER_INPUT
          && spareBytes <= Math.min(maxBytes, SeriesLimits.INPUT_BYTES) / SPARE_SHARE;
    }

    /**
     * Returns the largest metric of the token that holds most. One that several need is judged by
     * the most modest of them. A metric that can still be sifted comes before all.
     */
    private String metricToGiveUp(
        ToLongFunction<Gathered> sizeOf, ToLongFunction<Sieve> sizeOfSifted) {
      Map<String, Set<Integer>> tokens = tokensByMetric.get();
      Map<String, Long> sizes = new LinkedHashMap<>();
      Map<Integer, Long> held = new HashMap<>();
      gathered.forEach(
          (metric, family) -> {
            if (!family.isSpare && !family.series.isEmpty()) {
              sizes.put(metric, sizeOf.applyAsLong(family));
            }
          });
      sieves.forEach((metric, sieve) -> sizes.put(metric, sizeOfSifted.applyAsLong(sieve)));
      sizes.values().removeIf(size -> size == 0);
      sizes.forEach(
          (metric, size) ->
              tokens.getOrDefault(metric, Set.of()).forEach(it -> held.merge(it, size, Long::sum)));
      ToLongFunction<Map.Entry<String, Long>> heldByItsToken =
          it ->
              tokens.getOrDefault(it.getKey(), Set.of()).stream()
                  .mapToLong(token -> held.getOrDefault(token, 0L))
                  .min()
                  .orElse(it.getValue());
      return Collections.max(
              sizes.entrySet(),
              Comparator.comparing(
                      (Map.Entry<String, Long> it) -> gathered.containsKey(it.getKey()))
                  .thenComparing(it -> isHeldForQuestions(it.getKey()))
                  .thenComparingLong(heldByItsToken)
                  .thenComparingLong(Map.Entry::getValue))
          .getKey();
    }
  }
}
