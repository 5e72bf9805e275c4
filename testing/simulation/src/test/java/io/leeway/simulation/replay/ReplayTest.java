package io.leeway.simulation.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.workload.Fault;
import io.leeway.workload.Selector;
import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Planet;
import io.leeway.workload.generator.Recipe;
import io.leeway.workload.judge.Figures;
import io.leeway.workload.judge.Verdict;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayTest {
  private static final Replay.Setup SETUP =
      new Replay.Setup(Allocator.PRICED, 100, OptionalLong.empty(), Settings.DEFAULT, 0, 4);

  @TempDir Path folder;

  @Test
  void aCalmFleetIsBoundedAtAboutOneMessageABeat() throws IOException {
    Replay.Result result =
        Replay.run(Generator.write(Recipe.of(600, 54), List.of(), folder), SETUP);

    Figures figures = result.verdict().figures();
    Figures.Traffic traffic = figures.traffic();
    assertThat(result.verdict().offences()).isEmpty();
    assertThat(figures.boundedShare()).isGreaterThan(0.99);
    assertThat(traffic.sourceMessagesPercent()).isBetween(10.0, 13.0);
    assertThat(sum(result.messagesPercent()))
        .isCloseTo(traffic.allMessagesPercent(), withinPercentage(1));
    assertThat(sum(result.reportsPercent()))
        .isCloseTo(traffic.coordinatorReportsPercent(), withinPercentage(1));
  }

  @Test
  void faultsAreCarriedOutAndBreakNoPromise() throws IOException {
    List<Fault> faults =
        List.of(
            Fault.ofSources(100, 25, Fault.Kind.CUT_SOURCES, Selector.of("id", List.of("s1"))),
            Fault.ofProcess(150, 25, Fault.Kind.KILL_COORDINATOR, true));

    Verdict verdict =
        Replay.run(Generator.write(Recipe.of(600, 45), faults, folder), SETUP).verdict();

    assertThat(verdict.offences()).isEmpty();
    assertThat(verdict.figures().answersWidened()).isPositive();
    assertThat(verdict.figures().faults()).hasSize(2).allMatch(fault -> fault.recoveredS() != null);
  }

  @Test
  void rowsThatAreHandedOverAsSeriesAnswerTheSameQueries() throws IOException {
    Workload workload = Generator.write(Recipe.of(120, 20), List.of(), folder).asSeries();

    Verdict verdict = Replay.run(workload, SETUP).verdict();

    assertThat(workload.gauges()).isEmpty();
    assertThat(verdict.offences()).isEmpty();
    assertThat(verdict.figures().boundedShare()).isGreaterThan(0.99);
  }

  @Test
  void aNetworkIsCarriedOutAndARegionCutOff() throws IOException {
    Recipe recipe = Recipe.of(600, 75);
    Generator.write(recipe, Planet.faults(recipe), folder);
    WorkloadFolder.writeNetwork(folder, Planet.network());

    Replay.Result result = Replay.run(WorkloadFolder.read(folder), SETUP);

    assertThat(result.verdict().offences()).isEmpty();
    assertThat(result.messagesPercent()).containsKey("Shard");
    assertThat(result.verdict().figures().faults())
        .last()
        .matches(cut -> cut.flaggedS() != null && cut.recoveredS() != null);
  }

  private static double sum(Map<String, Double> parts) {
    return parts.values().stream().mapToDouble(Double::doubleValue).sum();
  }
}
