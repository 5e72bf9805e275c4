package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.simulation.truth.GaugeFormula;
import io.leeway.simulation.truth.GaugeFormula.Operation;
import io.leeway.simulation.world.SourceHost;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The invariants must reject an answer that excuses itself by a fault that never happened. */
class ForgedAnswersTest {
  private static final AlertDecision FIRING = new AlertDecision(AlertState.FIRING, Basis.REPORTED);

  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aWaitMayNotLeaveOutAFailureThatItsAgentsCanRecall() {
    scene.startRun("a3", "a", 1, 900);
    scene.put("hot", "max(load) > 500 for 20s");

    assertRejectsAFiringAcrossADip();
  }

  @Test
  void norMayTheWaitOfAFormula() {
    scene.startRun("a3", "a", 1, 900);
    scene.put(
        "hot", new GaugeFormula("max(load)", Operation.DIFFERENCE, "min(load)"), " > 500 for 20s");

    assertRejectsAFiringAcrossADip();
  }

  @Test
  void anAnswerMayNotBlameAZoneThatWasHeard() {
    Answer forged =
        nextAnswerTo("all")
            .withUnheardZones(List.of("a"))
            .withLateZone(
                requireNonNull(scene.catalog().queries().get("all")).query(), labels -> true);

    assertThatThrownBy(() -> scene.check(forged)).hasMessageContaining("a, which was heard");
  }

  /** The forged firing is that of bug 3240. */
  @Test
  void spikesMayNotAddUpBecauseABystanderHadNoSample() {
    scene.put("hot", "max(load) > 500 for 20s tolerate 1 missing");

    assertRejectsAFiringOfSpikes();
  }

  @Test
  void norMayThoseOfAFormula() {
    scene.put(
        "hot", new GaugeFormula("max(load)", Operation.DIFFERENCE, "min(load)"), " > 500 for 20s");

    assertRejectsAFiringOfSpikes();
  }

  private void assertRejectsAFiringOfSpikes() {
    scene.startRun("a3", "a", 1);
    scene.startRun("b3", "b", 1);
    scene.startRun("b4", "b", 1);
    scene.run(15 * BEAT_US);
    for (int spike = 0; spike < 5; spike++) {
      scene.set("a3", 100);
      scene.set("b3", Double.NaN);
      scene.set("b4", Double.NaN);
      scene.run(5 * BEAT_US);
      scene.set("a3", 900);
      scene.set("b3", 100);
      scene.set("b4", 100);
      scene.run(3 * BEAT_US);
    }
    Answer forged = nextAnswerTo("hot").withAlerts(group -> FIRING, rest -> FIRING);

    assertThatThrownBy(() -> scene.checkAsNext(forged)).hasMessageContaining("wrongly FIRING");
  }

  @Test
  void anEarlierRunsGoodbyeDoesNotTakeOutALivingServer() {
    SourceHost first = scene.startRun("a3", "a", 1);
    scene.run(5 * BEAT_US);
    first.source().leave();
    scene.run(5 * BEAT_US);
    scene.scrap("a3");
    scene.startRun("a3", "a", 1);
    scene.run(5 * BEAT_US);

    assertThatThrownBy(() -> scene.check(amending("a3", record -> null)))
        .hasMessageContaining("leaves out");
  }

  @Test
  void aTwinDoesNotTakeTheRecordOfARunThatIsHeard() {
    scene.startRun("a3", "a", 1);
    scene.run(5 * BEAT_US);
    Map<String, String> labels = scene.startRun("a3", "a", 2).config().labels();
    scene.run(5 * BEAT_US);

    assertThatThrownBy(() -> scene.check(amending("a3", record -> record.withLabels(labels))))
        .hasMessageContaining("changes the record");
  }

  /** Returns the latest roster with another record of a server, or with none. */
  private Roster amending(String id, Function<Member, @Nullable Member> change) {
    Roster roster = scene.catalog().rosters().latest();
    Zone zone = requireNonNull(scene.catalog().rosters().zoneOf(id));
    SortedMap<String, @Nullable Member> changes = new TreeMap<>();
    changes.put(id, change.apply(zone.member(zone.positionOf(id))));
    long version = roster.version() + 1;
    return roster.derived(
        version, List.of(zone.next(version, changes, new BitSet(), zone.maintenance())));
  }

  private void assertRejectsAFiringAcrossADip() {
    scene.run(15 * BEAT_US);
    scene.set("a3", 100);
    scene.run(BEAT_US);
    scene.set("a3", 900);
    scene.run(8 * BEAT_US);
    Answer forged = nextAnswerTo("hot").withAlerts(group -> FIRING, rest -> FIRING);

    assertThatThrownBy(() -> scene.check(forged)).hasMessageContaining("wrongly FIRING");
  }

  private Answer nextAnswerTo(String query) {
    return answersTo(query, scene.run(BEAT_US)).get(0);
  }
}
