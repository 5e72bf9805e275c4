package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Page;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Timetable;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every coordinator follows a wait, and one of them records how far it has come. */
class WaitRecordsTest {
  private static final long BEAT_US = Timetable.DEFAULT.beatUs();

  private final ScriptedCluster cluster = new ScriptedCluster("max(load) > 500 for 20s", 6);

  @BeforeEach
  void beginAWait() {
    cluster.restartAs(1, "c2");
    cluster.nextBeat();
    cluster.node(0).answer(Set.of(), true);
    cluster.node(1).answer(Set.of(), true);
    cluster.settle();
    cluster.nextBeat();
  }

  @Test
  void progressIsWrittenOnce() {
    int before = cluster.entries();

    cluster.node(1).answer(Set.of(), true);
    cluster.node(0).answer(Set.of(), true);
    cluster.settle();
    cluster.passWithinBeat(CatalogTimes.WAIT_LEFT_TO_ANOTHER_US);

    assertThat(cluster.entries()).isEqualTo(before + 1);
    assertThat(cluster.row().waited().heldUs()).isEqualTo(2 * BEAT_US);
  }

  @Test
  void anotherWritesItWithinTheBeatIfTheFirstDoesNot() {
    cluster.node(1).answer(Set.of(), true);
    cluster.settle();
    cluster.passWithinBeat(CatalogTimes.WAIT_LEFT_TO_ANOTHER_US);

    assertThat(cluster.row().waited().heldUs()).isEqualTo(2 * BEAT_US);
  }

  @Test
  void aFailureThatLostToProgressIsWrittenAgainAtOnce() {
    cluster.node(0).answer(Set.of(), true);
    cluster.node(1).answer(Set.of(), false);
    cluster.settle();

    assertThat(cluster.row().phase()).isEqualTo(Page.Phase.GONE);
  }
}
