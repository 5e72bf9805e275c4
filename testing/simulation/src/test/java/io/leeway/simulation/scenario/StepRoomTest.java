package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.model.query.Query;
import io.leeway.simulation.world.Writes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A put is admitted only if there is room for its windows' steps and hidden queries. */
class StepRoomTest {
  private static final String COSTLY = "avg_over_time((sum by (id) (load) + %d)[2d:1s]) within %s";

  private final ScenarioCluster scene = new ScenarioCluster();
  private final Writes writes = new Writes(scene.world);

  @Test
  void windowsAreRefusedOnceTheirStepsWouldPassALimit() {
    int admitted = 0;
    while (admitted < 20 && put("w" + admitted, COSTLY.formatted(admitted, "1%")).isEmpty()) {
      admitted++;
    }

    // Each has eight groups, for 0.9 GB of disk.
    assertThat(admitted).isEqualTo(13);
    assertThat(put("more", COSTLY.formatted(99, "1%"))).contains("12.5 GB of disk", "longer step");
    assertThat(put("same", COSTLY.formatted(0, "2%"))).as("it reads the same steps").isEmpty();
    assertThat(put("small", "max_over_time(sum(load)[1h:1m]) within 1%")).isEmpty();
  }

  @Test
  void aWindowIsRefusedIfItsHiddenQueryWouldBe() {
    String refusal = "";
    for (int number = 0; number < 500 && refusal.isEmpty(); number++) {
      String terms = "sum(x{a=\"%1$d\"}) + max(x{a=\"%1$d\"}) + min(x{a=\"%1$d\"}) + sum(y{a=\"%1$d\"})";
      refusal = put("q" + number, terms.formatted(number) + " within 1%");
    }

    assertThat(refusal).contains("expressions");
    assertThat(put("window", "max_over_time((sum(z) + max(z) + min(z) + sum(w))[1h:1m]) within 1%"))
        .contains("expressions");
  }

  /** Returns why it was refused, or nothing. */
  private String put(String id, String query) {
    List<Outcome> outcomes = new ArrayList<>();
    writes.submit(new Command.PutQuery(id, Query.parse(query)), outcomes::add);
    scene.run(BEAT_US / 10);
    return outcomes.get(0).problem();
  }
}
