package io.leeway.simulation.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.generator.Generator;
import io.leeway.workload.generator.Recipe;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoneCoordinatorTest {
  @Test
  void itsAnswersAreUsableUntilItsPeersFallSilent(@TempDir Path folder) throws IOException {
    Recipe recipe = Recipe.of(12_000, 20).withLiving(true).withQueries(3_000, 1, false);
    List<String> beats = new ArrayList<>();

    new LoneCoordinator(Generator.write(recipe, List.of(), folder), 8).run(6, 3, beats::add);

    assertThat(beats).hasSize(9);
    assertThat(beats.get(5)).endsWith("of the watched {usable=375}");
    assertThat(beats.get(8)).contains("ZONE_SILENT=").doesNotContain("none=");
  }
}
