package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.protocol.number.Range;
import org.junit.jupiter.api.Test;

/** Series may have a label {@code id} of their own, as cAdvisor's do. */
class MatchingOnIdTest {
  @Test
  void anIdThatOnlyAMatchingNamesIsALabelOfSeriesToo() {
    ExporterFleet fleet = new ExporterFleet(1);
    Scrape.Builder page = new Scrape.Builder(name -> true);
    page.add("used", Labels.of("id", "x"), 2).add("used", Labels.of("id", "y"), 30);
    page.add("size", Labels.of("id", "x"), 1).add("size", Labels.of("id", "y"), 10);
    fleet.show(fleet.addServer("only", "a"), page.build());
    fleet.put("shares", "sum(used / on (instance, id) size) within 0.1");
    fleet.runBeats(3);

    Answer answer = fleet.latest("shares");
    assertThat(answer.status()).as("%s", answer).isEqualTo(Status.BOUNDED);
    Range range = requireNonNull(answer.range());
    assertThat(5.0).isBetween(range.lo(), range.hi());
  }
}
