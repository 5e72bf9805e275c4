package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.frame.Feedback;
import io.leeway.coordinator.frame.PeerHeartbeat;
import io.leeway.coordinator.share.AnsweredQueries;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.PlanningTimes;
import io.leeway.protocol.time.SharingTimes;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.MessageCodec.Message;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Twelve coordinators, which share the queries. No client is watching any. */
class SharingTest {
  private static final int COORDINATORS = 12;

  private final ScenarioCluster scene = new ScenarioCluster();

  @BeforeEach
  void grow() {
    IntStream.range(scene.world.coordinators().size(), COORDINATORS)
        .forEach(unused -> scene.addCoordinator());
    scene.run(15 * BEAT_US);
  }

  @Test
  void eachQueryIsAnsweredOnceByAnOwnerOfItsMembers() {
    List<Told> told = scene.run(BEAT_US);

    assertThat(told)
        .extracting(one -> one.answer().query())
        .containsExactlyInAnyOrder("all", "a", "b", "c", "d");
    assertThat(told).allMatch(one -> one.answer().status() == Status.BOUNDED);
    assertThat(answerers(told, "a")).containsExactly(scene.ownerOf("a"));
  }

  @Test
  void twoCoordinatorsMakeAWindowsStepsAndAnyCanAnswerItAtOnce() {
    scene.put("w", "count_over_time(sum(load{site=\"a\"})[18s:1800ms]) within 1");
    scene.run(20 * BEAT_US);
    String hidden = scene.catalog().stepSources().ids().get(0);
    assertThat(answerers(scene.run(BEAT_US), hidden)).hasSize(2).contains(scene.ownerOf("a"));

    CoordinatorHost idle = withoutAnswers();
    idle.request(api -> api.keepAnswering(Set.of("w")));
    scene.run(2 * BEAT_US);

    assertThat(scene.read(idle, "w").range()).isEqualTo(Range.exactly(10));
  }

  @Test
  void anyCoordinatorGivesTheLatestAnswerAtOnce() {
    CoordinatorHost idle = withoutAnswers();
    List<Answer> read = new ArrayList<>();

    idle.request(api -> api.whenAnswered(Set.of("all"), () -> read.add(scene.read(idle, "all"))));
    scene.run(20_000);

    assertThat(read).extracting(Answer::status).containsExactly(Status.BOUNDED);
    assertThat(read.get(0).timestampUs())
        .isEqualTo(Timetable.DEFAULT.beatAtOrBefore(scene.nowUs()));
  }

  @Test
  void aQueryThatWasReadIsAnsweredThereForSomeMinutes() {
    CoordinatorHost idle = withoutAnswers();
    idle.request(api -> api.keepAnswering(Set.of("all")));

    scene.run(SharingTimes.KEEP_READ_US - 2 * BEAT_US);
    assertThat(answerers(scene.run(BEAT_US), "all")).contains(idle);
    scene.run(3 * BEAT_US);
    assertThat(answerers(scene.run(BEAT_US), "all")).doesNotContain(idle);
  }

  @Test
  void aNearReaderIsTheHomeUntilItsInterestLapses() {
    List<Host> owner = answerers(scene.run(BEAT_US), "all");
    CoordinatorHost idle = withoutAnswers();

    idle.request(api -> api.keepAnswering(Set.of("all")));
    scene.run(3 * BEAT_US);

    List<Told> told = scene.run(2 * PlanningTimes.BEATS_PER_TURN * BEAT_US);
    assertThat(answerers(told, "all")).containsExactly(idle);
    assertThat(answersTo("all", told)).allMatch(answer -> answer.status() == Status.BOUNDED);
    assertThat(idle.coordinatorApi().queriesAtHome()).isEmpty();
    assertThat(withoutAnswers().coordinatorApi().overview().answers())
        .containsEntry(Status.BOUNDED, 5);
    scene.run(SharingTimes.KEEP_READ_US);
    assertThat(answerers(scene.run(BEAT_US), "all")).isEqualTo(owner);
  }

  @Test
  void aReaderThatWasForgottenIsTheHomeAgainOnceItIsBack() {
    CoordinatorHost idle = withoutAnswers();
    idle.request(api -> api.keepAnswering(Set.of("all")));
    scene.run(3 * BEAT_US);

    Runnable resume = idle.pause();
    scene.run(6 * BEAT_US);
    scene.submit(new Command.Forget(idle.config().id()));
    scene.run(2 * BEAT_US);
    assertThat(scene.catalog().placement().coordinator(idle.config().id())).isNull();
    resume.run();
    scene.run(10 * BEAT_US);

    assertThat(scene.catalog().placement().isActive(idle.config().id())).isTrue();
    assertThat(withoutAnswers().coordinatorApi().overview().answers())
        .containsEntry(Status.BOUNDED, 5);
    assertThat(answerers(scene.run(BEAT_US), "all")).containsExactly(idle);
  }

  @Test
  void aFarReaderLeavesTheHomeWhereItIs() {
    List<Host> owner = answerers(scene.run(BEAT_US), "all");
    CoordinatorHost idle = withoutAnswers();
    scene.world.network().impair((from, to) -> from == idle, Conditions.delayed(30_000, 0));
    scene.run(20 * BEAT_US);

    idle.request(api -> api.keepAnswering(Set.of("all")));
    scene.run(3 * BEAT_US);

    assertThat(answerers(scene.run(BEAT_US), "all")).containsExactlyInAnyOrder(owner.get(0), idle);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void anAlertWhoseReaderIsItsHomeMissesNoBeatWhenEitherOfItsTwoDies(int victim) {
    scene.put("high", "max(load) > 5000 for 4s within 1");
    scene.run(2 * BEAT_US);
    CoordinatorHost idle = withoutAnswers();
    idle.request(api -> api.keepAnswering(Set.of("high")));
    scene.run(3 * BEAT_US);
    List<Host> both = answerers(scene.run(BEAT_US), "high");
    assertThat(both).hasSize(2).contains(idle);

    long killedUs = scene.nowUs();
    both.get(victim).kill();

    assertThat(
            answersTo("high", scene.run(4 * BEAT_US)).stream()
                .map(Answer::timestampUs)
                .filter(atUs -> atUs > killedUs)
                .distinct())
        .hasSize(4);
    assertThat(answerers(scene.run(BEAT_US), "high")).hasSize(2);
  }

  @Test
  void aReadJustAfterItsInterestHasLapsedGivesThePresentBeat() {
    CoordinatorHost idle = withoutAnswers();
    scene.runPastBeat(BEAT_US - 100_000);
    idle.request(api -> api.watch(Set.of("all")));
    scene.run(2 * BEAT_US);
    assertThat(answerers(scene.run(400_000), "all")).isNotEmpty().doesNotContain(idle);
    List<Answer> read = new ArrayList<>();

    idle.request(api -> api.whenAnswered(Set.of("all"), () -> read.add(scene.read(idle, "all"))));
    scene.run(20_000);

    assertThat(read)
        .extracting(Answer::timestampUs)
        .containsExactly(Timetable.DEFAULT.beatAtOrBefore(scene.nowUs()));
  }

  @Test
  void aReaderBlamesNoSourceOfACoordinatorThatDiedBeforeItCouldBeAsked() {
    CoordinatorHost idle = withoutAnswers();
    scene.ownerOf("a").kill();

    idle.request(api -> api.keepAnswering(Set.of("all")));

    assertThat(scene.run(2 * BEAT_US))
        .filteredOn(one -> one.by() == idle)
        .isNotEmpty()
        .allMatch(one -> one.answer().status() == Status.BOUNDED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHomeHasTheOthersProbeForATighterBound(boolean isAReader) {
    for (String site : List.of("a", "b", "c", "d")) {
      IntStream.range(0, 4).forEach(number -> scene.startRun(site + "-steady" + number, site, 1));
    }
    scene.put("steady", "sum(load{run='r1'}) within 50%");
    if (isAReader) {
      withoutAnswers().request(api -> api.keepAnswering(Set.of("steady")));
    }
    scene.run(10 * BEAT_US);
    scene.runPastBeat(BEAT_US - 50_000);

    scene.put("steady", "sum(load{run='r1'}) within 0.1%");

    assertThat(scene.run(SECOND_US))
        .filteredOn(one -> one.answer().query().equals("steady"))
        .extracting(one -> one.answer().status())
        .containsExactly(Status.BOUNDED);
  }

  /** The home's feedback then has the members of a zone that another owner has not heard of. */
  @Test
  void aServerJoinsWhileOnlyTheHomeHearsAnOwnerInTime() {
    List<Host> homes = List.copyOf(answerers(scene.run(BEAT_US), "all"));
    List<CoordinatorHost> others =
        Stream.of("a", "b", "c", "d")
            .map(scene::ownerOf)
            .filter(it -> !homes.contains(it))
            .toList();
    Runnable lift =
        scene
            .world
            .network()
            .impair(
                (from, to) -> from == others.get(0) && to == others.get(1),
                Conditions.delayed(300_000, 0));
    scene.runPastBeat(BEAT_US - 200_000);

    scene.startRun("new", "a", 1);
    List<Answer> joining = answersTo("all", scene.run(4 * BEAT_US));
    lift.run();

    assertThat(joining).anyMatch(answer -> answer.reason() == Reason.NOT_ENROLLED);
    assertThat(answersTo("all", scene.run(BEAT_US)))
        .isNotEmpty()
        .allMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 9);
  }

  @Test
  void peersAreToldASteadySumOnlyOnceForEachFullPlan() {
    Set<Long> instants = new HashSet<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, Message message) {
                if (message instanceof Feedback feedback) {
                  instants.add(feedback.instantUs());
                }
              }
            });

    scene.run(3 * PlanningTimes.BEATS_PER_TURN * BEAT_US);

    assertThat(instants).hasSize(3);
  }

  @Test
  void aHomeFailsOverWithItsZone() {
    scene.ownerOf("a").kill();

    List<Told> told = scene.run(BEAT_US);

    assertThat(answerers(told, "a")).containsExactly(scene.ownerOf("a"));
    assertThat(told).allMatch(one -> one.answer().status() == Status.BOUNDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void twoCoordinatorsFollowAQuietAlertAndItMissesNoBeatWhenEitherDies(int victim) {
    scene.put("high", "max(load) > 5000 for 4s within 1");
    scene.run(2 * BEAT_US);
    List<Host> both = answerers(scene.run(BEAT_US), "high");
    assertThat(both).hasSize(2);

    long killedUs = scene.nowUs();
    both.get(victim).kill();

    assertThat(
            answersTo("high", scene.run(4 * BEAT_US)).stream()
                .map(Answer::timestampUs)
                .filter(atUs -> atUs > killedUs)
                .distinct())
        .hasSize(4);
    assertThat(answerers(scene.run(BEAT_US), "high")).hasSize(2);
  }

  @Test
  void everyCoordinatorFollowsAWaitAndFiresAtTheSameBeat() {
    scene.put("joined", "sum(load{run='r1'}) > -1 for 4s within 1");
    scene.run(3 * BEAT_US);
    assertThat(answerers(scene.run(BEAT_US), "joined")).hasSize(2);

    scene.startRun("new", "a", 1);
    List<Told> firing =
        scene.run(8 * BEAT_US).stream()
            .filter(one -> one.answer().result().alert() == AlertState.FIRING)
            .toList();

    long firstUs = firing.get(0).answer().timestampUs();
    assertThat(
            answerers(
                firing.stream().filter(one -> one.answer().timestampUs() == firstUs).toList(),
                "joined"))
        .hasSize(COORDINATORS);
  }

  @Test
  void aSmallClusterSharesItsQueriesOnceTheyAreMany() {
    ScenarioCluster small = new ScenarioCluster();
    assertThat(answerers(small.run(BEAT_US), "all")).hasSameSizeAs(small.world.coordinators());

    IntStream.range(0, AnsweredQueries.FEW_QUERIES)
        .forEach(index -> small.put("q" + index, "sum(load) within 50%"));
    small.run(2 * BEAT_US);

    assertThat(small.run(BEAT_US))
        .hasSize(AnsweredQueries.FEW_QUERIES + 5)
        .allMatch(one -> one.answer().status() == Status.BOUNDED);
  }

  @Test
  void everyCoordinatorCountsAllTheAnswers() {
    scene.source("a1").kill();
    scene.run(2 * BEAT_US);

    assertThat(withoutAnswers().coordinatorApi().overview().answers())
        .containsEntry(Status.BOUNDED, 3)
        .containsEntry(Status.WIDENED, 2)
        .containsEntry(Status.UNAVAILABLE, 0);
  }

  @Test
  void theCountsNeverAddUpToMoreThanTheQueries() {
    CoordinatorHost idle = withoutAnswers();

    scene.submit(new Command.DeleteQuery("a"));
    scene.run(100_000);

    assertThat(idle.coordinatorApi().overview().answers()).containsEntry(Status.BOUNDED, 4);
  }

  @Test
  void heartbeatsTakeTurnsAndAPausedCoordinatorIsStillEvictedInASecond() {
    List<PeerHeartbeat> heartbeats = new ArrayList<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onReceived(Host from, Host to, MessageCodec.Message message) {
                if (message instanceof PeerHeartbeat heartbeat) {
                  heartbeats.add(heartbeat);
                }
              }
            });
    scene.run(BEAT_US);
    assertThat(heartbeats).hasSize(3 * COORDINATORS * (COORDINATORS - 1));

    CoordinatorHost paused = scene.ownerOf("a");
    paused.pause();
    scene.run(SECOND_US);

    assertThat(scene.catalog().placement().isActive(paused.config().id())).isFalse();
  }

  private CoordinatorHost withoutAnswers() {
    List<Host> busy = scene.run(BEAT_US).stream().map(Told::by).toList();
    return scene.world.coordinators().stream()
        .filter(host -> !busy.contains(host))
        .findFirst()
        .orElseThrow();
  }

  private static List<Host> answerers(List<Told> told, String query) {
    return told.stream()
        .filter(one -> one.answer().query().equals(query))
        .map(Told::by)
        .distinct()
        .toList();
  }
}
