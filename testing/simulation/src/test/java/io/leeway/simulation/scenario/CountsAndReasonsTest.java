package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.simulation.world.SourceHost;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An answer counts its members and gives its reason truly (bug 1682). */
class CountsAndReasonsTest {
  @Test
  void aMeanMissesALenderThatOnlyItsCountLacks() {
    ExporterFleet fleet = fleetWithLoad();
    fleet.show(addToPool(fleet, "a", "x"), "load", "core", Map.of("0", 1.0));
    fleet.show(fleet.addServer("b", "fra"), "load", "pool", Map.of("x", 3.0));
    fleet.put("total", "sum by (pool) (load) within 1");
    fleet.runBeats(3);
    fleet
        .world
        .network()
        .corrupt(
            fleet.world.relaysOf("fra").get(0),
            message -> message instanceof ExpressionOrder ? List.of() : List.of(message));

    fleet.put("mean", "avg by (pool) (load) within 1");
    fleet.runBeats(3);

    assertThat(fleet.latest("total").status()).isEqualTo(Status.BOUNDED);
    assertThat(fleet.latest("mean").groups())
        .extracting(group -> group.result().missing())
        .containsExactly(1);
  }

  @Test
  void aServerWithNoneOfOneTermIsAMemberIfAnotherTermMissesItsTwin() {
    ExporterFleet fleet = fleetWithLoad();
    fleet.show(addToPool(fleet, "a", "x"), "load", "core", Map.of("0", 1.0));
    fleet.show(addToPool(fleet, "b", "y"), "load", "core", Map.of("0", 1.0));
    fleet.show(addToPool(fleet, "c", "x"), "other", "core", Map.of("0", 1.0));
    fleet.put("both", "sum(load{pool='x'}) + sum(load{pool='y'}) within 1");
    fleet.runBeats(6);
    SourceHost twin = addToPool(fleet, "c", "y");
    fleet.runBeats(2);
    twin.kill();

    assertThat(fleet.answers("both", 10))
        .filteredOn(answer -> answer.missing() > 0)
        .isNotEmpty()
        .extracting(Answer::members)
        .containsOnly(3);
  }

  @Test
  void anAlertDeniesNoSeriesThatMayExist() {
    KeyedSummary perhaps = KeyedSummary.of(KeyedValue.perhaps(Key.NONE, 1, 1));
    TermSummary summary = new TermSummary(1, Combination.SUM, perhaps, Double.NaN, true, List.of());
    TermResult result = new TermResult(0, 1, summary, MissingMembers.NONE, true, perhaps, perhaps);
    Query query = Query.parse("abs(sum(rate(errors[1m])) > 5) > 0");
    List<TermResult> terms = Collections.nCopies(query.expression().terms().size(), result);

    Evaluation evaluation = Evaluation.of(query, terms, 1, true, new WorkMeter(1_000_000));

    assertThat(evaluation.result().reason()).isEqualTo(Reason.TOO_WIDE);
  }

  private static ExporterFleet fleetWithLoad() {
    ExporterFleet fleet = new ExporterFleet(1);
    fleet.declare(new Metric("load", "", 0, 100, 1));
    return fleet;
  }

  private static SourceHost addToPool(ExporterFleet fleet, String id, String pool) {
    return fleet.addServer(id, "ams", config -> config.label("pool", pool));
  }
}
