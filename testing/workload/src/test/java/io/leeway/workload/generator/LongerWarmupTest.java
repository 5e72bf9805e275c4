package io.leeway.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.workload.Operation;
import io.leeway.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongerWarmupTest {
  @TempDir Path folder;

  @Test
  void theMeasuredPartIsUnchangedAndTheValuesNeverJump() throws IOException {
    Recipe recipe = Recipe.of(20, 30).withQueries(5, 1, true);
    Generator.write(recipe, Weather.faults(recipe), folder.resolve("short"));
    Workload original = Weather.allowForMissing(folder.resolve("short"));

    Workload longer = LongerWarmup.write(original, 60, folder.resolve("long"));

    assertThat(longer.outline().warmupSteps()).isEqualTo(300);
    assertThat(rowsOf(longer).subList(300, 400)).isEqualTo(rowsOf(original).subList(50, 150));
    List<Integer> origins = rowsOf(longer).stream().map(rowsOf(original)::indexOf).toList();
    assertThat(IntStream.range(1, 400))
        .allMatch(step -> Math.abs(origins.get(step) - origins.get(step - 1)) <= 1);
    assertThat(longer.limitsOf(3)).isNotEmpty().isEqualTo(original.limitsOf(3));
    assertThat(longer.operations()).extracting(Operation::step).startsWith(0, 0, 0, 0, 0, 301);
    assertThat(longer.faults())
        .extracting(fault -> fault.step() + ".." + fault.endStep())
        .containsExactly("25..399", "275..325", "325..375");
  }

  @Test
  void aWarmupIsNeverShortened() throws IOException {
    Workload original = Generator.write(Recipe.of(20, 30), List.of(), folder);

    assertThatThrownBy(() -> LongerWarmup.write(original, 5, folder.resolve("long")))
        .hasMessageContaining("is 10 s");
  }

  private static List<List<Float>> rowsOf(Workload workload) {
    return IntStream.range(0, workload.outline().steps())
        .mapToObj(
            step ->
                IntStream.range(0, workload.fleet().size())
                    .mapToObj(source -> workload.values().get(step, source, 0))
                    .toList())
        .toList();
  }
}
