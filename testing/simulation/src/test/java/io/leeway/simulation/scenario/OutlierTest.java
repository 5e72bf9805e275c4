package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.Answer;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutlierTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  @Test
  void aSilentOutlierIsRememberedThroughAFailoverAndAChangeOfItsZone() {
    scene.runPastBeat(-100_000);
    scene.set("a2", 60_000);
    scene.run(400_000);
    scene.source("a2").kill();
    scene.ownerOf("a").kill();
    scene.source("a1").kill();
    scene.submit(new Command.Retire(List.of("a1")));

    assertThat(
            scene.run(8 * BEAT_US).stream()
                .map(Told::answer)
                .filter(answer -> answer.query().equals("all"))
                .map(Answer::range)
                .filter(Objects::nonNull))
        .isNotEmpty()
        .allMatch(range -> range.hi() == Double.POSITIVE_INFINITY && range.lo() >= 0);
  }

  /** The new limit counts from the next beat, and until then a query is answered by the old. */
  @ParameterizedTest
  @CsvSource({"500, 900", "900, 500"})
  void aValueBeyondEitherLimitIsRememberedWhileTheLimitChanges(double before, double after) {
    Timetable timetable = new Timetable(20 * SECOND_US);
    scene.submit(new Command.Configure(new Settings(timetable, 0)));
    scene.startWithLimit("a3", "a", before, 800);
    scene.put("often", "sum(load) within 10% every 300ms");
    scene.run(timetable.beatAfter(scene.nowUs() + 3 * timetable.beatUs()) - scene.nowUs());
    scene.run(SECOND_US);

    scene.source("a3").kill();
    scene.startWithLimit("a3", "a", after, 800);
    scene.run(5 * SECOND_US);
    scene.source("a3").kill();

    assertThat(
            scene.run(timetable.beatUs()).stream()
                .map(Told::answer)
                .filter(answer -> answer.query().equals("often") && answer.missing() > 0)
                .filter(answer -> answer.timestampUs() < timetable.beatAtOrBefore(scene.nowUs()))
                .map(Answer::range))
        .isNotEmpty()
        .allMatch(range -> range.hi() == Double.POSITIVE_INFINITY);
  }
}
