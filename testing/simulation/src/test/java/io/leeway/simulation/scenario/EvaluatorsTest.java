package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.Workers;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedThread;
import io.leeway.simulation.world.Wiretap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Coordinators that answer their queries of series on further threads. */
class EvaluatorsTest {
  private final SeriesCluster threaded = new SeriesCluster(2, Workers.NONE);
  private final ScenarioCluster cluster = threaded.cluster;
  private final CoordinatorHost first = cluster.world.coordinators().get(0);

  @Test
  void aPausedEvaluatorHoldsUpOnlyItsOwnLotAndOnlyUntilThatIsTakenBack() {
    Set<String> all = boundedAtNextBeat();
    assertThat(all).hasSize(cluster.catalog().queries().size());

    Runnable resume = first.evaluators().get(0).pause();
    Set<String> meanwhile = boundedAtNextBeat();
    assertThat(meanwhile).hasSizeLessThan(all.size()).contains("all");
    assertThat(meanwhile).anyMatch(id -> id.contains("-"));

    cluster.run(2 * BEAT_US);
    assertThat(boundedAtNextBeat()).isEqualTo(all);

    resume.run();
    for (int beat = 0; beat < 3; beat++) {
      assertThat(boundedAtNextBeat()).isEqualTo(all);
    }
    first.evaluators().get(0).pause();
    assertThat(boundedAtNextBeat()).as("it has its lot again").isEqualTo(meanwhile);
  }

  @Test
  void theQueriesThatPickFromASharedTermGetAnEvaluatorOfTheirOwn() {
    ScenarioCluster wide = new SeriesCluster(4, Workers.NONE).cluster;
    CoordinatorHost host = wide.world.coordinators().get(0);
    assertThat(host.evaluators()).hasSize(3);

    for (int customer = 20; customer > 0; customer--) {
      wide.put("c" + customer, "sum(sessions{customer='c%d'}) within 5%%".formatted(customer));
      wide.run(SECOND_US / 10);
    }
    wide.run(6 * BEAT_US);
    assertThat(host.evaluators()).hasSize(4);

    host.evaluators().get(3).pause();
    wide.runPastBeat(-SECOND_US / 10);
    assertThat(wide.run(BEAT_US))
        .filteredOn(told -> told.by() == host)
        .extracting(told -> told.answer().query())
        .contains("by", "top", "sum-a")
        .doesNotContain("c1");
  }

  /** Bug 5315. No agent can replay a window's beats, so only the row has the wait. */
  @Test
  void aWaitThatIsTakenBackGoesOnFromItsRow() {
    List<Runnable> resumes = pauseAllEvaluators();
    cluster.run(4 * BEAT_US);
    cluster.put("slow", "max_over_time(sum(sessions)[6s:2s]) > -1 for 60s allow partial windows");
    cluster.run(8 * BEAT_US);
    resumes.forEach(Runnable::run);
    cluster.run(20 * BEAT_US);

    pauseAllEvaluators();
    cluster.run(20 * BEAT_US);

    assertThat(cluster.catalog().pages().of("slow").values()).anyMatch(Page::isActive);
  }

  @Test
  void aWaitPausesWhileAShortWindowHasLostAllItsSteps() {
    cluster.put("short", "max_over_time(sum(sessions)[4s:2s]) > -1 for 60s allow partial windows");
    cluster.put("long", "max_over_time(sum(sessions)[12s:2s]) > -1 for 60s allow partial windows");
    cluster.run(28 * BEAT_US);

    pauseAllEvaluators();
    cluster.run(20 * BEAT_US);

    assertThat(cluster.catalog().pages().of("long").values()).anyMatch(Page::isActive);
    assertThat(cluster.catalog().pages().of("short").values()).anyMatch(Page::isActive);
  }

  private List<Runnable> pauseAllEvaluators() {
    return cluster.world.coordinators().stream()
        .flatMap(host -> host.evaluators().stream())
        .map(SimulatedThread::pause)
        .toList();
  }

  @Test
  void anEvaluatorThatStaysStuckIsDismissedForGood() {
    Set<String> all = boundedAtNextBeat();
    SimulatedThread stuck = first.evaluators().get(0);
    Runnable resume = stuck.pause();
    cluster.run(35 * BEAT_US);
    resume.run();
    cluster.run(3 * BEAT_US);

    stuck.pause();
    assertThat(boundedAtNextBeat()).isEqualTo(all);
  }

  @Test
  void anAnswerToAFormerExpressionIsDroppedHoweverLateItComes() {
    cluster.runPastBeat(-SECOND_US / 10);
    List<Runnable> resumes = first.evaluators().stream().map(SimulatedThread::pause).toList();
    cluster.run(SECOND_US / 2);
    cluster.put("sum-a", "max(sessions{site=\"a\"}) within 1%");
    cluster.run(SECOND_US / 10);
    long revision = requireNonNull(cluster.catalog().queries().get("sum-a")).revision();
    resumes.forEach(Runnable::run);

    assertThat(answersAtFirst(cluster.run(3 * BEAT_US)))
        .filteredOn(answer -> answer.query().equals("sum-a"))
        .allMatch(answer -> answer.revision() == revision)
        .anyMatch(answer -> answer.status() == Status.BOUNDED);
  }

  @Test
  void anAlertPagesAndEndsItsPage() {
    cluster.put("many", "sum(sessions{site=\"a\"}) > 5000 for 3s");
    cluster.run(3 * BEAT_US);
    threaded.show("a9", 9_000);
    assertThat(answersAtFirst(cluster.run(6 * BEAT_US)))
        .anyMatch(answer -> answer.result().alert() == AlertState.FIRING);
    assertThat(cluster.catalog().pages().of("many").values()).anyMatch(Page::isActive);

    threaded.show("a9", 10);
    cluster.run(4 * BEAT_US);
    assertThat(cluster.catalog().pages().of("many").values()).noneMatch(Page::isActive);
  }

  /** Bug 3621. The alert fires before its lot is taken back, or else before it is given again. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPageWithoutARowOutlastsItsAlertsChangesOfThread(boolean firesAtEvaluator) {
    cluster.put("many", "sum(sessions{site=\"a\"}) > 5000");
    cluster.run(3 * BEAT_US);
    Runnable restore = cluster.world.log().impair((host, way) -> true, Conditions.CUT);
    if (firesAtEvaluator) {
      fireBriefly();
    }
    List<Runnable> resumes =
        cluster.world.coordinators().stream()
            .flatMap(host -> host.evaluators().stream())
            .map(SimulatedThread::pause)
            .toList();
    cluster.run(4 * BEAT_US);
    if (!firesAtEvaluator) {
      fireBriefly();
    }
    assertThat(first.coordinatorApi().rowlessPagesOf("many")).hasSize(1);

    resumes.forEach(Runnable::run);
    for (int beat = 0; beat < 3; beat++) {
      assertThat(boundedAtNextBeat()).contains("many");
      assertThat(first.coordinatorApi().rowlessPagesOf("many")).hasSize(1);
    }

    restore.run();
    for (int step = 0; step < 1_000 && !hasActiveRow("many"); step++) {
      cluster.run(BEAT_US / 100);
    }
    assertThat(hasActiveRow("many")).isTrue();
    cluster.run(4 * BEAT_US);
    assertThat(hasActiveRow("many")).isFalse();
    assertThat(first.coordinatorApi().rowlessPagesOf("many")).isEmpty();
    first.evaluators().forEach(SimulatedThread::pause);
    assertThat(boundedAtNextBeat()).as("an evaluator has it again").doesNotContain("many");
  }

  /** Bug 5306. */
  @Test
  void aPageWithoutARowOutlastsTheDismissalOfItsEvaluator() {
    cluster.put("many", "sum(sessions{site=\"a\"}) > 5000");
    cluster.run(3 * BEAT_US);
    Runnable restore = cluster.world.log().impair((host, way) -> true, Conditions.CUT);
    fireBriefly();
    cluster.world.coordinators().forEach(host -> host.evaluators().forEach(SimulatedThread::pause));
    cluster.run(35 * BEAT_US);
    assertThat(first.coordinatorApi().rowlessPagesOf("many")).hasSize(1);

    restore.run();
    cluster.run(8 * BEAT_US);
    assertThat(cluster.catalog().pages().ends().all()).hasSize(1);
  }

  @Test
  void aClusterOfGaugesStartsNone() {
    ScenarioCluster ofGauges = new ScenarioCluster(world -> world.setEvaluators(() -> 2));

    assertThat(ofGauges.world.coordinators()).allMatch(host -> host.evaluators().isEmpty());
  }

  @Test
  void oneThatStartsLateKnowsWhatTheMissingLastReported() {
    cluster.put("sum", "sum(sessions) within 5% tolerate 3 missing");
    cluster.run(2 * BEAT_US);
    threaded.kill("b9");
    cluster.run(4 * BEAT_US);
    CoordinatorHost late = cluster.addCoordinator();
    cluster.run(6 * BEAT_US);

    assertThat(late.evaluators()).hasSize(2);
    assertThat(cluster.read(late, "sum").result().actOn())
        .isNotNull()
        .isEqualTo(cluster.read(first, "sum").result().actOn());
  }

  @Test
  void aFreshReadIsAnswered() {
    long[] instantUs = new long[1];
    first.request(api -> instantUs[0] = api.refresh("sum-b").orElseThrow());

    assertThat(answersAtFirst(cluster.run(SECOND_US / 2)))
        .filteredOn(answer -> answer.query().equals("sum-b"))
        .anyMatch(one -> one.timestampUs() == instantUs[0] && one.status() == Status.BOUNDED);
  }

  @Test
  void thePeersAreSentNoMorePartials() {
    assertThat(bytesOfPartials(cluster))
        .isLessThanOrEqualTo(bytesOfPartials(new SeriesCluster(0, Workers.NONE).cluster) * 11 / 10);
  }

  private void fireBriefly() {
    threaded.show("a9", 9_000);
    cluster.run(3 * BEAT_US);
    threaded.show("a9", 10);
    cluster.run(4 * BEAT_US);
  }

  private boolean hasActiveRow(String alert) {
    return cluster.catalog().pages().of(alert).values().stream().anyMatch(Page::isActive);
  }

  private static long bytesOfPartials(ScenarioCluster cluster) {
    long[] total = new long[1];
    cluster
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onArrived(Host from, Host to, Message message, int bytes) {
                total[0] += message instanceof Partial ? bytes : 0;
              }
            });
    cluster.run(12 * BEAT_US);
    return total[0];
  }

  /** Returns the queries that the first coordinator bounds in time at the next beat. */
  private Set<String> boundedAtNextBeat() {
    cluster.runPastBeat(-1_000);
    long beatUs = cluster.nowUs() + 1_000;
    return answersAtFirst(cluster.run(BEAT_US - SECOND_US / 2)).stream()
        .filter(answer -> answer.timestampUs() == beatUs && answer.status() == Status.BOUNDED)
        .map(Answer::query)
        .collect(Collectors.toSet());
  }

  private List<Answer> answersAtFirst(List<Told> told) {
    return told.stream().filter(one -> one.by() == first).map(Told::answer).toList();
  }
}
