package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Acknowledge;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Edit;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.Outcome.Kind;
import io.leeway.catalog.state.Settings;
import io.leeway.catalog.state.WriteKey;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.link.RunRecords;
import io.leeway.model.membership.Pins;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.protocol.time.Timetable;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A write is acknowledged only once no coordinator that is cut off can answer without it. */
class PendingWritesTest {
  private static final List<String> SITES = List.of("a", "b", "c", "d");

  private final ScenarioCluster scene = new ScenarioCluster();
  private final CoordinatorHost inside = scene.ownerOf("a");
  private final List<CoordinatorHost> outside =
      scene.world.coordinators().stream().filter(host -> host != inside).toList();
  private int writes;

  static Stream<Command> concerningSiteA() {
    return Stream.of(
        tighten("a"),
        new Command.DeleteQuery("a"),
        new Command.Retire(List.of("a2")),
        rest("a1"),
        new Command.DeclareMetric(new Metric("other", "", 0, 1, 0.1)),
        new FleetChange.StartMaintenance("w", List.of("a1", "b1"), null, 99 * BEAT_US, ""));
  }

  static Stream<Command> concerningOtherSites() {
    return Stream.of(
        tighten("b"),
        new Command.PutQuery("all", Query.parse("sum(load) within 0.5%")),
        new Command.PutQuery("new", Query.parse("sum(load{site=\"a\"}) within 1")),
        new Command.DeleteQuery("b"),
        new Command.Retire(List.of("b2")),
        rest("b1"));
  }

  static Stream<Command> ofEveryKind() {
    return Stream.concat(concerningSiteA(), concerningOtherSites());
  }

  @ParameterizedTest
  @MethodSource("concerningSiteA")
  void aWriteAboutACutOffRegionIsPendingEverywhereUntilTheCutHeals(Command command) {
    chooseWitnesses();
    Runnable heal = cutOffSiteA();

    assertThat(outcomeAt(outside.get(0), "key", command, 4 * SECOND_US)).isEqualTo(Kind.PENDING);
    assertThat(outcomeAt(outside.get(1), "key", command, 4 * SECOND_US)).isEqualTo(Kind.PENDING);
    heal.run();
    scene.run(8 * SECOND_US);
    assertThat(outcomeAt(outside.get(1), "key", command, SECOND_US / 10)).isEqualTo(Kind.DONE);
  }

  @ParameterizedTest
  @MethodSource("concerningOtherSites")
  void aWriteAboutOtherRegionsGoesOnBesideOneThatIsPending(Command command) {
    chooseWitnesses();
    cutOffSiteA();
    scene.run(3 * SECOND_US);
    assertThat(outcomeOf(tighten("a"), 3 * SECOND_US)).isEqualTo(Kind.PENDING);

    assertThat(outcomeOf(command, SECOND_US / 2)).isEqualTo(Kind.DONE);
  }

  @Test
  void aWriteThatChangesNothingWaitsForTheOneThatDid() {
    chooseWitnesses();
    cutOffSiteA();
    for (Command command : List.of(tighten("a"), new Command.DeleteQuery("a"), tighten("a"))) {
      assertThat(outcomeOf(command, 3 * SECOND_US)).isEqualTo(Kind.PENDING);
      assertThat(outcomeOf(command, 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    }
  }

  /** Bug 3980. */
  @Test
  void aMaintenanceWindowWithinAPendingOneIsPendingToo() {
    chooseWitnesses();
    cutOffSiteA();
    assertThat(outcomeOf(rest("a1"), 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    assertThat(outcomeOf(rest("b1"), 3 * SECOND_US)).isEqualTo(Kind.DONE);

    assertThat(outcomeOf(restBriefly("a1"), 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    assertThat(outcomeOf(restBriefly("a1", "b2"), 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    assertThat(outcomeOf(restBriefly("b1"), 3 * SECOND_US)).isEqualTo(Kind.DONE);
  }

  @Test
  void anExtensionWithinAPendingMaintenanceWindowIsPendingToo() {
    chooseWitnesses();
    assertThat(outcomeOf(restBriefly("a1"), SECOND_US)).isEqualTo(Kind.DONE);
    cutOffSiteA();
    assertThat(outcomeOf(rest("a1"), 3 * SECOND_US)).isEqualTo(Kind.PENDING);

    Command extension = new FleetChange.ExtendMaintenance("brief-a1", 50 * BEAT_US, "");
    assertThat(outcomeOf(extension, 3 * SECOND_US)).isEqualTo(Kind.PENDING);
  }

  /** Bug 5052. The roster stays as it is, but the inventory decides what a goodbye means. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeOfTheInventoryIsPendingThoughItsServersAreEnrolled(boolean removes) {
    chooseWitnesses();
    Command expect = new FleetChange.Expect(List.of(new Member("a1", new TreeMap<>())));
    if (removes) {
      assertThat(outcomeOf(expect, SECOND_US)).isEqualTo(Kind.DONE);
    }
    Runnable heal = cutOffSiteA();
    Command change = removes ? new FleetChange.StopExpecting(List.of("a1")) : expect;

    assertThat(outcomeOf(change, 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    heal.run();
    scene.run(8 * SECOND_US);
    assertThat(outcomeOf(change, SECOND_US)).isEqualTo(Kind.DONE);
  }

  static Stream<Command> changesOfTheWindowOfA1() {
    return Stream.of(
        new FleetChange.EndMaintenance("a1", ""),
        new FleetChange.ExtendMaintenance("a1", 200 * BEAT_US, ""),
        new FleetChange.StartMaintenance("a1", List.of("b1"), null, 99 * BEAT_US, ""));
  }

  /** Bug 5060. */
  @ParameterizedTest
  @MethodSource("changesOfTheWindowOfA1")
  void aChangeOfAWindowIsPendingThoughItsServerHasSaidGoodbye(Command change) {
    chooseWitnesses();
    assertThat(outcomeOf(rest("a1"), SECOND_US)).isEqualTo(Kind.DONE);
    requireNonNull(scene.source("a1").run()).leave();
    scene.run(4 * BEAT_US);
    assertThat(scene.catalog().rosters().zoneOf("a1")).isNull();
    Runnable heal = cutOffSiteA();

    assertThat(outcomeOf(change, 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    heal.run();
    scene.run(8 * SECOND_US);
    assertThat(outcomeOf(change, SECOND_US)).isEqualTo(Kind.DONE);
  }

  /** Bug 3983. */
  @Test
  void aReadOutsideFollowsTheOldBeatsWhileANewLeaseIsPending() {
    chooseWitnesses();
    Runnable heal = cutOffSiteA();
    Command longer = new Command.Configure(new Settings(new Timetable(7_000_000), 0));
    assertThat(outcomeOf(longer, 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    CoordinatorApi reader = outside.get(1).coordinatorApi();

    for (int beat = 0; beat < 8; beat++) {
      scene.run(BEAT_US);
      assertThat(reader.lastInstantOf("a").latestUs())
          .isGreaterThanOrEqualTo(scene.read(inside, "a").timestampUs());
    }
    heal.run();
    scene.run(30 * SECOND_US);
    assertThat(scene.catalog().settings().timetable().isBeat(reader.lastInstantOf("a").latestUs()))
        .isTrue();
  }

  /** Bug 3981. */
  @Test
  void aPlanWaitsOnlyForTheFirstOfItsPendingWrites() {
    chooseWitnesses();
    Runnable heal = cutOffSiteA();
    scene.run(3 * SECOND_US);
    long plan = scene.catalog().writeSequence();
    assertThat(plannedOutcomeOf(plan, tighten("a"), 3 * SECOND_US)).isEqualTo(Kind.PENDING);

    Command metric = new Command.DeclareMetric(new Metric("other", "", 0, 1, 0.1));
    assertThat(plannedOutcomeOf(plan, metric, SECOND_US / 10)).isEqualTo(Kind.PENDING);
    long another = scene.catalog().writeSequence();
    assertThat(plannedOutcomeOf(another, tighten("b"), SECOND_US / 2)).isEqualTo(Kind.DONE);
    heal.run();
    scene.run(8 * SECOND_US);
    assertThat(plannedOutcomeOf(plan, tighten("c"), SECOND_US / 2)).isEqualTo(Kind.DONE);
  }

  @ParameterizedTest
  @MethodSource("ofEveryKind")
  void noWriteWaitsForAHostWithACoordinatorAndARelayOfEachZone(Command command) {
    chooseWitnesses();
    inside.pause();
    SITES.forEach(site -> scene.world.relaysOf(site).get(0).pause());

    assertThat(outcomeOf(command, SECOND_US)).isEqualTo(Kind.DONE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nothingWaitsInAZoneWithOneRelayOrWithoutPins(boolean hasPins) {
    if (hasPins) {
      scene.world.relaysOf("a").get(0).kill();
      scene.run(BEAT_US);
      chooseWitnesses();
    } else {
      recordRelays();
    }
    cutOffSiteA();

    concerningSiteA()
        .forEach(command -> assertThat(outcomeOf(command, 2 * SECOND_US)).isEqualTo(Kind.DONE));
  }

  @Test
  void bothRelaysOfAZoneCanBeReplacedInTurnWhileACoordinatorIsDead() {
    chooseWitnesses();
    inside.kill();
    for (Host old : scene.world.relaysOf("a")) {
      old.kill();
      scene.world.addRelay("a", OptionalLong.empty()).start();
      scene.run(3 * BEAT_US);
      recordRelays();
    }

    assertThat(outcomeOf(tighten("a"), SECOND_US / 2)).isEqualTo(Kind.DONE);
  }

  @Test
  void aHealthyClusterTellsNoWitnessAndAcknowledgesAtOnce() {
    chooseWitnesses();
    List<Acknowledge> recorded = new ArrayList<>();
    scene
        .catalogHistory()
        .follow(
            command -> {
              if (command instanceof Acknowledge news) {
                recorded.add(news);
              }
            });

    ofEveryKind()
        .forEach(command -> assertThat(outcomeOf(command, SECOND_US / 10)).isEqualTo(Kind.DONE));
    scene.run(12 * SECOND_US);

    assertThat(recorded).hasSizeBetween(1, 2).allMatch(news -> news.required().isEmpty());
    assertThat(scene.catalog().pending().things(0)).isEmpty();
  }

  @Test
  void forgettingACutOffCoordinatorIsPendingUnlessItIsForced() {
    chooseWitnesses();
    cutOffSiteA();
    scene.run(5 * SECOND_US);
    String id = inside.config().id();

    assertThat(outcomeOf(new Command.Forget(id), 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    assertThat(outcomeOf(new Command.Forget(id), 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    assertThat(outcomeOf(tighten("a"), 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    inside.kill();
    assertThat(outcomeOf(new Command.Forget(id, true), SECOND_US / 10)).isEqualTo(Kind.DONE);
    assertThat(outcomeOf(tighten("a"), SECOND_US / 10)).isEqualTo(Kind.DONE);
  }

  /** Bug 5057. */
  @Test
  void aCoordinatorThatStartsElsewhereDoesNotSpeakForOneThatIsCutOff() {
    chooseWitnesses();
    cutOffSiteA();
    assertThat(outcomeOf(tighten("a"), 5 * SECOND_US)).isEqualTo(Kind.PENDING);

    CoordinatorHost namesake = scene.world.addNamesakeOf(inside, host -> new Deaf());
    namesake.start();
    scene.run(8 * SECOND_US);

    assertThat(outcomeOf(tighten("a"), 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    assertThat(outcomeAt(namesake, "key", tighten("a"), 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    assertThat(outcomeOf(tighten("b"), SECOND_US)).isEqualTo(Kind.DONE);
    inside.kill();
    Command forget =
        new Command.Forget(inside.config().id() + "@" + inside.config().address(), true);
    assertThat(outcomeOf(forget, SECOND_US)).isEqualTo(Kind.DONE);
    assertThat(outcomeOf(tighten("a"), 3 * SECOND_US)).isEqualTo(Kind.DONE);
  }

  /** Bug 5057. The others agree with the process that they know, and would answer without it. */
  @Test
  void aCoordinatorThatStartsElsewhereAcknowledgesNothingUntilAnotherHasReadOfIt() {
    List<CoordinatorHost> earlier = List.copyOf(scene.world.coordinators());
    scene.world.log().impair((host, way) -> earlier.contains(host), Conditions.CUT);
    CoordinatorHost namesake = scene.world.addNamesakeOf(inside, host -> new Deaf());
    scene.world.network().impair((from, to) -> from == namesake || to == namesake, Conditions.CUT);
    namesake.start();
    scene.run(8 * SECOND_US);

    assertThat(outcomeAt(namesake, "key", tighten("a"), 3 * SECOND_US)).isEqualTo(Kind.UNCERTAIN);
  }

  /** Bug 5057. */
  @Test
  void aCoordinatorTakesItsIdBackFromOneThatHasStopped() {
    Runnable heal = cutOffSiteA();
    CoordinatorHost namesake = scene.world.addNamesakeOf(inside, host -> new Deaf());
    namesake.start();
    scene.run(10 * SECOND_US);
    namesake.kill();
    heal.run();
    scene.run(20 * SECOND_US);

    assertThat(outcomeAt(inside, "key", tighten("a"), SECOND_US)).isEqualTo(Kind.DONE);
  }

  /** Bug 6600. */
  @Test
  void namesakesOfAllTheCoordinatorsAcknowledgeNothingWhileThoseAnswer() {
    List<CoordinatorHost> earlier = List.copyOf(scene.world.coordinators());
    scene.world.log().impair((host, way) -> earlier.contains(host), Conditions.CUT);
    List<CoordinatorHost> namesakes =
        earlier.stream().map(one -> scene.world.addNamesakeOf(one, host -> new Deaf())).toList();
    scene
        .world
        .network()
        .impair((from, to) -> namesakes.contains(from) != namesakes.contains(to), Conditions.CUT);
    namesakes.forEach(Host::start);
    scene.run(8 * SECOND_US);

    CoordinatorHost first = namesakes.get(0);
    for (CoordinatorHost old : earlier) {
      assertThat(outcomeAt(first, "key", tighten("a"), 3 * SECOND_US)).isEqualTo(Kind.UNCERTAIN);
      old.kill();
      String name = old.config().id() + "@" + old.config().address();
      assertThat(outcomeAt(first, name, new Command.Forget(name, true), 3 * SECOND_US))
          .isEqualTo(Kind.DONE);
    }
    assertThat(outcomeAt(first, "key", tighten("a"), 3 * SECOND_US)).isEqualTo(Kind.DONE);
  }

  @Test
  void coordinatorsThatReadOfTheirNamesakesLetThoseAcknowledge() {
    List<CoordinatorHost> earlier = List.copyOf(scene.world.coordinators());
    Runnable heal = scene.world.log().impair((host, way) -> earlier.contains(host), Conditions.CUT);
    List<CoordinatorHost> namesakes =
        earlier.stream().map(one -> scene.world.addNamesakeOf(one, host -> new Deaf())).toList();
    scene
        .world
        .network()
        .impair((from, to) -> namesakes.contains(from) != namesakes.contains(to), Conditions.CUT);
    namesakes.forEach(Host::start);
    scene.run(3 * SECOND_US);
    heal.run();
    scene.run(3 * SECOND_US);

    assertThat(outcomeAt(namesakes.get(0), "key", tighten("a"), SECOND_US)).isEqualTo(Kind.DONE);
  }

  @Test
  @ExpectedToFail("Bug 6101: a region's right to answer alone never expires")
  void aCoordinatorThatIsForgottenByForceStopsAnsweringByAReplacedQuery() {
    chooseWitnesses();
    cutOffSiteA();
    scene.run(5 * SECOND_US);
    Command forget = new Command.Forget(inside.config().id(), true);
    assertThat(outcomeOf(forget, SECOND_US)).isEqualTo(Kind.DONE);

    if (outcomeOf(tighten("a"), 3 * SECOND_US) == Kind.DONE) {
      scene.run(5 * BEAT_US);
      assertThat(scene.read(inside, "a").mayBeActedOn()).isFalse();
    }
  }

  /** Bug 5057. */
  @Test
  void aRelayThatStartsElsewhereDoesNotSpeakForOneThatIsCutOff() {
    chooseWitnesses();
    Runnable heal = cutOffSiteA();
    assertThat(outcomeOf(tighten("a"), 5 * SECOND_US)).isEqualTo(Kind.PENDING);

    Host namesake = scene.world.addNamesakeOf(scene.world.relaysOf("a").get(0));
    namesake.start();
    scene.run(8 * SECOND_US);
    recordRelays();

    assertThat(outcomeOf(tighten("a"), 3 * SECOND_US)).isEqualTo(Kind.PENDING);
    namesake.kill();
    heal.run();
    scene.run(8 * SECOND_US);
    assertThat(outcomeOf(tighten("a"), SECOND_US)).isEqualTo(Kind.DONE);
  }

  @Test
  void anAgentOutsideGetsReadyDuringACutUnlessItsZoneHasNewPins() {
    chooseWitnesses();
    Runnable heal = cutOffSiteA();
    scene.run(3 * SECOND_US);
    assertThat(outcomeOf(pin("c", "c", "a"), SECOND_US)).isEqualTo(Kind.DONE);
    SourceHost plain = scene.startRun("b3", "b", 1);
    SourceHost held = scene.startRun("c3", "c", 1);
    scene.run(5 * BEAT_US);

    assertThat(isReady(plain)).isTrue();
    assertThat(isReady(held)).isFalse();
    Set<Host> told = new HashSet<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                if (message instanceof RunRecords news
                    && !news.whole()
                    && news.records().stream().anyMatch(run -> run.source().equals("c3"))) {
                  told.add(to);
                }
              }
            });
    heal.run();
    scene.run(8 * SECOND_US);
    assertThat(isReady(held)).isTrue();
    assertThat(told).containsAll(scene.world.relaysOf("c"));
  }

  @Test
  void aGoodbyeGetsNoReceiptUntilAWitnessOfItsZoneIsRecorded() {
    chooseWitnesses();
    outside.get(0).pause();
    scene.run(4 * BEAT_US);
    List<Boolean> wasPending = new ArrayList<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                if (message instanceof RunRecords news && !news.endings().isEmpty()) {
                  wasPending.add(
                      scene.catalog().pending().isPending(Edit.ofSource("a1"), Long.MAX_VALUE, 0));
                }
              }
            });

    requireNonNull(scene.source("a1").run()).leave();
    scene.run(2 * BEAT_US);

    assertThat(wasPending).containsOnly(false);
  }

  private static final class Deaf implements AnswerListener {
    @Override
    public void onAnswers(List<Answer> answers) {}

    @Override
    public void onNotice(Notice notice) {}

    @Override
    public void onDeleted(String query) {}
  }

  private void chooseWitnesses() {
    SITES.forEach(site -> scene.submit(pin(site, site)));
    recordRelays();
    scene.run(6 * BEAT_US);
  }

  private void recordRelays() {
    scene.world.coordinators().forEach(host -> host.request(api -> api.recordRelays()));
    scene.run(BEAT_US);
  }

  private Runnable cutOffSiteA() {
    List<Host> region = new ArrayList<>(scene.world.relaysOf("a"));
    region.addAll(List.of(inside, scene.source("a1"), scene.source("a2")));
    Runnable network =
        scene
            .world
            .network()
            .impair((from, to) -> region.contains(from) != region.contains(to), Conditions.CUT);
    Runnable log = scene.world.log().impair((host, way) -> host == inside, Conditions.CUT);
    return () -> List.of(network, log).forEach(Runnable::run);
  }

  private Kind outcomeOf(Command command, long withinUs) {
    return outcomeAt(outside.get(0), "write " + writes++, command, withinUs);
  }

  private Kind plannedOutcomeOf(long plan, Command command, long withinUs) {
    WriteKey key = new WriteKey("write " + writes++, WriteKey.Check.PLANNED, plan);
    return outcomeAt(outside.get(0), key, command, withinUs);
  }

  private Kind outcomeAt(CoordinatorHost host, String key, Command command, long withinUs) {
    return outcomeAt(host, WriteKey.unchecked(key), command, withinUs);
  }

  private Kind outcomeAt(CoordinatorHost host, WriteKey key, Command command, long withinUs) {
    List<Outcome> outcomes = new ArrayList<>();
    Consumer<Outcome> told = outcome -> scene.world.onReply(command, outcome);
    host.request(api -> api.submit(key, command, told.andThen(outcomes::add)));
    scene.run(withinUs);
    assertThat(outcomes).as("the reply to %s", command).hasSize(1);
    return outcomes.get(0).kind();
  }

  private static boolean isReady(SourceHost host) {
    return requireNonNull(host.run()).saysItIsReady();
  }

  private static Command tighten(String site) {
    return new Command.PutQuery(site, Query.parse("max(load{site=\"" + site + "\"}) within 0.5"));
  }

  private static Command rest(String source) {
    return new FleetChange.StartMaintenance(source, List.of(source), null, 99 * BEAT_US, "");
  }

  private static Command restBriefly(String... sources) {
    return new FleetChange.StartMaintenance(
        "brief-" + String.join("-", sources), List.of(sources), null, 20 * BEAT_US, "");
  }

  private static Command pin(String zone, String... sites) {
    return new FleetChange.PinZone(zone, new Pins(new TreeMap<>(Map.of("site", List.of(sites)))));
  }
}
