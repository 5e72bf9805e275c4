package io.leeway.model.formula;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leeway.model.formula.BucketCounts.Kind;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HistogramQuantileTest {
  private static final double INFINITY = Double.POSITIVE_INFINITY;
  private static final double ROUNDING = 1e-9;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          le     | 0.5  | 1=10 2=30 +Inf=40           | 1.5       | 1         | 2
          le     | 0.5  | 1=10 2=10 2.0=20 +Inf=40    | 1.5       | 1         | 2
          le     | 0.1  | 2=10 4=30 +Inf=40           | 0.8       | 0         | 2
          le     | 0.1  | -2=10 4=30 +Inf=40          | -2        | -Infinity | -2
          le     | 0.9  | 1=10 2=30 +Inf=40           | 2         | 2         | Infinity
          le     | 0.5  | 1=5 2=5 3=10 +Inf=10        | 1         | 0         | 1
          le     | 0    | 1=5 2=10 +Inf=10            | 0         | 0         | 1
          le     | 1    | 1=5 2=10 3=10 +Inf=10       | 2         | 1         | 2
          bucket | 0.5  | 1,2=1 2,4=2 4,8=1           | 2.8284271 | 2         | 4
          bucket | 0.25 | -4,-2=2 0,0=1 4,8=1         | -2.828427 | -4        | -2
          bucket | 0.5  | -4,-2=1 0,0=2 4,8=1         | 0         | 0         | 0
          bucket | 0.5  | 1,2=1 2,4=3 16,64=2         | 2.8284271 | 1         | 4
          bucket | 0    | 1,2=0 2,4=3                 | 2         | 1         | 4
          """)
  void exactCountsGivePrometheussNumberAndTheBucket(
      String label, double q, String counts, double number, double lower, double upper) {
    Vector buckets = parse(label, counts);

    Range value = requireNonNull(quantile(q, label, buckets, false).range());

    assertThat(value.hi()).isCloseTo(number, within(1e-6));
    assertThat(q == 0 ? value.hi() : value.lo()).isCloseTo(number, within(1e-6));
    assertThat(quantile(q, label, buckets, true).range()).isEqualTo(new Range(lower, upper));
  }

  @ParameterizedTest
  @CsvSource({"1=0 +Inf=0", "+Inf=5"})
  void aHistogramWithoutObservationsOrEdgesIsNaN(String counts) {
    assertThat(quantile(0.5, "le", parse("le", counts), false).isNaN()).isTrue();
  }

  /** Each of two levels of merging keeps only some buckets, as it does when room is short. */
  @Property(tries = 20_000, seed = "508")
  void cellsThatAreMadeOfMergedCellsAddUpToo(@ForAll Random random) {
    boolean isClassic = random.nextBoolean();
    List<String> labels = List.of(isClassic ? HistogramQuantile.EDGE : HistogramQuantile.SPAN);
    List<String> buckets =
        isClassic
            ? List.of("-1", "0", "1", "2", "4", "8", "+Inf")
            : List.of("-4,-2", "-2,-1", "0,0", "1,2", "2,4", "4,8");
    double q = random.nextInt(4) == 0 ? random.nextInt(2) : random.nextDouble();
    Map<String, Sample> all = new HashMap<>();
    Map<Key, Sample> sums = new HashMap<>();
    for (int coordinators = random.nextInt(1, 4); coordinators > 0; coordinators--) {
      Map<Key, Sample> partial = new HashMap<>();
      for (int zones = random.nextInt(1, 4); zones > 0; zones--) {
        Map<String, Sample> counts = new HashMap<>();
        double count = 0;
        for (String bucket : buckets) {
          count = (isClassic ? count : 0) + random.nextInt(1, 5);
          if (isClassic || bucket.equals("1,2") || random.nextBoolean()) {
            add(counts, bucket, Range.exactly(count));
            add(all, bucket, Range.exactly(count));
          }
        }
        addNearQuantile(partial, BucketCounts.histogramOf(q, Kind.of(labels), counts), random);
      }
      addNearQuantile(sums, sumOf(q, partial), random);
    }

    Histogram sum = sumOf(q, sums);

    assertThat(sum.isDefined()).isNotEqualTo(Truth.FALSE);
    if (sum.isDefined() == Truth.TRUE) {
      assertHolds(
          Sample.certain(sum.value()),
          BucketCounts.histogramOf(q, Kind.of(labels), all).value().middle());
    }
  }

  private static void addNearQuantile(Map<Key, Sample> sums, Histogram histogram, Random random) {
    cellsOf(histogram, histogram.bucketsAround(random.nextInt(4)))
        .forEach((cell, remainder) -> add(sums, cell, remainder));
  }

  @Property(tries = 5_000, seed = "18")
  void classicCountsInDoubtHoldTheNumberEvenIfTheyFall(@ForAll Random random) {
    TreeMap<Double, Double> counts = new TreeMap<>();
    Map<Labels, Sample> known = new HashMap<>();
    double count = 0;
    for (double edge : new double[] {-1, 0.5, 1, 2.5, 5, INFINITY}) {
      count = Math.max(0, count + random.nextInt(-2, 9) * random.nextInt(2));
      boolean exists = edge == INFINITY || random.nextInt(5) > 0;
      if (exists) {
        counts.put(edge, count);
      }
      if (exists || random.nextBoolean()) {
        known.put(labels("le", edge == INFINITY ? "+Inf" : "" + edge), blur(count, exists, random));
      }
    }
    double q = random.nextInt(21) / 20.0;

    assertHolds(quantile(q, "le", new Vector(known, null), false), interpolate(q, counts));
  }

  @Property(tries = 5_000, seed = "18")
  void exponentialCountsOfAnyScalesHoldTheNumberAndTheRealQuantile(@ForAll Random random) {
    double[] observed = random.doubles(random.nextInt(1, 30), 0.01, 9).sorted().toArray();
    int finest = random.nextInt(-1, 4);
    int coarsest = finest;
    Map<String, Double> counts = new HashMap<>();
    for (double value : observed) {
      int scale = finest - (random.nextInt(20) == 0 ? random.nextInt(3) : 0);
      coarsest = Math.min(coarsest, scale);
      counts.merge(spanOf(value, scale), 1.0, Double::sum);
    }
    Map<Labels, Sample> known = new HashMap<>();
    if (random.nextInt(4) == 0) {
      known.put(labels("bucket", spanOf(random.nextDouble(), finest - 1)), blur(1, false, random));
    }
    counts.forEach((span, count) -> known.put(labels("bucket", span), blur(count, true, random)));
    int index = random.nextInt(observed.length);
    double q = (index + 0.5) / observed.length;
    Vector buckets = new Vector(known, null);

    assertHolds(quantile(q, "bucket", buckets, false), interpolate(index, observed, coarsest));
    assertHolds(quantile(q, "bucket", buckets, true), observed[index]);
  }

  @Property(tries = 5_000, seed = "18")
  void theCellsOfClassicHistogramsAddUpWhateverTheirEdgesAndWindows(@ForAll Random random) {
    double[] observed = random.doubles(random.nextInt(1, 30), 0.01, 9).toArray();
    int index = random.nextInt(observed.length);
    double q = (index + 0.5) / observed.length;
    boolean areAlike = random.nextBoolean();
    TreeMap<Double, Double> added = new TreeMap<>();
    List<Histogram> groups = new ArrayList<>();
    for (double[] some : divide(observed, random)) {
      Map<String, Sample> counts = new HashMap<>();
      for (double edge : new double[] {0.5, 1, 2.5, 5, 7, INFINITY}) {
        if (areAlike || edge == INFINITY || random.nextInt(5) > 0) {
          double count = (double) Arrays.stream(some).filter(value -> value <= edge).count();
          counts.put(Double.toString(edge), Sample.certain(Range.exactly(count)));
          added.merge(edge, count, Double::sum);
        }
      }
      groups.add(BucketCounts.histogramOf(q, Kind.CLASSIC, counts));
    }
    Arrays.sort(observed);

    assertCellsHold(q, groups, interpolate(q, added), observed[index], areAlike, random);
  }

  @Property(tries = 5_000, seed = "18")
  void theCellsOfExponentialHistogramsAddUpWhateverTheirScalesAndWindows(@ForAll Random random) {
    double[] observed = random.doubles(random.nextInt(1, 30), 0.01, 9).toArray();
    int index = random.nextInt(observed.length);
    double q = (index + 0.5) / observed.length;
    int coarsest = 3;
    List<Histogram> groups = new ArrayList<>();
    for (double[] some : divide(observed, random)) {
      int scale = random.nextInt(4) == 0 ? 1 : 3;
      coarsest = Math.min(coarsest, scale);
      Map<String, Sample> counts = new HashMap<>();
      Arrays.stream(some).forEach(value -> add(counts, spanOf(value, scale), Range.exactly(1)));
      groups.add(BucketCounts.histogramOf(q, Kind.EXPONENTIAL, counts));
    }
    Arrays.sort(observed);

    assertCellsHold(
        q, groups, interpolate(index, observed, coarsest), observed[index], true, random);
  }

  @Property(tries = 5_000, seed = "18")
  void theCellsOfHistogramsAroundZeroAddUpWhateverTheirWindows(@ForAll Random random) {
    List<String> spans = List.of("-4,-2", "-2,-1", "0,0", "1,2", "2,4");
    double q = random.nextDouble();
    Map<String, Sample> all = new HashMap<>();
    Map<Key, Sample> sums = new HashMap<>();
    for (int groups = random.nextInt(1, 4); groups > 0; groups--) {
      Map<String, Sample> counts = new HashMap<>();
      for (int observed = random.nextInt(1, 6); observed > 0; observed--) {
        String span = spans.get(random.nextInt(spans.size()));
        add(counts, span, Range.exactly(1));
        add(all, span, Range.exactly(1));
      }
      double from = random.nextInt(-5, 5);
      cellsOf(
              BucketCounts.histogramOf(q, Kind.EXPONENTIAL, counts),
              new Range(from, from + random.nextInt(4)))
          .forEach((cell, remainder) -> add(sums, cell, remainder));
    }

    Histogram sum = sumOf(q, sums);

    if (sum.isDefined() == Truth.TRUE) {
      assertHolds(
          Sample.certain(sum.value()),
          BucketCounts.histogramOf(q, Kind.EXPONENTIAL, all).value().middle());
    }
  }

  /** A count may be empty, surely in use, in doubt or absent, and now and then below zero. */
  @Property(tries = 20_000, seed = "607")
  void theGreatestOfExponentialHistogramsInDoubtIsTheTopEdgeInUse(@ForAll Random random) {
    List<String> spans = List.of("-4,-2", "-2,-1", "1,2", "2,4", "4,8");
    boolean isSure = random.nextBoolean();
    Map<String, Sample> exact = new HashMap<>();
    Map<Key, Sample> sums = new HashMap<>();
    for (int groups = random.nextInt(1, 4); groups > 0; groups--) {
      Map<String, Sample> counts = new HashMap<>();
      for (String span : spans) {
        double count = random.nextInt(2) * random.nextInt(isSure ? 0 : -1, 9);
        if (span.equals("1,2") || random.nextBoolean()) {
          Sample rate = Sample.certain(Range.exactly(count).times(new Range(0.998, 1.002)));
          counts.put(span, isSure || random.nextBoolean() ? rate : blur(count, true, random));
          add(exact, span, Range.exactly(count));
        } else if (!isSure && random.nextBoolean()) {
          counts.put(span, blur(count, false, random));
        }
      }
      double from = random.nextInt(-5, 9);
      cellsOf(
              BucketCounts.histogramOf(1, Kind.EXPONENTIAL, counts),
              isSure ? Range.ALL : new Range(from, from + 4))
          .forEach((cell, remainder) -> add(sums, cell, remainder));
    }

    Histogram sum = sumOf(1, sums);

    // Counts that fall are raised, so the greatest is where their running total first peaks.
    double greatest = Double.NaN;
    double total = 0;
    double peak = 0;
    for (String span : spans) {
      total += exact.containsKey(span) ? exact.get(span).orZero().lo() : 0;
      if (total > peak) {
        peak = total;
        greatest = NumericLabels.parse(span.split(",", -1)[1]);
      }
    }
    if (peak > 0 && (isSure || sum.isDefined() == Truth.TRUE)) {
      assertHolds(Sample.certain(sum.value()), greatest);
      assertThat(isSure ? sum.value().width() : 0).isLessThan(ROUNDING);
    }
  }

  @Property(tries = 5_000, seed = "18")
  void theLeastOfClassicHistogramsHasNoValueIfPrometheussIsNaN(@ForAll Random random) {
    TreeMap<Double, Double> added = new TreeMap<>();
    Map<Key, Sample> sums = new HashMap<>();
    for (int groups = random.nextInt(1, 4); groups > 0; groups--) {
      Map<String, Sample> counts = new HashMap<>();
      double count = 0;
      for (double edge : new double[] {-1, 0, 0.5, 1, 5, INFINITY}) {
        count += random.nextInt(2);
        if (edge == INFINITY || random.nextBoolean()) {
          counts.put(Double.toString(edge), Sample.certain(Range.exactly(count)));
          added.merge(edge, count, Double::sum);
        }
      }
      double from = random.nextInt(-2, 5);
      Range window = random.nextBoolean() ? Range.ALL : new Range(from, from + 1);
      cellsOf(BucketCounts.histogramOf(0, Kind.CLASSIC, counts), window)
          .forEach((cell, remainder) -> add(sums, cell, remainder));
    }

    Histogram sum = sumOf(0, sums);

    if (sum.isDefined() == Truth.TRUE) {
      assertHolds(Sample.certain(sum.value()), interpolate(0, added));
    }
  }

  /** Any windows give a true result. It is exact if they all hold the quantile's bucket. */
  private static void assertCellsHold(
      double q,
      List<Histogram> groups,
      double number,
      double real,
      boolean areAlike,
      Random random) {
    boolean windowsHoldIt = random.nextBoolean();
    Map<Key, Sample> sums = new HashMap<>();
    for (Histogram group : groups) {
      double from = random.nextDouble(9);
      Range window = new Range(from, from + random.nextDouble(2));
      Range around = new Range(real / 1.5, real * 1.5);
      cellsOf(group, windowsHoldIt ? around.hull(window) : window)
          .forEach((cell, remainder) -> add(sums, cell, remainder));
    }
    Histogram sum = sumOf(q, sums);

    Truth isDefined = Double.isNaN(number) ? Truth.FALSE : Truth.TRUE;
    assertThat(sum.isDefined()).isIn(isDefined, windowsHoldIt ? isDefined : Truth.UNKNOWN);
    if (sum.isDefined() == Truth.TRUE) {
      assertHolds(Sample.certain(sum.value()), number);
      assertHolds(Sample.certain(sum.bucket()), real);
      if (windowsHoldIt && areAlike) {
        assertThat(sum.value().width()).isLessThan(ROUNDING);
      }
    }
  }

  private static <K> void add(Map<K, Sample> sums, K key, Range value) {
    Sample sum = sums.get(key);
    sums.put(key, Sample.certain(sum == null ? value : value.plus(sum.orZero())));
  }

  private static List<double[]> divide(double[] observed, Random random) {
    List<double[]> parts = new ArrayList<>();
    for (int from = 0; from < observed.length; from += parts.get(parts.size() - 1).length) {
      int until = Math.min(observed.length, from + random.nextInt(1, 12));
      parts.add(Arrays.copyOfRange(observed, from, until));
    }
    return parts;
  }

  private static double interpolate(double q, TreeMap<Double, Double> counts) {
    double total = counts.values().stream().reduce(0.0, Math::max);
    if (counts.size() < 2 || total == 0) {
      return Double.NaN;
    }
    double lower = Math.min(0, counts.firstKey());
    double below = 0;
    for (Map.Entry<Double, Double> bucket : counts.headMap(INFINITY).entrySet()) {
      double upper = bucket.getKey();
      double count = Math.max(below, bucket.getValue());
      if (count >= q * total) {
        return lower == upper
            ? upper
            : lower + (upper - lower) * (q * total - below) / (count - below);
      }
      lower = upper;
      below = count;
    }
    return lower;
  }

  private static double interpolate(int index, double[] observed, int scale) {
    double bucket = indexOf(observed[index], scale);
    long below = Arrays.stream(observed).filter(it -> indexOf(it, scale) < bucket).count();
    long inside = Arrays.stream(observed).filter(it -> indexOf(it, scale) == bucket).count();
    return edge(bucket + (index + 0.5 - (double) below) / (double) inside, scale);
  }

  private static double indexOf(double value, int scale) {
    return Math.floor(Math.scalb(Math.log(value) / Math.log(2), scale));
  }

  private static double edge(double index, int scale) {
    double power = Math.scalb(index, -scale);
    return StrictMath.pow(2, power - Math.floor(power)) * Math.pow(2, Math.floor(power));
  }

  private static String spanOf(double value, int scale) {
    return edge(indexOf(value, scale), scale) + "," + edge(indexOf(value, scale) + 1, scale);
  }

  private static Sample blur(double count, boolean exists, Random random) {
    double width = random.nextInt(3) == 0 ? 2 : 0;
    Range range =
        new Range(count - width * random.nextDouble(), count + width * random.nextDouble());
    return exists && random.nextInt(10) > 0 ? Sample.certain(range) : Sample.possible(range);
  }

  private static void assertHolds(Sample known, double truth) {
    Range range = known.range();
    if (known.isNaN()) {
      assertThat(truth).isNaN();
    } else if (range != null && !range.equals(Range.ALL)) {
      assertThat(truth).isBetween(range.lo() - ROUNDING, range.hi() + ROUNDING);
    }
  }

  private static Sample quantile(double q, String label, Vector buckets, boolean wholeBuckets) {
    Formula formula = new HistogramQuantile(q, new Formula.Leaf(0, List.of(label)), false);
    Formula.Inputs inputs =
        new Formula.Inputs(List.of(buckets), List.of(), 0, WorkMeter.unlimited(), wholeBuckets);
    return requireNonNull(formula.evaluate(inputs).get(Labels.NONE));
  }

  private static Vector parse(String label, String counts) {
    Map<Labels, Sample> buckets = new HashMap<>();
    for (String bucket : counts.split(" ", -1)) {
      String[] parts = bucket.split("=", -1);
      buckets.put(
          labels(label, parts[0]), Sample.certain(Range.exactly(Double.parseDouble(parts[1]))));
    }
    return new Vector(buckets, null);
  }

  private static Labels labels(String label, String value) {
    return Labels.of(List.of(label), List.of(value));
  }

  private static Map<Key, Range> cellsOf(Histogram histogram, Range window) {
    Rows rows = new Rows(new KeyTable());
    new CellWriter().add(histogram, window, KeyTable.NONE, 1, 1, rows);
    rows.close(0);
    return IntStream.range(rows.start(0), rows.end(0))
        .boxed()
        .collect(Collectors.toMap(rows::keyOf, rows::range));
  }

  private static Histogram sumOf(double q, Map<Key, Sample> sums) {
    CellSum sum = new CellSum();
    sums.forEach((cell, value) -> sum.add(0, cell, value));
    return sum.toHistogram(q, WorkMeter.unlimited());
  }
}
