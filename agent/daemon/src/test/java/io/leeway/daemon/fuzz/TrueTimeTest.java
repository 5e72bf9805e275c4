package io.leeway.daemon.fuzz;

import static io.leeway.daemon.fuzz.TroubledServer.SECOND_US;
import static io.leeway.protocol.expression.WindowCall.Function.DELTA;
import static io.leeway.protocol.expression.WindowCall.Function.IDELTA;
import static io.leeway.protocol.expression.WindowCall.Function.INCREASE;
import static io.leeway.protocol.expression.WindowCall.Function.IRATE;
import static io.leeway.protocol.expression.WindowCall.Function.RATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.SeriesProbe;
import io.leeway.daemon.fuzz.TroubledServer.Moment;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.ExpressionReading;
import io.leeway.protocol.keyed.KeyedValue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Holds every window function and some offsets to a record that is kept in true time, through an
 * agent's faults. The record also has the samples that the agent missed or has lost. Samples fall
 * on whole seconds, so each end of a window is exact, unless it lies where there is no sample.
 */
class TrueTimeTest {
  private static final long FIRST_SEED = Long.getLong("fuzz.seed", 1);
  private static final long SEEDS = Long.getLong("fuzz.seeds", 4);
  private static final int STEPS = 4_000;
  private static final int CHECKED_ONE_IN = 40;
  private static final Set<WindowCall.Function> OF_TOTALS = Set.of(RATE, INCREASE, DELTA);

  @ParameterizedTest
  @EnumSource
  void whatIsReportedIsTrueOfItsOwnTime(TroubledServer.Input input) {
    List<ServerExpression> expressions = expressions();
    int asked = 0;
    int known = 0;
    for (long seed = FIRST_SEED; seed < FIRST_SEED + SEEDS; seed++) {
      Random random = new Random(seed);
      TroubledServer server = new TroubledServer(random, input, expressions);
      for (int step = 0; step < STEPS; step++) {
        server.step();
        for (ServerExpression expression : expressions) {
          if (random.nextInt(CHECKED_ONE_IN) == 0) {
            asked++;
            known += isKnownAndTrue(expression, server, seed) ? 1 : 0;
          }
        }
      }
    }
    assertThat(known).as("readings that were known").isGreaterThan(asked * 4 / 10);
  }

  /** The metric {@code alone} has only a rate, which therefore runs as a flat program. */
  private static List<ServerExpression> expressions() {
    List<ServerExpression> all = new ArrayList<>();
    all.add(WindowCall.of(RATE, SeriesSelector.of("alone"), Duration.ofSeconds(30)));
    for (int offsetS : List.of(0, 70, 700)) {
      Duration offset = Duration.ofSeconds(offsetS);
      all.add(new SeriesSelector("level", List.of(), offset));
      for (WindowCall.Function function : WindowCall.Function.values()) {
        String metric = OF_TOTALS.contains(function) ? "count" : "level";
        for (int windowS : List.of(10, 60)) {
          SeriesSelector selector = new SeriesSelector(metric, List.of(), offset);
          all.add(WindowCall.of(function, selector, Duration.ofSeconds(windowS)));
        }
      }
    }
    return all;
  }

  private static boolean isKnownAndTrue(
      ServerExpression expression, TroubledServer server, long seed) {
    ExpressionReading reading = server.reportOf(expression);
    if (reading == null) {
      return false;
    }
    String claim =
        "with -Dfuzz.seed=%d, at %d s, %s is %s"
            .formatted(
                seed, server.trueUs / SECOND_US, expression.text(), SeriesProbe.text(reading));
    assertThat(reading.values()).as(claim).hasSize(1);
    KeyedValue value = reading.values().get(0);
    if (Double.isInfinite(value.lo()) && Double.isInfinite(value.hi())) {
      return false;
    }
    boolean needsEveryMoment =
        expression instanceof WindowCall call && !OF_TOTALS.contains(call.function());
    assertThat(
            truthsOf(expression, needsEveryMoment ? server.truth : server.sampled, server.trueUs))
        .as(claim)
        .anyMatch(it -> !it.isBelow(Real.of(value.lo())) && !Real.of(value.hi()).isBelow(it));
    return true;
  }

  private static Stream<Real> truthsOf(
      ServerExpression expression, List<Moment> truth, long nowUs) {
    SeriesSelector selector =
        expression instanceof WindowCall call ? call.selector() : (SeriesSelector) expression;
    long latestUs = truth.get(lastUntil(nowUs, truth)).atUs();
    Stream<Integer> ends = beside(latestUs - ExactSelector.microseconds(selector.offset()), truth);
    if (!(expression instanceof WindowCall call)) {
      return ends.map(end -> Real.of(truth.get(end).level()));
    }
    return ends.flatMap(
            end ->
                startsOf(call, end, truth)
                    .map(start -> resultOf(call, truth.subList(start, end + 1))))
        .filter(Objects::nonNull);
  }

  /** Returns the sample at a time, or else those that are a second from it. */
  private static Stream<Integer> beside(long atUs, List<Moment> truth) {
    return around(atUs, truth).filter(it -> Math.abs(truth.get(it).atUs() - atUs) <= SECOND_US);
  }

  /** Returns the sample at a time, or else the one on each side of it. */
  private static Stream<Integer> around(long atUs, List<Moment> truth) {
    int last = lastUntil(atUs, truth);
    return truth.get(last).atUs() >= atUs ? Stream.of(last) : Stream.of(last, last + 1);
  }

  /** A total's rise can be measured only from a sample. */
  private static Stream<Integer> startsOf(WindowCall call, int end, List<Moment> truth) {
    long startUs = truth.get(end).atUs() - ExactSelector.microseconds(call.window());
    if (call.function() == IRATE || call.function() == IDELTA) {
      return Stream.of(end - 1);
    }
    return OF_TOTALS.contains(call.function())
        ? around(startUs, truth)
        : Stream.of(lastUntil(startUs, truth));
  }

  private static int lastUntil(long atUs, List<Moment> truth) {
    return IntStream.iterate(truth.size() - 1, it -> it - 1)
        .filter(it -> it == 0 || truth.get(it).atUs() <= atUs)
        .findFirst()
        .orElseThrow();
  }

  /** The first moment only marks the start. A slow read counts for each second that it took. */
  private static @Nullable Real resultOf(WindowCall call, List<Moment> moments) {
    List<Long> timesUs = new ArrayList<>();
    TreeMap<Integer, Real> samples = new TreeMap<>();
    for (Moment moment : moments) {
      double value = OF_TOTALS.contains(call.function()) ? (double) moment.total() : moment.level();
      for (int copies = timesUs.isEmpty() ? 1 : 1 + moment.slowS(); copies > 0; copies--) {
        samples.put(timesUs.size(), Real.of(value));
        timesUs.add(moment.atUs());
      }
    }
    int end = timesUs.size() - 1;
    return new ExactWindow(call, samples, timesUs::get, 0, end, timesUs.get(end), null).result();
  }
}
