package io.leeway.workload.judge;

import io.leeway.workload.record.AnswerDetails.Leader;
import io.leeway.workload.series.ClassicBucket;
import io.leeway.workload.series.Customers;
import io.leeway.workload.series.MetricName;
import io.leeway.workload.series.Rate;
import io.leeway.workload.series.SeriesQuestion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** What a question about series comes to, over some members at one instant. */
sealed interface TrueValue {
  /** Whether an answer may give this interval. */
  boolean allows(Range interval);

  /** The members' windows must have filled. */
  static TrueValue of(SeriesQuestion question, Choice members, SeriesTruth truth) {
    if (question instanceof SeriesQuestion.Percentage ratio) {
      Range part = truth.sum(ratio.part(), members);
      Range whole = truth.sum(ratio.whole(), members);
      double most = part.hi() == 0 && whole.hi() > 0 ? 0 : 100 * part.hi() / whole.lo();
      return new Scalar(new Range(100 * part.lo() / whole.hi(), most));
    } else if (question instanceof SeriesQuestion.BitsDifference difference) {
      Range first = truth.sum(difference.first(), members);
      Range second = truth.sum(difference.second(), members);
      return new Scalar(new Range(8 * (first.lo() - second.hi()), 8 * (first.hi() - second.lo())));
    } else if (question instanceof SeriesQuestion.FullFilesystems full) {
      return new Scalar(truth.countFullFilesystems(full.matcher(), full.threshold(), members));
    } else if (question instanceof SeriesQuestion.TopCustomers top) {
      return new Ranking(top.k(), truth.sumBy(Customers.LABEL, top.rate(), members));
    } else if (question instanceof SeriesQuestion.CustomerAlert alert) {
      Rate ofAll = new Rate(MetricName.BYTES_SENT, List.of(), alert.seconds());
      return new Scalar(
          truth
              .sumBy(Customers.LABEL, ofAll, members)
              .getOrDefault(alert.customer(), new Range(0, 0)));
    } else if (question instanceof SeriesQuestion.Latency latency) {
      return latency.buckets().metric() == MetricName.REQUEST_DURATION
          ? Quantile.ofClassic(latency.q(), truth.sumBy("le", latency.buckets(), members))
          : Quantile.ofExponential(latency.q(), truth.sumBy("bucket", latency.buckets(), members));
    }
    return new Scalar(truth.mostMemoryUsed(members));
  }

  /** A number somewhere in the range. */
  record Scalar(Range range) implements TrueValue {
    @Override
    public boolean allows(Range interval) {
      return interval.overlaps(range);
    }
  }

  /**
   * A histogram's quantile.
   *
   * @param interpolated where Prometheus's number is
   * @param buckets the one that the real quantile is in, or several if that is too close to call
   */
  record Quantile(Range interpolated, List<Range> buckets) implements TrueValue {
    /** A bucket, and the observations in it and in all before it. */
    private record Cumulative(Range bucket, Range count) {}

    @Override
    public boolean allows(Range interval) {
      return interval.overlaps(interpolated);
    }

    boolean allowsBucket(Range edges) {
      return buckets.stream().anyMatch(edges::holds);
    }

    static Quantile ofClassic(double q, Map<String, Range> byEdge) {
      List<Cumulative> counts = new ArrayList<>();
      for (ClassicBucket bucket : ClassicBucket.ALL) {
        Range count = byEdge.getOrDefault(bucket.le(), new Range(0, 0));
        counts.add(new Cumulative(new Range(bucket.lower(), bucket.upper()), count));
      }
      return of(q, counts, Quantile::linear);
    }

    static Quantile ofExponential(double q, Map<String, Range> byEdges) {
      Map<Range, Range> sorted = new TreeMap<>(Comparator.comparingDouble(Range::lo));
      byEdges.forEach(
          (text, count) -> {
            String[] edges = text.split(",", -1);
            sorted.put(Range.of(Double.valueOf(edges[0]), Double.valueOf(edges[1])), count);
          });
      List<Cumulative> counts = new ArrayList<>();
      Range sum = new Range(0, 0);
      for (Map.Entry<Range, Range> entry : sorted.entrySet()) {
        sum = new Range(sum.lo() + entry.getValue().lo(), sum.hi() + entry.getValue().hi());
        counts.add(new Cumulative(entry.getKey(), sum));
      }
      return of(q, counts, Quantile::logarithmic);
    }

    /** It is in the first bucket by whose end that share of the observations has been counted. */
    private static Quantile of(
        double q, List<Cumulative> counts, BiFunction<Range, Double, Double> along) {
      List<Range> possible = new ArrayList<>();
      Range total = counts.isEmpty() ? new Range(0, 0) : counts.get(counts.size() - 1).count();
      for (Cumulative cumulative : counts) {
        if (cumulative.count().hi() >= q * total.lo()) {
          possible.add(cumulative.bucket());
        }
        if (cumulative.count().lo() >= q * total.hi()) {
          break;
        }
      }
      if (total.hi() == 0) {
        return new Quantile(Range.of(null, null), List.of(Range.of(null, null)));
      }
      double least = interpolate(q * total.lo(), counts, Range::hi, along);
      double most = interpolate(q * total.hi(), counts, Range::lo, along);
      return new Quantile(new Range(least, most).allowingForRounding(), possible);
    }

    private static double interpolate(
        double rank,
        List<Cumulative> counts,
        ToDoubleFunction<Range> end,
        BiFunction<Range, Double, Double> along) {
      double below = 0;
      for (Cumulative cumulative : counts) {
        double count = end.applyAsDouble(cumulative.count());
        if (count >= rank && count > below) {
          return along.apply(cumulative.bucket(), (rank - below) / (count - below));
        }
        below = count;
      }
      return along.apply(counts.get(counts.size() - 1).bucket(), 1.0);
    }

    /** The last bucket stands for its lower edge. */
    private static double linear(Range bucket, double share) {
      return Double.isInfinite(bucket.hi())
          ? bucket.lo()
          : bucket.lo() + share * (bucket.hi() - bucket.lo());
    }

    private static double logarithmic(Range bucket, double share) {
      return Math.exp((1 - share) * Math.log(bucket.lo()) + share * Math.log(bucket.hi()));
    }
  }

  /** The k highest of some values. A name that is not among them has zero. */
  final class Ranking implements TrueValue {
    private final int k;
    private final Map<String, Range> values;
    private final double[] lows;
    private final double[] highs;

    Ranking(int k, Map<String, Range> values) {
      this.k = k;
      this.values = values;
      this.lows = values.values().stream().mapToDouble(Range::lo).toArray();
      this.highs = values.values().stream().mapToDouble(Range::hi).toArray();
    }

    /** The interval of a ranking holds its k-th value. */
    @Override
    public boolean allows(Range interval) {
      return values.size() < k || interval.overlaps(new Range(kth(lows), kth(highs)));
    }

    /** Whether its value is in its interval, and its rank among those that it claims. */
    boolean allows(Leader leader) {
      Range own = values.getOrDefault(leader.name(), new Range(0, 0));
      int surelyAhead = countAbove(own.hi(), lows);
      int perhapsAhead = countAbove(own.lo(), highs) - (own.hi() > own.lo() ? 1 : 0);
      return own.overlaps(new Range(leader.lo(), leader.hi()))
          && leader.bestRank() <= perhapsAhead + 1
          && surelyAhead < leader.worstRank();
    }

    /** Whether there are enough leaders, and no other is above the cut-off. */
    boolean isCompleteWith(List<Leader> leaders, Range cutOff) {
      Set<String> listed = leaders.stream().map(Leader::name).collect(Collectors.toSet());
      return listed.size() == leaders.size()
          && listed.size()
              >= Math.min(k, values.values().stream().filter(value -> value.lo() > 0).count())
          && leavesNoneOut(listed, cutOff);
    }

    /**
     * Returns whether the leaders are right, if these are the values over the members that
     * reported.
     */
    boolean allowsReported(List<Leader> leaders, Range cutOff) {
      Set<String> listed = leaders.stream().map(Leader::name).collect(Collectors.toSet());
      return leavesNoneOut(listed, cutOff)
          && leaders.stream()
              .allMatch(
                  it ->
                      values
                          .getOrDefault(it.name(), new Range(0, 0))
                          .overlaps(Range.reportedOf(it)));
    }

    private boolean leavesNoneOut(Set<String> listed, Range cutOff) {
      return values.entrySet().stream()
          .allMatch(it -> listed.contains(it.getKey()) || it.getValue().lo() <= cutOff.hi());
    }

    private static int countAbove(double level, double[] ends) {
      int count = 0;
      for (double end : ends) {
        count += end > level ? 1 : 0;
      }
      return count;
    }

    private double kth(double[] ends) {
      PriorityQueue<Double> highest = new PriorityQueue<>();
      for (double end : ends) {
        if (highest.size() < k) {
          highest.add(end);
        } else if (end > highest.element()) {
          highest.remove();
          highest.add(end);
        }
      }
      return highest.element();
    }

    @Override
    public String toString() {
      return values.entrySet().stream()
          .sorted(Comparator.comparingDouble(it -> -it.getValue().lo()))
          .limit(k)
          .toList()
          .toString();
    }
  }
}
