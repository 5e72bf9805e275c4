package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Reason;
import io.leeway.simulation.scenario.LoadedCluster.Beat;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.link.evidence.Plan;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import io.leeway.coordinator.answer.Answer;
import org.junit.jupiter.api.Test;

/** A beat that is late must cost no more than one that is on time. */
class LateBeatsTest {
  private static final int QUERIES = 1_000;
  private static final long STEP_US = 200;

  private final LoadedCluster loaded = new LoadedCluster();
  private final ScenarioCluster cluster = loaded.cluster;

  @Test
  void noQueryIsAnsweredWithoutTheZonesOfAnOwnerThatIsOnlyBusy() {
    CoordinatorHost slow = startWithOneSlowOwner();

    List<Beat> beats = loaded.run(3);

    assertThat(beats).as("queries of other zones go on").noneMatch(beat -> beat.usable().isEmpty());
    assertThat(answersBesides(slow, beats))
        .filteredOn(answer -> answer.query().startsWith("sum"))
        .isNotEmpty()
        .noneMatch(answer -> answer.reason() == Reason.ZONE_SILENT);
  }

  @Test
  void aZoneThatIsCutOffIsStillToldOf() {
    CoordinatorHost slow = startWithOneSlowOwner();
    cluster.impairUplink("a", Conditions.CUT);

    assertThat(answersBesides(slow, loaded.run(2)))
        .anyMatch(answer -> answer.reason() == Reason.ZONE_SILENT);
  }

  private CoordinatorHost startWithOneSlowOwner() {
    loaded.putSums("sum", "team", QUERIES);
    loaded.run(6);
    loaded.setStepUs(STEP_US);
    loaded.run(3);
    CoordinatorHost slow = cluster.ownerOf("a");
    slow.processor().setStepUs(6 * STEP_US);
    loaded.run(1);
    return slow;
  }

  private static Stream<Answer> answersBesides(CoordinatorHost slow, List<Beat> beats) {
    return beats.stream()
        .flatMap(beat -> beat.told().stream())
        .filter(told -> told.by() != slow)
        .map(Told::answer);
  }
}
