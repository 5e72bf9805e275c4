package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whoever should count and does not is named as missing, with the true reason, and nobody else. */
class UncountedServersTest {
  private final ScenarioCluster scene = new ScenarioCluster();

  /** One owner's partials cover its zones, and have no summaries. */
  @Test
  void theMembersOfAZoneWithoutASummaryAreNamedAndCountedOnce() {
    scene.put("ratio", "sum(load{site=~\"a|b\"}) / sum(load) within 1% tolerate 6 missing");
    scene.run(3 * BEAT_US);
    CoordinatorHost owner = scene.ownerOf("a");
    scene
        .world
        .network()
        .corrupt(
            owner,
            sent ->
                List.of(
                    sent instanceof Partial partial
                        ? new Partial(
                            partial.instantUs(),
                            partial.rosterVersion(),
                            partial.first(),
                            partial.zones(),
                            List.of())
                        : sent));
    List<String> itsSources =
        Stream.of("a", "b", "c", "d")
            .filter(site -> scene.ownerOf(site) == owner)
            .flatMap(site -> Stream.of(site + 1, site + 2))
            .toList();
    scene.run(BEAT_US);

    List<Told> byOthers =
        scene.run(3 * BEAT_US).stream().filter(told -> told.by() != owner).toList();
    assertThat(answersTo("ratio", byOthers))
        .isNotEmpty()
        .allSatisfy(
            answer -> {
              assertThat(answer.missing()).isEqualTo(itsSources.size());
              assertThat(answer.missingSources()).containsExactlyInAnyOrderElementsOf(itsSources);
            });
  }

  @Test
  @ExpectedToFail("Bug 212: a server counts only from a beat at least a second after it applies")
  void aServerWhoseEnrolmentIsPendingIsNotLeftOutOfABoundedAnswer() {
    scene.runPastBeat(BEAT_US - SECOND_US / 2);
    scene.startRun("a3", "a", 1);

    assertThat(answersTo("all", scene.run(4 * BEAT_US)))
        .isNotEmpty()
        .noneMatch(answer -> answer.status() == Status.BOUNDED && answer.members() < 9);
  }

  @Test
  @ExpectedToFail("Bug 612: time that a report waits inside its relay counts against the lease")
  void aServerIsNotCalledSilentBecauseItsRelayReadItsReportLate() {
    scene.runPastBeat(BEAT_US - 10_000);
    List<Runnable> resumes = scene.world.relaysOf("a").stream().map(Host::pause).toList();
    scene.run(270_000);
    resumes.forEach(Runnable::run);

    assertThat(answersTo("a", scene.run(2 * BEAT_US)))
        .isNotEmpty()
        .noneMatch(answer -> answer.reason() == Reason.SOURCE_SILENT);
  }
}
