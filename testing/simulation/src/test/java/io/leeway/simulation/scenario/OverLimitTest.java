package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Scrape;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.protocol.expression.Unknown;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverLimitTest {
  private final ExporterFleet fleet = new ExporterFleet(3);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(m) within 5%",
        "sum by (k) (m) within 5%",
        "max(m) > 3",
        "m > 3",
        "topk(2, m) within 5%"
      })
  void anAnswerSaysThatTheOnlyServerWithItsMetricIsOverALimit(String query) {
    fleet.show(
        fleet.addServer("a1", "a"),
        new Scrape.Builder(any -> true).unknown("m", Unknown.TOO_MANY_SERIES).build());
    fleet.show(fleet.addServer("b1", "b"), "other", "k", Map.of("x", 1.0));
    fleet.put("q", query);
    fleet.runBeats(4);

    assertThat(fleet.answers("q", 3)).extracting(Answer::reason).containsOnly(Reason.OVER_LIMIT);
  }
}
