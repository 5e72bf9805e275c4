package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.model.query.Need;
import io.leeway.model.query.Query;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Alerts on 99.9% of requests or more, which is closer than a rate is known (bug 6701). */
class AvailabilityRuleTest {
  private static final int BEATS_TO_FILL = 200;

  @Test
  void oneOnTheShareOfGoodRequestsIsClear() {
    assertThat(stateOf("sum(rate(requests{k=\"good\"}[5m])) / sum(rate(requests[5m])) < 0.999"))
        .isEqualTo(AlertState.CLEAR);
  }

  @Test
  void oneOnTheShareOfErrorsIsClear() {
    assertThat(stateOf("sum(rate(requests{k=\"bad\"}[5m])) / sum(rate(requests[5m])) > 0.001"))
        .isEqualTo(AlertState.CLEAR);
  }

  /** No round trip can rule out a slew in so short a window. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "GOOD / ALL < 0.9999",
        "1 - GOOD / ALL > 0.0001",
        "99.99 > 100 * GOOD / ALL",
        "(ALL - GOOD) / (ALL > 0) > 1 - 0.9999",
        "GOOD < 0.9999 * ALL",
        "GOOD / (GOOD + BAD) < 0.9999",
        "(ALL - BAD) / ALL < 0.9999 and ALL > 1",
        "GOOD / ALL < 0.9999 tolerate 1 missing allow partial windows, no series",
        "(GOOD by (site)) / (ALL by (site)) < 0.9999",
        "(GOOD by (path)) / (ALL by (path)) < 0.9999 for 10s"
      })
  void aPageOnFourNinesFollowsItsErrors(String rule) {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.readUs = 20_000;
    List<SourceHost> servers = List.of(fleet.addServer("a", "ams"), fleet.addServer("b", "ams"));
    servers.forEach(server -> show(fleet, server, 0, 0));
    fleet.put(
        "q",
        rule.replace("GOOD", "sum(rate(requests{code!=\"500\"}[20s]))")
            .replace("BAD", "sum(rate(requests{code=\"500\"}[20s]))")
            .replace("ALL", "sum(rate(requests[20s]))"));
    double good = 0;
    double bad = 0;
    for (int errors : new int[] {0, 24, 16, 0}) {
      for (int beat = 0; beat < 30; beat++) {
        good += 100_000;
        bad += errors;
        show(fleet, servers.get(0), good, bad);
        show(fleet, servers.get(1), good, 0);
        fleet.runBeats(1);
      }
      boolean isLow = errors > 20;
      assertThat(fleet.latest("q").result().alert())
          .as("%d errors in 200,000", errors)
          .isEqualTo(isLow ? AlertState.FIRING : AlertState.CLEAR);
      assertThat(fleet.activePages("q")).hasSize(isLow ? 1 : 0);
    }
  }

  @Test
  @ExpectedToFail("Bug 6980: the doubt about time does not cancel between two windows")
  void aShareOfTwoWindowsIsClearToo() {
    String mean = "avg_or_zero_over_time(sum(rate(requests#[20s]))[2m:10s])";

    assertThat(
            stateOf(mean.replace("#", "{k=\"good\"}") + " / " + mean.replace("#", "") + " < 0.999"))
        .isEqualTo(AlertState.CLEAR);
  }

  @Test
  void anAlertThatIntervalsCanDecideHasNoFurtherTerm() {
    for (String rule : List.of("A / B > 0.001", "A / B < 0.99", "A / (A + B) > 0.001")) {
      Query query = Query.parse(rule.replaceAll("[AB]", "sum(rate(m{k=\"$0\"}[5m]))"));

      assertThat(query.expression().uses()).noneMatch(use -> use.need() == Need.WITNESS);
    }
  }

  private static void show(ExporterFleet fleet, SourceHost server, double good, double bad) {
    Scrape.Builder page = new Scrape.Builder(any -> true);
    page.add("requests", Labels.of("code", "200", "path", "/"), good);
    page.add("requests", Labels.of("code", "500", "path", "/"), bad);
    fleet.show(server, page.build());
  }

  private static @Nullable AlertState stateOf(String rule) {
    ExporterFleet fleet = new ExporterFleet(1);
    SourceHost server = fleet.addServer("server", "ams");
    fleet.show(server, "requests", "k", Map.of("good", 0.0, "bad", 0.0));
    fleet.put("q", rule);
    for (int beat = 0; beat < BEATS_TO_FILL; beat++) {
      fleet.show(server, "requests", "k", Map.of("good", 1_000.0 * beat, "bad", 0.0));
      fleet.runBeats(1);
    }
    return fleet.latest("q").result().alert();
  }
}
