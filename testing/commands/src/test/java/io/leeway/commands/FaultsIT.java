package io.leeway.commands;

import static io.leeway.commands.RealRun.SOURCES;
import static io.leeway.commands.RealRun.steps;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.Fault;
import io.leeway.workload.Fault.Kind;
import io.leeway.workload.Selector;
import io.leeway.workload.generator.Recipe;
import io.leeway.workload.generator.Storm;
import io.leeway.workload.judge.Figures;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

/** One cluster of real processes meets one fault after another, and every answer is checked. */
class FaultsIT {
  private static final Selector A_THIRD = Storm.everyNth(3, SOURCES);
  private static final Selector A_FEW = Storm.everyNth(100, SOURCES);
  private static final Fault CUT = Fault.ofSources(steps(17), steps(5), Kind.CUT_SOURCES, A_FEW);

  // Of the two relay faults, the second strikes the process that took over after the first.
  static final List<Fault> FAULTS =
      List.of(
          Fault.ofSources(steps(10), steps(4), Kind.SURGE, A_THIRD),
          CUT,
          Fault.ofProcess(steps(27), steps(4), Kind.KILL_COORDINATOR, true),
          Fault.ofProcess(steps(39), steps(4), Kind.PAUSE_COORDINATOR, false),
          Fault.ofProcess(steps(49), steps(4), Kind.KILL_RELAY, false),
          Fault.ofProcess(steps(59), steps(4), Kind.PAUSE_RELAY, false));

  private static @Nullable RealRun run;

  @BeforeAll
  static void replay() throws IOException, InterruptedException {
    Recipe recipe = Recipe.of(SOURCES, 73).withWarmup(8).withQueries(60, 1, false);
    run = RealRun.of("faults", recipe, FAULTS, 1);
  }

  @Test
  void noPromiseIsBroken() {
    assertThat(Objects.requireNonNull(run).verdict().examples()).isEmpty();
    assertThat(figures().operationsUnacked()).isZero();
  }

  @ParameterizedTest(name = "fault {index}")
  @FieldSource("FAULTS")
  void answersAreBoundedAgainAfter(Fault fault) {
    Figures.OfFault effect = figures().faults().get(FAULTS.indexOf(fault));

    assertThat(effect.dependentQueries()).as("queries that %s touched", fault.kind()).isPositive();
    assertThat(effect.recoveredS()).as("recovery from %s", fault.kind()).isNotNull();
  }

  @Test
  void aCutIsFlaggedAndSparesOtherQueries() {
    Figures.OfFault effect = figures().faults().get(FAULTS.indexOf(CUT));

    assertThat(effect.flaggedS()).isNotNull();
    assertThat(effect.boundedShareIndependent()).isGreaterThan(effect.boundedShareDependent());
  }

  private static Figures figures() {
    return Objects.requireNonNull(run).verdict().figures();
  }
}
