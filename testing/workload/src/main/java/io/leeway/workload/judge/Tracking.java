package io.leeway.workload.judge;

import io.leeway.workload.Aggregate;
import io.leeway.workload.Expression;
import io.leeway.workload.record.EstimateRow;
import java.util.Arrays;
import java.util.Collection;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures how often the number in front of a client is further from the truth of that moment than
 * its query's bound. That number is the middle of a bounded answer, or a later estimate. Only
 * queries that keep one bound for the whole run are looked at.
 */
final class Tracking {
  /** In step with neither the values nor the beats. */
  private static final long LOOK_EVERY_US = 370_300;

  private static final long FIRST_LOOK_US = 3_000;
  private static final long LAST_LOOK_US = 1_000_000;

  private record Watcher(int client, String query) {}

  /**
   * By when it was received, what one client was told of one query: NaN where that was no number.
   */
  private record Watched(QueryHistory query, NavigableMap<Long, Double> numbers) {}

  private enum Finding {
    NO_NUMBER,
    WITHIN,
    OFF
  }

  private record Look(Aggregate aggregate, Finding finding) {}

  private record Subject(Cohort members, String metric) {}

  /** This is what a subject's members held at one look. Only a quantile needs it sorted. */
  private static final class Held {
    private final double[] values;
    private final DoubleSummaryStatistics summary;
    private boolean isSorted;

    Held(double[] values) {
      this.values = values;
      this.summary = Arrays.stream(values).summaryStatistics();
    }

    double aggregate(Expression expression) {
      return switch (expression.aggregate()) {
        case SUM -> summary.getSum();
        case AVG -> summary.getAverage();
        case MIN -> summary.getMin();
        case MAX -> summary.getMax();
        case QUANTILE -> sorted()[expression.rank(values.length) - 1];
      };
    }

    private double[] sorted() {
      if (!isSorted) {
        Arrays.sort(values);
        isSorted = true;
      }
      return values;
    }
  }

  private Tracking() {}

  /** Null if there was nothing to look at. */
  static Figures.@Nullable Tracked measure(
      History history, Truth truth, List<EstimateRow> estimates) {
    Collection<Watched> watched = watched(history, estimates);
    Span span = history.measured();
    Map<Look, Long> looks =
        LongStream.iterate(
                span.fromUs() + FIRST_LOOK_US,
                atUs -> atUs < span.untilUs() - LAST_LOOK_US,
                atUs -> atUs + LOOK_EVERY_US)
            .boxed()
            .toList()
            .parallelStream()
            .flatMap(atUs -> lookAt(atUs, watched, history, truth))
            .collect(Collectors.groupingBy(look -> look, Collectors.counting()));
    double numbers = count(looks, look -> look.finding() != Finding.NO_NUMBER);
    if (numbers == 0) {
      return null;
    }
    SortedMap<Aggregate, Double> byAggregate = new TreeMap<>();
    for (Aggregate aggregate : Aggregate.values()) {
      double off = looks.getOrDefault(new Look(aggregate, Finding.OFF), 0L);
      double within = looks.getOrDefault(new Look(aggregate, Finding.WITHIN), 0L);
      if (off + within > 0) {
        byAggregate.put(aggregate, off / (off + within));
      }
    }
    return new Figures.Tracked(
        estimates.size(),
        numbers / count(looks, look -> true),
        count(looks, look -> look.finding() == Finding.OFF) / numbers,
        byAggregate);
  }

  private static double count(Map<Look, Long> looks, Predicate<Look> which) {
    return looks.keySet().stream().filter(which).mapToDouble(looks::get).sum();
  }

  private static Collection<Watched> watched(History history, List<EstimateRow> estimates) {
    Map<Watcher, Watched> watched = new HashMap<>();
    history.queries.values().stream()
        .filter(Tracking::isSteady)
        .forEach(query -> query.answers().forEach(answer -> add(answer, query, watched)));
    for (EstimateRow estimate : estimates) {
      Watched one = watched.get(new Watcher(estimate.client(), estimate.query()));
      if (one != null) {
        one.numbers().put(estimate.receivedUs(), estimate.value());
      }
    }
    return watched.values();
  }

  private static void add(
      ReceivedAnswer answer, QueryHistory query, Map<Watcher, Watched> watched) {
    double number = answer.bounded() ? (answer.lo() + answer.hi()) / 2 : Double.NaN;
    watched
        .computeIfAbsent(
            new Watcher(answer.row().client(), query.id),
            first -> new Watched(query, new TreeMap<>()))
        .numbers()
        .put(answer.receivedUs(), number);
  }

  private static boolean isSteady(QueryHistory query) {
    return query.question instanceof Expression
        && query.puts.size() == 1
        && query.puts.get(0).operation().step() <= 0
        && query.delete == null
        && query.members.steady.length > 0;
  }

  private static Stream<Look> lookAt(
      long atUs, Collection<Watched> watched, History history, Truth truth) {
    int[] steps = new int[history.workload.fleet().size()];
    Arrays.setAll(steps, source -> Math.max(0, truth.oldestStep(source, atUs)));
    Map<Subject, Held> truths = new HashMap<>();
    return watched.stream()
        .map(
            one -> {
              QueryHistory query = one.query();
              double trueValue =
                  truths
                      .computeIfAbsent(
                          new Subject(query.members, query.expression().metric()),
                          first -> new Held(values(query, atUs, steps, history)))
                      .aggregate(query.expression());
              return new Look(query.expression().aggregate(), judge(one, atUs, trueValue));
            });
  }

  private static Finding judge(Watched watched, long atUs, double trueValue) {
    Map.Entry<Long, Double> told = watched.numbers().floorEntry(atUs);
    if (told == null || told.getValue().isNaN()) {
      return Finding.NO_NUMBER;
    }
    double allowed =
        watched.query().puts.get(0).operation().bound().allowedWidth(trueValue, trueValue) / 2;
    return Math.abs(told.getValue() - trueValue) > allowed ? Finding.OFF : Finding.WITHIN;
  }

  private static double[] values(QueryHistory query, long atUs, int[] steps, History history) {
    int metric = history.workload.outline().metricIndex(query.expression().metric());
    return query
        .members
        .sources(run -> run.readyUs() <= atUs && run.running().holds(atUs))
        .mapToDouble(source -> history.workload.values().get(steps[source], source, metric))
        .toArray();
  }
}
