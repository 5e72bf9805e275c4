package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.simulation.scenario.LoadedCluster.Beat;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Coordinators that have more work than processor time. */
class OverloadTest {
  private static final int SUMS = 1_800;
  private static final int ALERTS = 200;

  /** At this price the queries just fit. At a quarter more, about half are late. */
  private static final long STEP_US = 200;

  private final LoadedCluster loaded = new LoadedCluster();

  @BeforeEach
  void putQueriesThatFit() {
    loaded.putSums("sum", "team", SUMS);
    loaded.putAlerts("alert", "team", ALERTS);
    loaded.run(6);
    loaded.setStepUs(STEP_US);
    assertThat(loaded.run(2)).allMatch(beat -> beat.usable("sum") == SUMS);
  }

  @Test
  @ExpectedToFail(
      value = "Bugs 1630 and 1510: coordinators that stay overloaded give no usable answer",
      withExceptions = AssertionError.class)
  void aThirdOfTheProcessorStillGivesAThirdOfTheAnswers() {
    loaded.setStepUs(3 * STEP_US);
    loaded.run(10);
    List<Beat> beats = loaded.run(10);

    assertThat(beats.stream().mapToInt(beat -> beat.usable().size()).average().orElseThrow())
        .as("%s", beats)
        .isGreaterThan(0.8 * (SUMS + ALERTS) / 3);
    assertThat(beats).allMatch(beat -> beat.usable("alert") == ALERTS);
    assertThat(loaded.evictions()).isZero();
  }

  /** Bug 3140. */
  @Test
  void anAnswerThatExpiresWhileItIsMadeIsNotGivenOut() {
    loaded.setStepUs(3 * STEP_US);

    assertThat(loaded.run(6).stream().flatMap(beat -> beat.told().stream()))
        .isNotEmpty()
        .allMatch(told -> told.atUs() < told.answer().expiresUs());
  }
}
