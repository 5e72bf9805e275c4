package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.model.query.Query;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One token puts a large rule file, nearly all of which is about metrics that no server has. */
class ThousandRulesTest {
  private static final int RULES = 1_000;

  private static final List<String> FORMS =
      List.of(
          "m#{job='db'} / size#{job='db'} > 0.9",
          "rate(m#{job=~'web.*'}[5m]) > 1",
          "sum by (job) (rate(m#{code='500'}[5m])) / sum by (job) (rate(m#[5m])) > 0.1",
          "histogram_quantile(0.99, sum by (le) (rate(m#_bucket[5m]))) > 1",
          "max_over_time(m#[1h]) == 0");

  private final ExporterFleet fleet = new ExporterFleet(2);

  @Test
  void allAreAcceptedAndOnlyTheOneThatIsBreachedIsNotClear() {
    fleet.show(fleet.addServer("a1", "a"), "m4", "disk", Map.of("sda", 0.0));
    fleet.show(fleet.addServer("b1", "b"), "m9", "disk", Map.of("sda", 1.0));
    fleet.runBeats(4);
    for (int rule = 0; rule < RULES; rule++) {
      String text = FORMS.get(rule % FORMS.size()).replace("#", Integer.toString(rule));
      Query query = Query.parse(text + " tolerate 1 missing allow partial windows, no series");
      assertThat(fleet.submit(new Command.PutQuery("r" + rule, query, "team"))).as(text).isTrue();
    }
    fleet.runBeats(5);

    assertThat(IntStream.range(0, RULES).filter(rule -> alertOf(rule) != AlertState.CLEAR))
        .containsExactly(4);
    assertThat(alertOf(4)).isEqualTo(AlertState.FIRING);
  }

  private AlertState alertOf(int rule) {
    return requireNonNull(fleet.latest("r" + rule).result().alert());
  }
}
