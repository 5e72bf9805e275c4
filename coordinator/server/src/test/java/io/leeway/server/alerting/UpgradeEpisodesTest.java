package io.leeway.server.alerting;

import static io.leeway.coordinator.answer.AlertState.CLEAR;
import static io.leeway.coordinator.answer.AlertState.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.protocol.wire.Versions;
import io.leeway.server.alerting.ScriptedCluster.Heard;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The catalog cannot keep episodes yet. Server b is at fault, and z has long been dead. */
class UpgradeEpisodesTest {
  private final ScriptedCluster cluster =
      new ScriptedCluster("max(load) > 500 tolerate 3 missing", 6, Versions.V6 - 1);

  @Test
  void whatFiredDuringAnUpgradeIsRecordedOnceItIsFinished() {
    fireAndFallSilent();
    assertThat(cluster.openEpisodes()).isEmpty();

    cluster.finishUpgrade();
    beat(Set.of("b", "z"), false);
    cluster.restart(0);

    assertThat(beat(Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
    assertThat(beat(Set.of("z"), false)).isEqualTo(CLEAR);
  }

  @Test
  void whatHasEndedDuringTheUpgradeIsNot() {
    fireAndFallSilent();
    beat(Set.of("z"), false);

    cluster.finishUpgrade();

    assertThat(beat(Set.of("b", "z"), false)).isEqualTo(CLEAR);
    assertThat(cluster.openEpisodes()).isEmpty();
  }

  @Test
  void theFirstAnswerThatOverlooksAPageHasAlertmanagerReadAgain() {
    cluster.havePage(Map.of());
    cluster.nextBeat();
    cluster.node(0).answer(List.of(new Heard(Map.of(), Set.of("a", "b", "c", "z"), false)));
    cluster.node(0).send();
    assertThat(cluster.node(0).overlooksAPage()).isFalse();

    beat(Set.of("b", "z"), false);
    assertThat(cluster.node(0).overlooksAPage()).isTrue();

    cluster.node(0).send();
    assertThat(cluster.node(0).overlooksAPage()).isFalse();
  }

  @Test
  @ExpectedToFail("Bug 1200: a catalog of version 5 does not say which alerts have fired")
  void aCoordinatorThatStartsDuringTheUpgradeWaitsForTheServerToo() {
    fireAndFallSilent();
    cluster.restart(0);

    assertThat(beat(Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
  }

  private void fireAndFallSilent() {
    beat(Set.of("z"), true);
    assertThat(beat(Set.of("b", "z"), false)).isEqualTo(UNKNOWN);
  }

  private AlertState beat(Set<String> missing, boolean holds) {
    cluster.nextBeat();
    AlertState state = cluster.node(0).answer(missing, holds);
    cluster.settle();
    return state;
  }
}
