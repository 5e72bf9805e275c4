package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.simulation.world.SourceHost;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sums by a label whose values come, go or stop being numbers. */
class ChangingKeysTest {
  private final ExporterFleet fleet = new ExporterFleet(1);
  private final List<SourceHost> servers =
      IntStream.range(0, 4).mapToObj(n -> fleet.addServer("s" + n, "site" + n % 2)).toList();

  @Test
  void aRankingWhoseLeadersVanishListsTheNextAtOnce() {
    IntToDoubleFunction errors = customer -> customer < 9 ? 20 - 0.1 * customer : 1;
    showAtAll(IntStream.range(0, 30), errors);
    fleet.put("top", "topk(3, sum by (customer) (errors)) within 1% or 50");
    fleet.runBeats(12);

    showAtAll(IntStream.concat(IntStream.of(0), IntStream.range(9, 30)), errors);

    assertThat(fleet.answers("top", 6)).allSatisfy(answer -> assertHasLeaders(answer, 3));
  }

  @Test
  void aRankingOfFewerGroupsThanItAsksForIsBounded() {
    showAtAll(IntStream.range(0, 2), customer -> 10 + customer);
    fleet.put("top", "topk(3, sum by (customer) (errors)) within 1% or 50");
    fleet.runBeats(2);

    assertThat(fleet.answers("top", 12)).allSatisfy(answer -> assertHasLeaders(answer, 2));
  }

  /** An exception in a plan ends the simulation. */
  @Test
  void aRankingIsStillPlannedAfterSomeBeatsOfNaN() {
    IntToDoubleFunction errors = customer -> 1000.0 / (1 + customer);
    showAtAll(IntStream.range(0, 200), errors);
    fleet.put("top", "topk(1, sum by (customer) (errors)) within 2%");
    fleet.runBeats(10);

    showAtAll(IntStream.range(0, 200), n -> n < 10 ? Double.NaN : errors.applyAsDouble(n));
    fleet.runBeats(10);
    showAtAll(IntStream.range(0, 200), errors);

    assertThat(fleet.answers("top", 20)).allSatisfy(answer -> assertHasLeaders(answer, 1));
  }

  @Test
  void aCoordinatorForgetsKeysThatHaveGone() {
    fleet.put("each", "sum by (customer) (errors) within 1");
    replaceKeys(0, 100);
    long early = Footprint.of(fleet.world.coordinators().get(0));

    replaceKeys(100, 400);

    assertThat(fleet.latest("each").status()).isEqualTo(Status.BOUNDED);
    assertThat(Footprint.of(fleet.world.coordinators().get(0))).isLessThan(early * 3 / 2);
  }

  private void replaceKeys(int fromBeat, int toBeat) {
    for (int beat = fromBeat; beat < toBeat; beat++) {
      showAtAll(IntStream.range(10 * beat, 10 * beat + 20), customer -> 0);
      fleet.runBeats(1);
    }
  }

  private void showAtAll(IntStream customers, IntToDoubleFunction errors) {
    Map<String, Double> values = new LinkedHashMap<>();
    customers.forEach(customer -> values.put("c" + customer, errors.applyAsDouble(customer)));
    servers.forEach(server -> fleet.show(server, "errors", "customer", values));
  }

  private static void assertHasLeaders(Answer answer, int leaders) {
    assertThat(answer.status()).isEqualTo(Status.BOUNDED);
    assertThat(answer.result().ranking()).hasSize(leaders);
  }
}
