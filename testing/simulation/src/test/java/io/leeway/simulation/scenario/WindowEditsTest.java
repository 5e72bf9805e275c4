package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.RecordedRules;
import io.leeway.simulation.world.SourceHost;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules with windows over answers are added, edited and rolled back while the traffic swings. */
class WindowEditsTest {
  private static final int BEATS_OF_THREE_MINUTES = 100;
  private static final String ALL = "sum(rate(requests[1h]))";
  private static final String AS_RULE =
      " tolerate 5% or 1 missing allow partial windows, no series";
  private static final Metadata OF_RULE = Metadata.of(Map.of(), Map.of(Metadata.RULE_FILE, "f"));

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final SourceHost server = fleet.addServer("server", "ams");
  private final RecordedRules rules = new RecordedRules(name -> false, name -> false);
  private double served;

  /** Bugs 5101, 5253 and 5302. A tenth of the requests are slow at all times. */
  @ParameterizedTest
  @ValueSource(doubles = {0.1, 10})
  void aShareIsOverTheSameInstantsThoughItsDivisorIsOlder(double swing) {
    serve(100, 1);
    putRule("older", "sum(rate(requests{k=\"failed\"}[1h])) / " + ALL + " > 0.5");
    serve(100, 3 * BEATS_OF_THREE_MINUTES);
    serve(100 * swing, 20);
    putRule("over", "sum(rate(requests{k=\"slow\"}[1h])) / " + ALL + " > 0.09");
    putRule("under", "1 - sum(rate(requests{k=\"fast\"}[1h])) / " + ALL + " > 0.11");

    for (int beat = 0; beat < BEATS_OF_THREE_MINUTES; beat++) {
      serve(100 * swing, 1);
      assertThat(stateOf("over")).isNotEqualTo(AlertState.CLEAR);
      assertThat(stateOf("under")).isNotEqualTo(AlertState.FIRING);
    }
    assertThat(stateOf("over")).isEqualTo(AlertState.FIRING);
    assertThat(stateOf("under")).isEqualTo(AlertState.CLEAR);
  }

  /** Bugs 5111 and 5256. */
  @Test
  void aShareOfTwoRecordedRatesPagesWithinThreeMinutes() {
    rules.add(
        "slow", "sum(rate(requests{k=\"slow\"}[6h]))", new TreeMap<>(), Duration.ofMinutes(1));
    rules.add("all", "sum(rate(requests[6h]))", new TreeMap<>(), Duration.ofMinutes(1));
    serve(100, 1);
    putRule("q", "slow / all > 0.09");
    serve(100, BEATS_OF_THREE_MINUTES);

    assertThat(stateOf("q")).isEqualTo(AlertState.FIRING);
  }

  /** Bugs 5105 and 5263. */
  @Test
  void aNamesStepsOutlastEachEditOfItsIntervalUntilTheyLeaveTheWindow() {
    showLoad(900);
    putPeak("2s");
    fleet.runBeats(20);
    showLoad(300);
    fleet.runBeats(10);
    for (String interval : List.of("4s", "2s", "15s")) {
      putPeak(interval);
      for (Answer answer : fleet.answers("q", 20)) {
        assertThat(answer.result().alert()).isNotEqualTo(AlertState.CLEAR);
      }
      assertThat(stateOf("q")).isEqualTo(AlertState.FIRING);
    }
    fleet.world.coordinators().forEach(host -> host.kill());
    fleet.world.coordinators().forEach(host -> host.start());
    fleet.runBeats(20);
    assertThat(stateOf("q")).isEqualTo(AlertState.FIRING);

    fleet.runBeats(4 * BEATS_OF_THREE_MINUTES);
    assertThat(stateOf("q")).isEqualTo(AlertState.CLEAR);
    assertThat(fleet.latest("q").result().status()).isEqualTo(Status.BOUNDED);
  }

  /** Bug 5112. */
  @Test
  void aSubquerysStepsOutlastATurnToItsFallback() {
    showLoad(900);
    fleet.put(
        "q",
        "max_over_time(sum(load)[1d:2s]) > 600"
            + AS_RULE
            + " recorded (total) else (max_over_time((sum(load) or sum(total))[1d:2s]) > 600)");
    fleet.runBeats(20);
    showLoad(300);
    fleet.runBeats(10);
    fleet.show(fleet.addServer("giver", "ams"), "total", "k", Map.of("a", 1.0));

    for (Answer answer : fleet.answers("q", 40)) {
      assertThat(answer.result().alert()).isNotEqualTo(AlertState.CLEAR);
    }
    assertThat(
            requireNonNull(
                    fleet.world.coordinators().get(0).coordinatorApi().catalog().queries().get("q"))
                .query()
                .usesFallback())
        .isTrue();
    assertThat(stateOf("q")).isEqualTo(AlertState.FIRING);
  }

  /** Bug 5106. */
  @Test
  void aQueryThatIsPutDirectlyLeavesNothingInARulesName() {
    showLoad(300);
    putPeak("2s");
    fleet.put("trial", "max_over_time((9 * sum(load))[10m:2s] as \"total\") > 600" + AS_RULE);
    fleet.runBeats(20);
    fleet.submit(new Command.DeleteQuery("trial"));
    fleet.runBeats(20);

    assertThat(stateOf("q")).isEqualTo(AlertState.CLEAR);
  }

  /** Bug 5113. */
  @Test
  void aRuleThatIsRolledBackFiresButIsNotBoundedAcrossTheTimeBetween() {
    String rule = "avg_over_time(sum(load{})[10m:2s]) > 600" + AS_RULE;
    showLoad(900);
    fleet.put("q", rule);
    fleet.runBeats(20);
    fleet.put("q", rule.replace("{}", "{k=\"b\"}"));
    fleet.runBeats(BEATS_OF_THREE_MINUTES);
    fleet.put("q", rule);
    fleet.runBeats(10);

    assertThat(fleet.latest("q").result())
        .extracting(Result::alert, Result::status)
        .containsExactly(AlertState.FIRING, Status.WIDENED);
  }

  /** Bugs 5255 and 6250. */
  @Test
  void theRatioOfAnIdleServiceHasSteps() {
    String ratio = "((sum(rate(requests{k=\"slow\"}[10s])) / sum(rate(requests[10s])))[20s:2s])";
    serve(0, 20);
    fleet.put("absent", "absent_over_time" + ratio + " > 0" + AS_RULE);
    fleet.put("counted", "count_over_time" + ratio + " > 5" + AS_RULE);
    serve(0, 30);

    assertThat(stateOf("absent")).isEqualTo(AlertState.CLEAR);
    assertThat(stateOf("counted")).isEqualTo(AlertState.FIRING);
  }

  private void putPeak(String interval) {
    fleet.put(
        "q",
        "max_over_time(sum(load)[10m:" + interval + "] as \"total\") > 600" + AS_RULE,
        OF_RULE);
  }

  private void putRule(String id, String rule) {
    fleet.put(
        id,
        rules.writtenOut(rule, new TreeMap<>(), Duration.ofMinutes(1), /* rewritesRates= */ true)
            + AS_RULE);
  }

  private AlertState stateOf(String id) {
    return requireNonNull(fleet.latest(id).result().alert());
  }

  private void showLoad(double load) {
    fleet.show(server, "load", "k", Map.of("a", load));
  }

  private void serve(double perBeat, int beats) {
    for (int beat = 0; beat < beats; beat++) {
      served += perBeat;
      fleet.show(
          server,
          "requests",
          "k",
          Map.of("fast", 0.9 * served, "slow", 0.1 * served, "failed", 0.0));
      fleet.runBeats(1);
    }
  }
}
