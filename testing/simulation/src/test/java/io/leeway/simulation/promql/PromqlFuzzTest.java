package io.leeway.simulation.promql;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.simulation.promql.RandomPromql.Question;
import io.leeway.simulation.trial.SeededRandom;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Puts random queries to a simulated cluster and to a real Prometheus, over the same series, and
 * compares labels as well as values. docs/internals/fuzzing.md says how to run it for longer.
 */
class PromqlFuzzTest {
  private static final long FIRST_SEED = Long.getLong("promql.seed", 1);
  private static final int SEEDS = Integer.getInteger("promql.seeds", 100);
  private static final int MOVING_SEEDS = Math.max(1, SEEDS / 10);
  private static final int SEEDS_PER_PROMETHEUS = 500;
  private static final int QUERIES_PER_SEED = 50;
  private static final int FAILURES_SHOWN = 12;

  /** A change that only refused queries, or made them unknown, must not pass. */
  private static final double LEAST_SHARE_COMPARED = 0.33;

  private static final String REPORT =
      """
      %s, at second %d
        differences: %s
        Prometheus:  %s
        Leeway:      %s
        replay:      mvn -Dquick -pl testing/simulation -am test -Dtest=PromqlFuzzTest \
      -Dsurefire.failIfNoSpecifiedTests=false -Dpromql.seeds=1 -Dpromql.seed=%d
      """;

  private enum Outcome {
    REFUSED,
    FAILED_IN_PROMETHEUS,
    EMPTY_IN_PROMETHEUS,
    NOT_BOUNDED,
    VALUES_COMPARED,
    DIFFERENT
  }

  private final Map<Outcome, Integer> outcomes = new EnumMap<>(Outcome.class);
  private final Map<String, String> failures =
      new TreeMap<>(
          Comparator.comparingInt(String::length).thenComparing(Comparator.naturalOrder()));

  @Test
  void whateverAnAnswerClaimsIsSoInPrometheus(@TempDir Path folder)
      throws IOException, InterruptedException {
    assumeTrue(Prometheus.isInstalled(), "needs prometheus and promtool on the PATH");
    long end = FIRST_SEED + SEEDS;
    for (long first = FIRST_SEED; first < end; first += SEEDS_PER_PROMETHEUS) {
      List<RandomFleet> fleets =
          LongStream.range(first, Math.min(end, first + SEEDS_PER_PROMETHEUS))
              .mapToObj(RandomFleet::of)
              .toList();
      try (Prometheus prometheus = new Prometheus(fleets, Files.createTempDirectory(folder, ""))) {
        fleets.forEach(fleet -> ask(fleet, prometheus));
      }
    }

    System.out.println("Of " + SEEDS * QUERIES_PER_SEED + " queries: " + outcomes);
    assertThat(failures.size()).as(this::shortestFailures).isZero();
    assertThat(outcomes.getOrDefault(Outcome.VALUES_COMPARED, 0))
        .isGreaterThan((int) (LEAST_SHARE_COMPARED * SEEDS * QUERIES_PER_SEED));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItIsOverWindowsOfSeriesThatMove(boolean arePartial, @TempDir Path folder)
      throws IOException, InterruptedException {
    assumeTrue(Prometheus.isInstalled(), "needs prometheus and promtool on the PATH");
    List<RandomFleet> fleets =
        LongStream.range(FIRST_SEED, FIRST_SEED + MOVING_SEEDS)
            .mapToObj(seed -> RandomFleet.of(seed).withHistories(arePartial))
            .toList();
    try (Prometheus prometheus = new Prometheus(fleets, folder)) {
      assumeTrue(prometheus.isVersion2(), "Prometheus 3 has no window with a sample at each end");
      fleets.forEach(fleet -> follow(fleet, prometheus, arePartial));
    }

    int answers = outcomes.values().stream().mapToInt(Integer::intValue).sum();
    System.out.println("Of " + answers + " answers: " + outcomes);
    assertThat(failures.size()).as(this::shortestFailures).isZero();
    assertThat(outcomes.getOrDefault(Outcome.VALUES_COMPARED, 0)).isGreaterThan(answers / 2);
    assertThat(outcomes.getOrDefault(Outcome.NOT_BOUNDED, 0)).isLessThan(answers / 5);
  }

  @Test
  @ExpectedToFail("Bug 1690: the only Prometheus that the tests have is of version 2")
  void theComparisonIsWithTheVersionThatTheManualFollows(@TempDir Path folder)
      throws IOException, InterruptedException {
    assumeTrue(Prometheus.isInstalled(), "needs prometheus and promtool on the PATH");
    try (Prometheus prometheus = new Prometheus(List.of(RandomFleet.of(FIRST_SEED)), folder)) {
      assertThat(prometheus.isVersion2()).isFalse();
    }
    abort("windows cannot yet be compared with Prometheus 3, which has no sample at their start");
  }

  private void follow(RandomFleet fleet, Prometheus prometheus, boolean arePartial) {
    RandomWindows promql = new RandomWindows(new SeededRandom(new SplittableRandom(~fleet.seed())));
    SimulatedFleet cluster = new SimulatedFleet(fleet);
    int windowS = fleet.seed() % 3 == 0 ? 60 : 120;
    Map<StandingQuery, Question> asked = new LinkedHashMap<>();
    for (int i = 0; i < QUERIES_PER_SEED; i++) {
      Question question = promql.next();
      String text = RandomWindows.withWindows(question, windowS, windowS).text();
      String clauses = " within 5% or 0.05" + (arePartial ? " allow partial windows" : "");
      asked.put(requireNonNull(cluster.put(text + clauses), text), question);
    }
    for (int second : RandomHistories.comparedSeconds(arePartial).toArray()) {
      cluster.runPastSecond(second);
      asked.forEach(
          (standing, question) -> {
            // A window starts at a kept sample, which may be a second off. Leeway takes a step from
            // that sample, but does not count it.
            List<Question> readings =
                Stream.of(windowS, windowS - 1, windowS + 1)
                    .map(it -> RandomWindows.withWindows(question, it, it - 1))
                    .toList();
            Answer answer = cluster.answerTo(standing);
            assertThat(cluster.secondOf(answer)).isBetween(second - 2, second + 1);
            count(compare(fleet, prometheus, cluster.secondOf(answer), readings, standing, answer));
          });
    }
  }

  /** Each query is compared with all the servers there, and again with one of them dead. */
  private void ask(RandomFleet fleet, Prometheus prometheus) {
    RandomPromql promql = new RandomPromql(new SeededRandom(new SplittableRandom(~fleet.seed())));
    SimulatedFleet cluster = new SimulatedFleet(fleet);
    Map<StandingQuery, Question> accepted = new LinkedHashMap<>();
    for (int i = 0; i < QUERIES_PER_SEED; i++) {
      Question question = promql.next();
      StandingQuery standing = cluster.put(question.text() + promql.clausesFor(question));
      if (standing == null) {
        count(Outcome.REFUSED);
      } else {
        accepted.put(standing, question);
      }
    }
    cluster.runBeats(6);
    accepted.forEach(
        (standing, question) ->
            count(
                compare(
                    fleet,
                    prometheus,
                    0,
                    List.of(question),
                    standing,
                    cluster.answerTo(standing))));
    cluster.killLastServer();
    cluster.runBeats(2);
    accepted.keySet().removeIf(standing -> hasNaN(standing, fleet, prometheus));
    accepted.forEach(
        (standing, question) ->
            compare(fleet, prometheus, 0, List.of(question), standing, cluster.answerTo(standing)));
  }

  /** The row "a missing server's NaN". Only NaN differs from itself. */
  private static boolean hasNaN(StandingQuery standing, RandomFleet fleet, Prometheus prometheus) {
    return standing.query().expression().terms().stream()
        .map(term -> "(%1$s) != (%1$s)".formatted(term.expression().text()))
        .anyMatch(text -> prometheus.query(fleet, text).filter(Map::isEmpty).isEmpty());
  }

  private void count(Outcome outcome) {
    outcomes.merge(outcome, 1, Integer::sum);
  }

  /** The answer must agree with Prometheus on one of these readings of its query. */
  private Outcome compare(
      RandomFleet fleet,
      Prometheus prometheus,
      int second,
      List<Question> readings,
      StandingQuery standing,
      Answer answer) {
    List<String> reports = new ArrayList<>();
    for (Question question : readings) {
      Optional<Map<Map<String, String>, Double>> result =
          prometheus.query(fleet, question.text(), second);
      if (result.isEmpty()) {
        return Outcome.FAILED_IN_PROMETHEUS;
      }
      Comparison comparison = new Comparison(fleet, standing.query(), answer);
      String ranked = question.ranked();
      comparison.compareWith(
          result.get(),
          ranked == null ? Map.of() : prometheus.query(fleet, ranked, second).orElseThrow());
      if (ranked == null
          && question.text().contains(RandomFleet.HISTOGRAM)
          && !question.text().contains(", " + RandomFleet.HISTOGRAM)) {
        // A bucket must hold the real quantile, which finer buckets come closer to.
        // The quantile of a histogram that is not added up is an agent's, and has no bucket.
        prometheus
            .query(
                fleet, question.text().replace(RandomFleet.HISTOGRAM, RandomFleet.FINE_HISTOGRAM))
            .ifPresent(comparison::compareBucketsWith);
      }
      if (!comparison.differences().isEmpty()) {
        reports.add(
            REPORT.formatted(
                question.text(),
                second,
                comparison.differences(),
                result.get(),
                textOf(answer),
                fleet.seed()));
      } else if (comparison.hasComparedValues()) {
        return Outcome.VALUES_COMPARED;
      } else {
        return result.get().isEmpty() ? Outcome.EMPTY_IN_PROMETHEUS : Outcome.NOT_BOUNDED;
      }
    }
    failures.putIfAbsent(readings.get(0).text(), reports.get(0));
    return Outcome.DIFFERENT;
  }

  private String shortestFailures() {
    return failures.values().stream()
        .limit(FAILURES_SHOWN)
        .collect(joining("", "answers that differ, of which the shortest are\n", ""));
  }

  private static String textOf(Answer answer) {
    return answer.groups().stream()
        .map(group -> "; " + group.labels() + " " + textOf(group.result()))
        .collect(joining("", textOf(answer.result()), ""));
  }

  private static String textOf(Result result) {
    return Stream.of(
            result.status(),
            result.reason(),
            result.alert(),
            result.range(),
            result.bucket(),
            result.ranking())
        .map(String::valueOf)
        .filter(text -> !text.equals("null") && !text.equals("[]"))
        .collect(joining(" "));
  }
}
