package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Page;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** At every beat the catalog has a change of the roster that counts only from the next. */
class PagesInALivingFleetTest {
  private static final int BEATS = 5;

  private final ScenarioCluster scene = new ScenarioCluster();

  @BeforeEach
  void fire() {
    for (int index = 0; index < 2 * BEATS; index++) {
      scene.startRun("old" + index, "a", 1, 1);
    }
    scene.startRun("culprit", "a", 1, 900);
    scene.put("high", "sum(load{run='r1'}) > 500 tolerate 50% missing");
    scene.run(8 * BEAT_US);
    assertThat(scene.catalog().pages().of("high")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true", "true, true"})
  void aPageEndsWithItsTrouble(boolean joins, boolean retires) {
    scene.runPastBeat(BEAT_US - 500_000);
    scene.set("culprit", 1);

    live(joins, retires);

    assertThat(scene.catalog().pages().of("high")).isEmpty();
  }

  @Test
  void aPageOutlastsTheServerAtFault() {
    scene.runPastBeat(BEAT_US - 500_000);
    scene.source("culprit").kill();

    live(/* joins= */ true, /* retires= */ true);

    assertThat(scene.catalog().pages().of("high").values())
        .extracting(Page::phase)
        .containsExactly(Page.Phase.OPEN);
  }

  private void live(boolean joins, boolean retires) {
    for (int beat = 0; beat < BEATS; beat++) {
      if (joins) {
        scene.startRun("new" + beat, "a", 1, 1);
      }
      if (retires) {
        scene.scrap("old" + beat);
        scene.submit(new Command.Retire(List.of("old" + beat)));
      }
      scene.run(BEAT_US);
    }
  }
}
