package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A restarted server misses a beat, and answers a faster query before the beat's other evidence is
 * in. So its last report is withdrawn while the beat still needs it.
 */
class WithdrawnReportTest {
  private static final String SUM = "sum by (customer) (req)";

  /** These are more than a profile lists. */
  private static final int OWN_GROUPS = 20;

  private final ExporterFleet fleet = new ExporterFleet(1);
  private final List<Answer> sums = new ArrayList<>();
  private final List<Answer> alerts = new ArrayList<>();

  @BeforeEach
  void restartTheOnlyHolder() {
    fleet.readAfterUs = 100_000;
    SourceHost holder = fleet.addServer("holder", "a");
    Map<String, Double> own = new HashMap<>();
    for (int group = 0; group < OWN_GROUPS; group++) {
      own.put("c" + group, 5.0);
    }
    fleet.show(holder, "req", "customer", own);
    SourceHost slow = fleet.addServer("slow", "b");
    for (SourceHost other : List.of(slow, fleet.addServer("a1", "a"), fleet.addServer("b1", "b"))) {
      fleet.show(other, "req", "customer", Map.of("common", 1.0));
    }
    fleet.put("sum", SUM + " within 10% tolerate 2 missing");
    fleet.put("alert", SUM + " > 100 tolerate 2 missing");
    fleet.put("fast", SUM + " within 20% tolerate 2 missing every 450ms");
    fleet.runBeats(20);

    fleet.world.network().impair((from, to) -> from == slow, Conditions.delayed(600_000, 0));
    fleet.world.timeline().after(900_000, holder::kill);
    fleet.world.timeline().after(1_100_000, holder::start);
    fleet.world.timeline().every(20_000, this::noteAnswersWithoutTheHolder);
    fleet.runBeats(3);
  }

  /** Bug 4240. */
  @Test
  void aUsableSumListsTheGroupsThatItLacks() {
    assertThat(sums)
        .isNotEmpty()
        .noneMatch(sum -> sum.result().actOn() != null && sum.groups().size() <= OWN_GROUPS);
  }

  @Test
  void anAlertIsNotClear() {
    assertThat(alerts).isNotEmpty().noneMatch(one -> one.result().alert() == AlertState.CLEAR);
  }

  private void noteAnswersWithoutTheHolder() {
    Map.of("sum", sums, "alert", alerts)
        .forEach(
            (query, answers) -> {
              Answer answer = fleet.latest(query);
              if (answer.result().missingSources().contains("holder")) {
                answers.add(answer);
              }
            });
  }
}
