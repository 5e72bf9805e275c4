package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.coordinator.terms.TermStatistics;
import io.leeway.link.evidence.LastReport;
import io.leeway.model.roster.Zone;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** What a coordinator keeps for longer than a beat must not lead to all that the beat had. */
class RetainedHeapTest {
  /** A term that is shed keeps its result for as long as that lasts. */
  @Test
  void aResultThatIsKeptForPlanningHoldsNoZoneAndNoLastReport() {
    SeriesCluster series = new SeriesCluster(2, Workers.NONE);
    series.kill("b9");
    series.cluster.run(4 * BEAT_US);

    Object coordinator = series.cluster.world.coordinators().get(0).coordinatorApi();
    List<TermResult> kept =
        new ObjectGraph(List.of(coordinator), object -> false)
            .all(TermStatistics.class::isInstance).stream()
                .map(statistics -> ((TermStatistics) statistics).latest())
                .filter(Objects::nonNull)
                .toList();

    assertThat(kept).anyMatch(result -> result.missing() > 0);
    ObjectGraph held = new ObjectGraph(kept, object -> false);
    assertThat(held.all(object -> object instanceof LastReport || object instanceof Zone))
        .map(held::pathTo)
        .isEmpty();
  }
}
