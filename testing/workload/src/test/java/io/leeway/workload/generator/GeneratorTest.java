package io.leeway.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.Bound;
import io.leeway.workload.Fault;
import io.leeway.workload.Metric;
import io.leeway.workload.Operation;
import io.leeway.workload.Shard;
import io.leeway.workload.Workload;
import io.leeway.workload.WorkloadFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GeneratorTest {
  private static final Recipe SMALL = Recipe.of(120, 20);

  @TempDir Path folder;

  @Test
  void aPlanetLinksEveryRegionOfItsFleet() throws IOException {
    Recipe recipe = Recipe.of(300, 75);
    Generator.write(recipe, Planet.faults(recipe), folder);
    WorkloadFolder.writeNetwork(folder, Planet.network());

    Workload workload = WorkloadFolder.read(folder);

    assertThat(workload.network()).contains(Planet.network());
    assertThat(workload.faults())
        .extracting(Fault::kind)
        .containsExactly(Fault.Kind.KILL_COORDINATOR, Fault.Kind.CUT_REGION);
    assertThat(workload.faults().get(1).regions()).containsExactly("us-east");
  }

  @Test
  void theSameRecipeGivesTheSameFolder() throws IOException {
    Recipe recipe = SMALL.withQueries(30, 1, true);
    Generator.write(recipe, List.of(), folder.resolve("a"));
    Generator.write(recipe, List.of(), folder.resolve("b"));

    for (String file : List.of("values.f32", "sources.csv", "queries.jsonl")) {
      assertThat(folder.resolve("a").resolve(file))
          .hasSameBinaryContentAs(folder.resolve("b").resolve(file));
    }
  }

  @Test
  void theBoundScaleChangesTheBoundOfEveryQueryAboutSeriesAndNothingElse() throws IOException {
    Recipe recipe = SeriesGenerator.recipe(60, 40);
    List<Operation> usual =
        SeriesGenerator.write(recipe.withQueries(24, 1, false), List.of(), folder).operations();
    List<Operation> loose =
        SeriesGenerator.write(recipe.withQueries(24, 4, false), List.of(), folder).operations();

    assertThat(loose).hasSameSizeAs(usual);
    for (int line = 0; line < usual.size(); line++) {
      Operation.Put before = (Operation.Put) usual.get(line);
      Operation.Put after = (Operation.Put) loose.get(line);
      assertThat(after.question()).isEqualTo(before.question());
      assertThat(after.bound()).isEqualTo(before.bound().times(4));
      assertThat(after.text()).endsWith(after.bound().text());
    }
  }

  @ParameterizedTest
  @EnumSource
  void valuesStayInRangeAndEveryQueryHasMembers(Profile profile) throws IOException {
    Workload workload = Generator.write(SMALL.withValues(4, profile, 3), List.of(), folder);

    for (int index = 0; index < 4; index++) {
      Metric metric = workload.outline().metrics().get(index);
      var seen = all(workload, index).summaryStatistics();
      assertThat(seen.getMin()).isGreaterThanOrEqualTo(metric.min());
      assertThat(seen.getMax()).isGreaterThan(seen.getMin()).isLessThanOrEqualTo(metric.max());
    }
    assertThat(workload.operations())
        .map(operation -> ((Operation.Put) operation).expression().selector())
        .noneMatch(selector -> workload.fleet().select(selector).isEmpty());
  }

  /** Putting the same query again is a retry, which rightly makes no new revision. */
  @Test
  void everyLaterPutChangesTheBound() throws IOException {
    Workload workload = Generator.write(SMALL.withQueries(5, 1, true), List.of(), folder);
    Map<String, Bound> bounds = new HashMap<>();

    for (Operation operation : workload.operations()) {
      if (operation instanceof Operation.Put put) {
        assertThat(put.bound()).isNotEqualTo(bounds.put(put.id(), put.bound()));
      }
    }
  }

  @Test
  void aShardGetsTheValuesThatItHasInTheWhole() throws IOException {
    Workload whole = Generator.write(SMALL, List.of(), folder.resolve("whole"));
    Workload half = Generator.write(SMALL, List.of(), new Shard(1, 2), folder.resolve("half"));

    assertThat(half.values().get(50, 60, 0)).isEqualTo(whole.values().get(50, 60, 0));
    assertThat(half.values().get(50, 59, 0)).isZero();
  }

  @Test
  void spikyValuesAreMostlyZero() throws IOException {
    Workload workload = Generator.write(SMALL.withValues(1, Profile.SPIKES, 1), List.of(), folder);

    assertThat(all(workload, 0).filter(value -> value != 0).count()).isBetween(10L, 300L);
  }

  @Test
  void aStormSurvivesTheFolderAndItsSurgeMovesValues() throws IOException {
    Recipe recipe = Recipe.of(30, 140);
    List<Fault> storm = Storm.during(recipe);
    Workload workload = Generator.write(recipe, storm, folder);

    assertThat(workload.faults()).isEqualTo(storm).hasSize(7);
    int surge = storm.get(0).step();
    assertThat(workload.values().get(surge + 5, 0, 0))
        .isGreaterThan(2 * workload.values().get(surge - 1, 0, 0));
  }

  private static DoubleStream all(Workload workload, int metric) {
    int sources = workload.fleet().size();
    return IntStream.range(0, workload.outline().steps() * sources)
        .mapToDouble(i -> workload.values().get(i / sources, i % sources, metric));
  }
}
