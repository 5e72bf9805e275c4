package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.Settings;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.question.QuestionResult;
import io.leeway.link.evidence.Digest;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.scenario.LoadedCluster.Beat;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Coordinators that have more work than processor time. */
class OverloadTest {
  private static final int SUMS = 1_800;
  private static final int ALERTS = 200;

  /** At this price 2,000 queries just fit. At a quarter more, about half would be late. */
  private static final long STEP_US = 240;

  /** The first answers that are shed come within so many beats, and the level has settled. */
  private static final int BEATS_TO_SETTLE = 10;

  /** These many beats are less than ten seconds. */
  private static final int BEATS_TO_RECOVER = 5;

  private final LoadedCluster loaded = new LoadedCluster();
  private final ScenarioCluster cluster = loaded.cluster;

  /** Bugs 1630 and 1510. */
  @Test
  void aThirdOfTheProcessorStillGivesAThirdOfTheAnswers() {
    putQueriesThatFit();

    List<Beat> beats = slowDownBy(3);
    assertThat(beats.stream().mapToInt(beat -> beat.usable().size()).average().orElseThrow())
        .as("%s", beats)
        .isGreaterThan(0.8 * (SUMS + ALERTS) / 3);
    assertThat(beats).allMatch(beat -> beat.usable("alert") == ALERTS);
    assertThat(loaded.evictions()).isZero();

    loaded.setStepUs(STEP_US);
    loaded.run(BEATS_TO_RECOVER - 1);
    assertThat(loaded.run(5)).allMatch(beat -> beat.usable("sum") == SUMS);
  }

  @Test
  void relaysReportNothingOfAShedQuery() {
    loaded.putAlerts("alert", "team", 400);
    loaded.run(4);
    List<Integer> subjectsCovered = new ArrayList<>();
    cluster
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                if (message instanceof Digest digest && digest.first()) {
                  subjectsCovered.add(digest.covered().cardinality());
                }
              }
            });
    loaded.setStepUs(10 * STEP_US);
    loaded.run(BEATS_TO_SETTLE);

    // Each zone has one subject for the alerts' max, and one for the sum of the query "all".
    subjectsCovered.clear();
    assertThat(loaded.run(2)).allMatch(beat -> !beat.usable().contains("all"));
    assertThat(subjectsCovered).containsOnly(1);

    loaded.setStepUs(0);
    assertThat(answersIn(loaded.run(BEATS_TO_RECOVER)).filter(one -> one.query().equals("all")))
        .anyMatch(Answer::mayBeActedOn)
        .allMatch(answer -> answer.mayBeActedOn() || answer.reason() == Reason.OVERLOADED);
  }

  @Test
  void theTokenThatUsesMostLosesQueriesFirst() {
    loaded.putSums("small", "careful", 20);
    putQueriesThatFit();

    assertThat(slowDownBy(3))
        .allMatch(beat -> beat.usable("small") == 20 && beat.usable("sum") < SUMS / 2);
  }

  @Test
  void aQueryThatIsWatchedAtAnyCoordinatorOutlastsTheUnwatched() {
    putQueriesThatFit();
    List<CoordinatorHost> hosts = cluster.world.coordinators();
    List<String> watched = Stream.iterate(0, n -> n + 17).limit(100).map(n -> "sum" + n).toList();
    watched.forEach(id -> cluster.watch(id, hosts.get(Math.floorMod(id.hashCode(), hosts.size()))));

    assertThat(slowDownBy(3))
        .allMatch(beat -> beat.usable().containsAll(watched) && beat.usable("sum") < SUMS / 2);
  }

  @Test
  void oneSlowCoordinatorHasAllShedTheSameQueries() {
    putQueriesThatFit();
    cluster.world.coordinators().get(0).processor().setStepUs(3 * STEP_US);
    loaded.run(BEATS_TO_SETTLE);

    List<Beat> beats = loaded.run(5);
    for (Beat beat : beats) {
      Set<String> shed =
          answersIn(List.of(beat))
              .filter(answer -> answer.reason() == Reason.OVERLOADED)
              .map(Answer::query)
              .collect(toSet());
      assertThat(shed).isNotEmpty().doesNotContainAnyElementsOf(beat.usable());
      assertThat(shed.size() + beat.usable().size()).isEqualTo(cluster.catalog().queries().size());
    }
    assertThat(beats).allMatch(beat -> beat.usable("alert") == ALERTS);
    assertThat(loaded.evictions()).isZero();
  }

  /** Bug 4301. */
  @Test
  void oneSlowCoordinatorCostsNoQueryThatItsPeersCouldServe() {
    starveOneOfThreeThatAreHalfIdle();

    loaded.run(2 * BEATS_TO_SETTLE);
    assertThat(loaded.run(3)).allMatch(beat -> beat.usable("sum") == SUMS / 2);
  }

  /** Bug 5203. Nobody can evict it, and its links stay open. */
  @Test
  void sheddingEndsWhenTheSlowCoordinatorIsLostWithTheCatalog() {
    CoordinatorHost slow = starveOneOfThreeThatAreHalfIdle();
    CoordinatorHost other = cluster.world.coordinators().get(1);
    assertThat(other.coordinatorApi().overview().load().shedByRank()).isNotEmpty();

    cluster.world.log().impair((host, way) -> true, Conditions.CUT);
    slow.pause();
    loaded.run(BEATS_TO_SETTLE);

    assertThat(other.coordinatorApi().overview().load().shedByRank()).isEmpty();
  }

  @Test
  void drainingASlowCoordinatorEndsTheShedding() {
    CoordinatorHost slow = starveOneOfThreeThatAreHalfIdle();
    tryOnce(new Command.Drain(slow.config().id(), true));

    loaded.run(2 * BEATS_TO_SETTLE);
    assertThat(loaded.run(3)).allMatch(beat -> beat.usable("sum") == SUMS / 2);
  }

  @Test
  void aCoordinatorThatIsTooOverloadedToHearTheCatalogKeepsItsZones() {
    putQueriesThatFit();
    slowDownBy(3);
    CoordinatorHost starved = cluster.ownerOf("a");
    starved.processor().setStepUs(5 * STEP_US);
    loaded.run(1);

    cluster
        .world
        .log()
        .impair((host, way) -> host == starved, Conditions.delayed(3 * SECOND_US, 0));
    loaded.run(4);

    assertThat(starved.coordinatorApi().mayWrite()).isFalse();
    assertThat(loaded.evictions()).isZero();
  }

  @Test
  void aCoordinatorWithHeadroomMayPauseWhileAnotherMakesTheClusterShed() {
    loaded.putAlerts("alert", "team", 400);
    loaded.run(4);
    List<CoordinatorHost> hosts = cluster.world.coordinators();
    hosts.get(0).processor().setStepUs(10 * STEP_US);
    loaded.run(BEATS_TO_SETTLE);

    cluster.world.timeline().after(1_700_000, hosts.get(1).pause());

    assertThat(answersIn(loaded.run(4))).anyMatch(one -> one.reason() == Reason.OVERLOADED);
    assertThat(loaded.evictions()).isZero();
  }

  @Test
  void aShedAlertIsNeverClearAndKeepsItsPage() {
    loaded.putAlerts("alert", "team", 400);
    loaded.run(4);
    cluster.startRun("hot", "a", 1, 900);
    loaded.run(6);
    assertThat(openPages()).isEqualTo(400);

    loaded.setStepUs(10 * STEP_US);
    loaded.run(BEATS_TO_SETTLE);
    cluster.set("hot", 100);
    List<Answer> last = answersIn(loaded.run(4).subList(3, 4)).toList();

    List<Answer> shed =
        last.stream()
            .filter(one -> one.reason() == Reason.OVERLOADED && one.query().startsWith("alert"))
            .toList();
    assertThat(shed)
        .isNotEmpty()
        .allMatch(answer -> answer.result().alert() == AlertState.UNKNOWN)
        .filteredOn(answer -> isPaged(answer.query()))
        .hasSizeGreaterThan(shed.size() / 2);

    loaded.setStepUs(0);
    loaded.run(BEATS_TO_RECOVER + 2);
    assertThat(openPages()).isZero();
  }

  @Test
  void aControllersQueriesAreKeptAsAlertsAre() {
    loaded.putSums("control", "scaler", 400);
    loaded.putSums("sum", "team", SUMS - 400);
    cluster.submit(
        new Command.Configure(new Settings(Timetable.DEFAULT, 0, 0, List.of(), List.of("scaler"))));
    loaded.run(6);

    assertThat(slowDownBy(3))
        .allMatch(beat -> beat.usable("control") == 400 && beat.usable("sum") < 400);
  }

  @Test
  void whileQueriesAreShedOnlyWhatWouldBeServedIsAdmitted() {
    putQueriesThatFit();
    slowDownBy(3);

    PutQuery refused = new PutQuery("new", Query.parse("min(load) within 1"), "team");
    Outcome refusal = tryOnce(refused);
    assertThat(refusal.kind()).isEqualTo(Outcome.Kind.BUSY);
    assertThat(refusal.problem()).contains("overloaded");
    assertThat(refusal.retryAfterUs()).isPositive();
    assertThat(refusalsOfAQuestion()).singleElement().isInstanceOf(QuestionResult.Busy.class);
    loaded.run(3);
    String sameSum = requireNonNull(cluster.catalog().queries().get("sum7")).query().toString();
    assertThat(
            Stream.of(
                new PutQuery("alarm", Query.parse("min(load) > 500"), "team"),
                new PutQuery("theirs", Query.parse("min(load) within 1"), "careful"),
                new PutQuery("sum7", Query.parse(sameSum.replace("5%", "9%")), "team"),
                new Command.DeleteQuery("sum8")))
        .allMatch(command -> tryOnce(command).kind() == Outcome.Kind.DONE);

    loaded.setStepUs(STEP_US);
    loaded.run(BEATS_TO_RECOVER);
    assertThat(tryOnce(refused).kind()).isEqualTo(Outcome.Kind.DONE);
    assertThat(refusalsOfAQuestion()).isEmpty();
  }

  @Test
  void putsThatAreRefusedAgainAndAgainTakeNoTimeFromAnswers() {
    putQueriesThatFit();
    slowDownBy(3);

    loaded.putSums("retried", "team", 1_000);

    assertThat(loaded.run(6))
        .allMatch(beat -> beat.usable("alert") == ALERTS && beat.usable("sum") > SUMS / 6);
  }

  @Test
  void aFloodOfPutsIsSlowedBeforeAnyAnswerIsLate() {
    loaded.putSums("sum", "team", SUMS / 2);
    loaded.run(6);
    loaded.setStepUs(STEP_US);
    loaded.run(2);

    loaded.keepPutting("flood", "other", 12);

    assertThat(loaded.run(6)).allMatch(beat -> beat.usable("sum") == SUMS / 2);
    assertThat(cluster.catalog().queries().size()).isBetween(SUMS * 3 / 4, SUMS * 5 / 4);
  }

  /** Bug 3940. */
  @Test
  void putsThatCostTwentyAnswersEachMakeNoAnswerLate() {
    loaded.putSums("sum", "team", 1_100);
    loaded.run(6);
    loaded.setStepUs(STEP_US * 3 / 4);
    cluster.world.coordinators().forEach(host -> host.processor().chargeForEntries());
    loaded.run(2);

    loaded.keepPutting("flood", "other", 100);
    // The token's first burst is admitted whatever it costs.
    loaded.run(1);

    List<Beat> beats = loaded.run(10);
    assertThat(beats).allMatch(beat -> beat.usable("sum") == 1_100);
    assertThat(beats.get(9).usable("flood")).as("%s", beats).isGreaterThan(300);
  }

  /** Bug 4180. A token's floor of four puts a beat would come to 32. */
  @Test
  void overLongLinksAThirdOfHeadroomAdmitsPuts() {
    assertThat(putsOverLongLinks(3_500, 105, 8)).isGreaterThan(3 * 32);
  }

  /** Bug 4180. Here each put takes a hundredth of a beat. */
  @Test
  void overLongLinksDearPutsMakeNoAnswerLate() {
    assertThat(putsOverLongLinks(1_100, 320, 12)).isGreaterThan(4 * 12);
  }

  /** Bug 4181. */
  @Test
  void overLongLinksTheLevelSettlesWhereAnswersAreInTime() {
    loaded.lengthenLinks(280_000);
    loaded.run(8);
    loaded.putSums("sum", "team", 900);
    loaded.putAlerts("alert", "team", 100);
    loaded.run(8);
    loaded.setStepUs(800);
    loaded.run(BEATS_TO_SETTLE);

    assertThat(loaded.run(10))
        .allMatch(beat -> beat.usable("alert") == 100 && beat.usable("sum") > 400);
  }

  @Test
  void aWaveOfNewServersMakesNoOtherAnswerLate() {
    List<String> sites = IntStream.range(0, 24).mapToObj(number -> "new" + number).toList();
    sites.forEach(site -> cluster.world.addRelay(site, OptionalLong.empty()).start());
    loaded.run(10);
    loaded.setStepUs(60);
    cluster.world.coordinators().forEach(host -> host.processor().chargeForEntries());
    loaded.run(2);

    for (String site : sites) {
      IntStream.range(0, 40).forEach(number -> cluster.startRun(site + "-" + number, site, 1));
    }

    List<Beat> beats = loaded.run(8);
    assertThat(beats).allMatch(beat -> beat.usable().containsAll(List.of("a", "b", "c", "d")));
    assertThat(beats.get(7).usable()).contains("all");
    assertThat(cluster.catalog().rosters().latest().sources()).isEqualTo(8 + 24 * 40);
  }

  @Test
  void oneLongPauseShedsNothing() {
    putQueriesThatFit();
    List<Runnable> resumes = cluster.world.coordinators().stream().map(one -> one.pause()).toList();
    cluster.run(20 * SECOND_US);
    resumes.forEach(Runnable::run);

    List<Beat> beats = loaded.run(8);
    assertThat(answersIn(beats)).noneMatch(answer -> answer.reason() == Reason.OVERLOADED);
    assertThat(beats.get(7).usable("sum")).isEqualTo(SUMS);
  }

  @Test
  void aSilentZoneShedsNothing() {
    putQueriesThatFit();
    cluster.world.relaysOf("a").forEach(relay -> relay.kill());
    loaded.setStepUs(STEP_US * 3 / 4);

    assertThat(answersIn(loaded.run(10))).noneMatch(one -> one.reason() == Reason.OVERLOADED);
  }

  /** Bug 3140. */
  @Test
  void anAnswerThatExpiresWhileItIsMadeIsNotGivenOut() {
    putQueriesThatFit();
    loaded.setStepUs(3 * STEP_US);

    assertThat(loaded.run(6).stream().flatMap(beat -> beat.told().stream()))
        .isNotEmpty()
        .allMatch(told -> told.atUs() < told.answer().expiresUs());
  }

  /** Returns how many puts 32 clients make in so many beats, of which none may be late. */
  private int putsOverLongLinks(int sums, long stepUs, int beats) {
    loaded.lengthenLinks(160_000);
    loaded.run(6);
    loaded.putSums("sum", "team", sums);
    loaded.run(8);
    loaded.setStepUs(stepUs);
    cluster.world.coordinators().forEach(host -> host.processor().chargeForEntries());
    loaded.run(3);
    assertThat(loaded.headroomPercent()).isBetween(30, 45);

    loaded.keepPuttingSeries("flood", "other", 32, cluster.world.coordinators().get(1));
    // The token's first burst is admitted whatever it costs.
    loaded.run(2);
    int before = cluster.catalog().queries().size();
    assertThat(loaded.run(beats)).allMatch(beat -> beat.usable("sum") == sums);
    return cluster.catalog().queries().size() - before;
  }

  private void putQueriesThatFit() {
    loaded.putSums("sum", "team", SUMS);
    loaded.putAlerts("alert", "team", ALERTS);
    loaded.run(6);
    loaded.setStepUs(STEP_US);
    assertThat(loaded.run(2)).allMatch(beat -> beat.usable("sum") == SUMS);
  }

  private CoordinatorHost starveOneOfThreeThatAreHalfIdle() {
    loaded.putSums("sum", "team", SUMS / 2);
    loaded.run(6);
    loaded.setStepUs(STEP_US);
    CoordinatorHost slow = cluster.world.coordinators().get(0);
    slow.processor().setStepUs(4 * STEP_US);
    loaded.run(BEATS_TO_SETTLE);
    return slow;
  }

  /** Returns ten beats, from when the cluster has had time to settle. */
  private List<Beat> slowDownBy(int factor) {
    loaded.setStepUs(factor * STEP_US);
    loaded.run(BEATS_TO_SETTLE);
    return loaded.run(10);
  }

  private Outcome tryOnce(Command command) {
    List<Outcome> outcomes = new ArrayList<>();
    String key = command.toString();
    cluster.world.coordinators().get(0).request(api -> api.submit(key, command, outcomes::add));
    loaded.run(2);
    assertThat(outcomes).hasSize(1);
    return outcomes.get(0);
  }

  /** It stops before any answer, since the invariants know only of standing queries. */
  private List<QuestionResult> refusalsOfAQuestion() {
    List<QuestionResult> results = new ArrayList<>();
    Query question = Query.parse("max(load) within 1");
    cluster.world.coordinators().get(0).request(api -> api.ask(question, false, results::add));
    cluster.world.timeline().runUntil(cluster.world.timeline().nowUs() + 300_000);
    return results;
  }

  private long openPages() {
    return cluster.catalog().queries().keySet().stream().filter(this::isPaged).count();
  }

  private boolean isPaged(String query) {
    return cluster.catalog().pages().of(query).values().stream().anyMatch(page -> page.isActive());
  }

  private static Stream<Answer> answersIn(List<Beat> beats) {
    return beats.stream().flatMap(beat -> beat.told().stream()).map(Told::answer);
  }
}
