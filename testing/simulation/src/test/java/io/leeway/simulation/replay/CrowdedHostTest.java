package io.leeway.simulation.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.allocation.Allocator;
import io.leeway.workload.Workload;
import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Recipe;
import io.leeway.workload.judge.Offence;
import io.leeway.workload.judge.Verdict;
import io.leeway.workload.record.RecordFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A living fleet's answers name the right servers, however badly its cluster is starved. */
class CrowdedHostTest {
  private static final Replay.Setup SETUP =
      new Replay.Setup(Allocator.PRICED, 100, OptionalLong.empty(), Settings.DEFAULT, 0, 4);

  @TempDir Path folder;

  /** A sweep gives {@code -Dcrowded.seeds}. About one seed in thirty found each known bug. */
  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("crowded.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void answersAreTrue(long seed) throws IOException {
    Recipe recipe = Recipe.of(1_500, 150).withLiving(true).withQueries(30, 1, false);
    Workload workload = Generator.write(recipe, List.of(), folder);

    Verdict verdict =
        Replay.run(
                workload,
                SETUP,
                Replay.Extras.NONE,
                RecordFolder.create(folder.resolve("record")),
                world -> new CrowdedHost(world, seed).begin())
            .verdict();

    // The judge is not told of the stalls, in which a coordinator cannot withdraw an answer.
    assertThat(verdict.offences().keySet()).as("%s", verdict.examples()).isSubsetOf(Offence.LEASE);
    assertThat(verdict.figures().whileMissing().usableShare()).isStrictlyBetween(0.0, 0.99);
  }
}
