package io.leeway.simulation.trial;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TrialTest {
  /** So that over 300 have the usual spread, lease and distances. */
  private static final int SEEDS = 580;

  private static final int SEEDS_WITH_ESTIMATES = 150;
  private static final int LARGE_SEEDS = 60;
  private static final int SERIES_SEEDS = 20;
  private static final int FREEZING_SEEDS = 25;

  @Test
  void everyPromiseHoldsAndTheClusterRecovers() throws InterruptedException {
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());

    TrialResults findings = Campaign.run(1, SEEDS, threads, trial -> {});

    CheckCounts checked = findings.checked();
    assertThat(findings.failures())
        .as("replay one with ./leeway simulate --seed S --no-churn --trace")
        .isEmpty();
    assertThat(checked.bounded()).isGreaterThan(checked.unavailable());
    assertThat(List.of(checked.faults(), checked.widened(), checked.notices()))
        .allMatch(count -> count > SEEDS);
  }

  @Test
  void theyHoldWithEstimatesToo() throws InterruptedException {
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());

    TrialResults findings =
        Campaign.run(-SEEDS_WITH_ESTIMATES, SEEDS_WITH_ESTIMATES, threads, trial -> {});

    assertThat(findings.failures()).isEmpty();
    assertThat(findings.checked().estimates()).isGreaterThan(SEEDS_WITH_ESTIMATES);
  }

  @Test
  void theyHoldWhenCoordinatorsShareTheQueries() throws InterruptedException {
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    TrialResults findings =
        Campaign.run(1, LARGE_SEEDS, ClusterSize.LARGE, Inputs.GAUGES, threads, trial -> {});

    assertThat(findings.failures())
        .as("replay one with ./leeway simulate --seed S --no-churn --large --trace")
        .isEmpty();
  }

  @Test
  void theyHoldOfLabelledSeries() throws InterruptedException {
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    TrialResults findings =
        Campaign.run(
            1, SERIES_SEEDS, ClusterSize.SMALL, Inputs.GAUGES_AND_SERIES, threads, trial -> {});

    assertThat(findings.failures())
        .as("replay one with ./leeway simulate --seed S --no-churn --series --trace")
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"SMALL, GAUGES, 120", "SMALL, GAUGES_AND_SERIES, 30", "LARGE, GAUGES, 20"})
  void theyHoldWhileServersComeAndGo(ClusterSize size, Inputs inputs, int seeds)
      throws InterruptedException {
    int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
    TrialResults findings =
        Campaign.run(1, seeds, size, inputs, Set.of(Hardship.CHURN), threads, trial -> {});

    assertThat(findings.failures())
        .as("replay one with ./leeway simulate --seed S --trace, and --series or --large")
        .isEmpty();
    assertThat(findings.checked().bounded()).isGreaterThan(seeds);
  }

  @Test
  void theyHoldWhenVirtualMachinesArePaused() {
    assertThat(
            LongStream.rangeClosed(1, FREEZING_SEEDS)
                .mapToObj(seed -> Trial.runWithFreezes(seed, null))
                .flatMap(results -> results.failures().stream()))
        .isEmpty();
  }

  /** In this one an agent restarts soon after its declared clock has been stepped by 27 ms. */
  @Test
  void noAgentStartsOnAClockThatBreaksItsDeclaredError() throws InterruptedException {
    TrialResults findings =
        Campaign.run(
            3_402_000, 1, ClusterSize.LARGE, Inputs.GAUGES, Set.of(Hardship.CHURN), 1, trial -> {});

    assertThat(findings.failures()).isEmpty();
  }

  /** In these, an answer is first given out after its lease has been shortened. */
  @ParameterizedTest
  @ValueSource(longs = {3_300_200_145L, 3_300_100_988L})
  void anAnswerIsHeldToTheLeaseOfItsTimestamp(long seed) throws InterruptedException {
    assertThat(Campaign.run(seed, 1, 1, trial -> {}).failures()).isEmpty();
  }

  /** A paused relay sleeps for 118 ms, and its wall clock is set back by 126 ms. */
  @Test
  void aSleepThatAStepHidesLeavesNoAnswerWrong() throws InterruptedException {
    assertThat(
            Campaign.run(
                    3_302_001_291L, 1, ClusterSize.SMALL, Inputs.GAUGES_AND_SERIES, 1, trial -> {})
                .failures())
        .isEmpty();
  }

  /** The hello of a link that a relay gave up in a partition arrives 18 s later. */
  @Test
  void anAbandonedLinkDoesNotReplaceALiveOne() throws InterruptedException {
    assertThat(
            Campaign.run(3_502_100_997L, 1, ClusterSize.LARGE, Inputs.GAUGES, 1, trial -> {})
                .failures())
        .isEmpty();
  }

  /** A ratio's sums lack different members, except in the last, where both operands overflow. */
  @ParameterizedTest
  @CsvSource({
    "3303001054, GAUGES",
    "3303401764, GAUGES",
    "3304000265, GAUGES_AND_SERIES",
    "3305600135, GAUGES_AND_SERIES"
  })
  void theChecksAcceptRareAnswersThatAreRight(long seed, Inputs inputs)
      throws InterruptedException {
    assertThat(Campaign.run(seed, 1, ClusterSize.LARGE, inputs, 1, trial -> {}).failures())
        .isEmpty();
  }

  @ParameterizedTest(name = "{1}")
  @CsvSource({
    "3400000127, a new ranking shares the tally of a shorter one",
    "3400000538, an alert skips a beat that was first answered without the catalog",
    "3400000655, a dead member leaves a quantile open above",
    "3400000930, a quantile is in the open bin beyond its window",
    "3400000156, a listed query has a schema that refuses an earlier one of its id",
    "3400000994, a value jumps at an instant between beats",
    "3400001484, such a value is rounded by more than the whole bound",
    "3500500024, a read finds an answer expired while the time is in doubt",
    "3500001363, two quantiles probe one subject for different windows",
    "3500701450, such probes come in turn"
  })
  void rareCasesKeepEveryPromise(long seed, String what) throws InterruptedException {
    assertThat(Campaign.run(seed, 1, 1, trial -> {}).failures()).as(what).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void aSeedAlwaysTellsTheSameStory(long seed) {
    List<String> first = new ArrayList<>();
    List<String> second = new ArrayList<>();

    Trial.run(seed, first::add);
    Trial.run(seed, second::add);

    assertThat(first).hasSizeGreaterThan(100);
    assertThat(Arrays.mismatch(first.toArray(), second.toArray()))
        .as("first differing line")
        .isEqualTo(-1);
  }
}
