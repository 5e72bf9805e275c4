package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A put is admitted only if there is room for its windows' steps and hidden queries. */
class StepRoomTest {
  private static final String COSTLY = "avg_over_time((sum by (id) (load) + %d)[2d:1s]) within %s";

  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void windowsAreRefusedOnceTheirStepsWouldPassALimit() {
    int admitted = 0;
    while (admitted < 20 && put("w" + admitted, COSTLY.formatted(admitted, "1%")).isEmpty()) {
      admitted++;
    }

    // Each has eight groups, which are sent as 32 values a second.
    assertThat(admitted).isEqualTo(12);
    assertThat(put("more", COSTLY.formatted(99, "1%")))
        .contains("416.0 values a second", "longer step");
    assertThat(put("same", COSTLY.formatted(0, "2%"))).as("it reads the same steps").isEmpty();
    assertThat(put("small", "max_over_time(sum(load)[1h:1m]) within 1%")).isEmpty();
  }

  @Test
  void oneTokenLeavesRoomForTheWindowsOfAnother() {
    for (int number = 0; number < 20; number++) {
      put("w" + number, COSTLY.formatted(number, "1%"), "greedy");
    }

    assertThat(put("more", COSTLY.formatted(98, "1%"), "greedy"))
        .contains("this token's windows would take 9.9 GB", "may have 9.6");
    assertThat(put("first", COSTLY.formatted(99, "1%"), "other")).isEmpty();
  }

  @Test
  void aWindowIsRefusedIfItsHiddenQueryWouldBe() {
    String inner = "sum(load{site=\"" + "x".repeat(300) + "\"})";

    assertThat(put("window", "max_over_time(" + inner + "[1h:1m]) within 1%"))
        .contains("at most 100 characters");
  }

  /** Returns why it was refused, or nothing. */
  private String put(String id, String query) {
    return put(id, query, "");
  }

  private String put(String id, String query, String owner) {
    List<Outcome> outcomes = new ArrayList<>();
    Command put = new Command.PutQuery(id, Query.parse(query), owner, Metadata.NONE);
    scene.world.coordinators().get(0).request(api -> api.submit(id, put, outcomes::add));
    scene.run(BEAT_US / 10);
    return outcomes.get(0).problem();
  }
}
