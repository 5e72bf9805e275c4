package io.leeway.simulation.replay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.protocol.time.Timetable;
import io.leeway.workload.Workload;
import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Profile;
import io.leeway.workload.generator.Recipe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EstimateBudgetTest {
  /** Three messages a minute, of the 300 that streaming would send. */
  private static final double BUDGET = 3;

  private static final double BUDGET_PERCENT = 1;

  @TempDir Path folder;

  @Test
  void estimatesKeepClientsFarNearerTheTruth() throws IOException {
    Workload workload = write(Profile.EVERYDAY);

    assertThat(offShare(replay(workload, BUDGET))).isLessThan(offShare(replay(workload, 0)) / 2);
  }

  @Test
  void dataThatCannotBeFollowedCostsAboutTheBudget() throws IOException {
    Map<String, Double> sent = replay(write(Profile.WHITE_NOISE), BUDGET).messagesPercent();

    assertThat(sent.get("Move")).isBetween(BUDGET_PERCENT / 4, BUDGET_PERCENT * 1.25);
  }

  private Workload write(Profile profile) throws IOException {
    return Generator.write(
        Recipe.of(600, 90).withWarmup(45).withValues(3, profile, 1), List.of(), folder);
  }

  private static Replay.Result replay(Workload workload, double budget) throws IOException {
    Settings settings = new Settings(Timetable.DEFAULT, 0, budget);
    Replay.Result result =
        Replay.run(
            workload,
            new Replay.Setup(Allocator.PRICED, 100, OptionalLong.empty(), settings, 0, 4));
    assertThat(result.verdict().offences()).isEmpty();
    return result;
  }

  private static double offShare(Replay.Result result) {
    return requireNonNull(result.verdict().figures().tracked()).offShare();
  }
}
