package io.leeway.simulation.scenario;

import static io.leeway.simulation.scenario.ScenarioCluster.BEAT_US;
import static io.leeway.simulation.scenario.ScenarioCluster.SECOND_US;
import static io.leeway.simulation.scenario.ScenarioCluster.answersTo;
import static io.leeway.simulation.world.Conditions.CUT;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.frame.WitnessedZones;
import io.leeway.coordinator.share.AnsweredQueries;
import io.leeway.coordinator.survey.Survey;
import io.leeway.link.RequirementAsked;
import io.leeway.model.membership.Pins;
import io.leeway.model.query.Query;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.scenario.ScenarioCluster.Told;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sites a and b are a region, which is cut off from the catalog and from c and d. */
class CutRegionTest {
  private final PinnedSites sites = new PinnedSites();
  private final ScenarioCluster scene = sites.scene;
  private final List<CoordinatorHost> hosts = List.copyOf(scene.world.coordinators());

  /** Over all the cases, the region's zones are owned from inside and from outside. */
  @ParameterizedTest
  @CsvSource({"0,0", "0,900000", "1,300000", "1,1500000", "2,600000", "2,790000", "2,810000"})
  void eachSideAnswersForItsOwnServersWithinFiveSeconds(int inside, long beginsAfterUs) {
    scene.run(beginsAfterUs);
    CoordinatorHost local = hosts.get(inside);
    Runnable heal = sites.cutOff(local);
    scene.run(5 * SECOND_US);
    assertThat(scene.read(local, "region").status()).isEqualTo(Status.BOUNDED);
    assertThat(local.coordinatorApi().answersForItsRegion()).isTrue();
    assertThat(local.isHealthy()).isFalse();

    List<Told> during = scene.run(10 * BEAT_US);
    assertBounded("region", during, local, 10);
    assertBounded("a", during, local, 10);
    assertBounded("c", during, hosts.get((inside + 1) % 3), 10);
    assertThat(answersTo("all", during)).noneMatch(answer -> answer.status() == Status.BOUNDED);
    assertThat(answersTo("all", by(local, during)))
        .isNotEmpty()
        .allMatch(answer -> answer.reason() == Reason.CATALOG_UNCONFIRMED);

    heal.run();
    scene.run(10 * SECOND_US - BEAT_US);
    List<Told> after = scene.run(3 * BEAT_US);
    hosts.forEach(host -> assertBounded("all", after, host, 3));
    assertThat(hosts).allMatch(CoordinatorHost::isHealthy);
  }

  /** Bug 6003. */
  @Test
  void anEditAtTheStartOfAOneWayCutStopsNoOtherQuery() {
    CoordinatorHost local = hosts.stream().filter(it -> it != scene.ownerOf("a")).findAny().get();
    CoordinatorHost outside = scene.ownerOf("a");
    sites.mute(local);
    scene.run(SECOND_US / 10);

    Command edit = new Command.PutQuery("a", Query.parse("sum(load{site='a'}) within 2%"));
    outside.request(api -> api.submit("edit", edit, outcome -> {}));
    scene.run(12 * BEAT_US);

    assertThat(scene.read(local, "region").status()).isEqualTo(Status.BOUNDED);
  }

  @Test
  void aZoneThatIsOwnedFromInsideMissesNoBeat() {
    CoordinatorHost local = scene.ownerOf("a");
    sites.cutOff(local);
    assertBounded("a", scene.run(6 * BEAT_US), local, 6);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void twoCoordinatorsShareTheRegionAndOneGoesOnAlone(int outside) {
    CoordinatorHost one = hosts.get((outside + 1) % 3);
    CoordinatorHost other = hosts.get((outside + 2) % 3);
    sites.cutOff(one, other);
    scene.run(5 * SECOND_US);
    List<Told> both = scene.run(4 * BEAT_US);
    assertBounded("region", both, one, 4);
    assertBounded("region", both, other, 4);

    one.kill();
    scene.run(5 * SECOND_US);
    assertBounded("region", scene.run(4 * BEAT_US), other, 4);

    one.start();
    List<Told> restarted = scene.run(4 * BEAT_US);
    assertBounded("region", restarted, other, 4);
    assertThat(by(one, restarted)).noneMatch(told -> told.answer().status() == Status.BOUNDED);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theWholeFleetIsAnsweredWithoutTheCatalogAndOneCoordinator(int dead) {
    scene.world.log().impair((host, way) -> true, CUT);
    hosts.get(dead).kill();
    scene.run(5 * SECOND_US);
    List<Told> told = scene.run(5 * BEAT_US);
    for (CoordinatorHost host : List.of(hosts.get((dead + 1) % 3), hosts.get((dead + 2) % 3))) {
      assertBounded("all", told, host, 5);
      assertThat(host.isHealthy()).isTrue();
    }
  }

  @Test
  void instantsBetweenBeatsAreAnsweredToo() {
    scene.put("often", "sum(load{site=\"a\"}) within 5% every 600ms");
    scene.run(2 * BEAT_US);
    sites.cutOff(hosts.get(0));
    scene.run(3 * BEAT_US + SECOND_US / 2);
    assertBounded("often", scene.run(3 * BEAT_US), hosts.get(0), 12);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aWindowOverTheRegionsServersGoesOnButOneThatReadsThePagesDoesNot(int inside) {
    scene.put("peak", "max_over_time(sum(load{site=~\"a|b\"})[18s:9s]) within 5%");
    scene.put("paged", "sum(load{site=\"a\"}) + (count(ALERTS) or vector(0)) within 5%");
    scene.run(25 * BEAT_US);
    CoordinatorHost local = hosts.get(inside);
    sites.cutOff(local);
    scene.run(18 * BEAT_US);

    List<Told> during = scene.run(6 * BEAT_US);

    assertBounded("peak", during, local, 6);
    assertThat(answersTo("paged", by(local, during)))
        .isNotEmpty()
        .allMatch(answer -> answer.reason() == Reason.CATALOG_UNCONFIRMED);
  }

  @Test
  void evaluatorsAnswerTheRegionsQueriesOfSeries() {
    PinnedSites threaded = new PinnedSites(world -> world.setEvaluators(() -> 2));
    threaded.addSeriesServer("a3", "a");
    threaded.scene.put("series", "sum(abs(load{site=\"a\"})) within 5%");
    threaded.scene.run(6 * BEAT_US);
    CoordinatorHost local = threaded.scene.world.coordinators().get(0);
    assertThat(local.evaluators()).isNotEmpty();
    threaded.cutOff(local);
    threaded.scene.run(5 * SECOND_US);
    assertBounded("series", threaded.scene.run(4 * BEAT_US), local, 4);
  }

  /** Bugs 5005 and 5058. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void alertsOnWindowsPageInsideThoughTheQueriesAreShared(int inside) {
    for (int index = 0; index < AnsweredQueries.FEW_QUERIES; index++) {
      scene.put("other" + index, "sum(load{site=\"d\"}) within 5%");
    }
    List<String> alerts = IntStream.range(0, 12).mapToObj(index -> "Hot" + index).toList();
    alerts.forEach(
        id ->
            scene.put(
                id, "max_over_time(max(load{site=\"a\"})[10s:2s]) > 500 allow partial windows"));
    sites.addServer("a3", "a");
    scene.run(8 * BEAT_US);
    CoordinatorHost local = hosts.get(inside);
    sites.cutOff(local);
    scene.run(5 * SECOND_US);
    scene.set("a3", 900);
    scene.run(6 * BEAT_US);

    assertThat(alerts).allMatch(id -> !local.coordinatorApi().rowlessPagesOf(id).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anAlertPagesInsideAndItsPageEndsAfterHealing(int inside) {
    scene.put("Hot", "max(load{site=\"a\"}) > 500");
    sites.addServer("a3", "a");
    scene.run(4 * BEAT_US);
    CoordinatorHost local = hosts.get(inside);
    Runnable heal = sites.cutOff(local);
    scene.run(5 * SECOND_US);
    scene.set("a3", 900);
    scene.run(2 * BEAT_US);
    assertThat(local.coordinatorApi().rowlessPagesOf("Hot"))
        .singleElement()
        .matches(Page::isActive);

    scene.set("a3", 100);
    heal.run();
    scene.run(10 * SECOND_US);
    assertThat(local.coordinatorApi().rowlessPagesOf("Hot")).isEmpty();
    assertThat(scene.catalog().pages().of("Hot").values()).noneMatch(Page::isActive);
    assertThat(scene.catalog().pages().ends().all()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "max(load) > 500; 3",
        "max(load) by (site) > 500 for 4s tolerate 1 missing; 3",
        "load > 500 tolerate 1 missing; 3",
        "max(load) > 500; 7"
      })
  void aRuleOfTheWholeFleetPagesInsideThoughItsAnswerHasNoVerdict(String rule, int coordinators) {
    while (scene.world.coordinators().size() < coordinators) {
      scene.addCoordinator();
    }
    sites.addServer("a3", "a");
    scene.put("Hot", rule);
    scene.run(12 * BEAT_US);
    CoordinatorHost local =
        scene.world.coordinators().stream()
            .filter(host -> coordinators == 3 || !host.coordinatorApi().answers("Hot"))
            .findFirst()
            .orElseThrow();
    Runnable heal = sites.cutOff(local);
    scene.run(8 * SECOND_US);
    assertThat(local.coordinatorApi().rowlessPagesOf("Hot")).isEmpty();

    scene.set("a3", 900);
    assertThat(answersTo("Hot", by(local, scene.run(5 * BEAT_US))))
        .isNotEmpty()
        .allMatch(answer -> answer.reason() == Reason.CATALOG_UNCONFIRMED)
        .allMatch(answer -> answer.result().alert() == AlertState.UNKNOWN);
    assertThat(local.coordinatorApi().rowlessPagesOf("Hot"))
        .singleElement()
        .matches(Page::isActive);

    scene.set("a3", 100);
    heal.run();
    scene.run(12 * SECOND_US);
    assertThat(local.coordinatorApi().rowlessPagesOf("Hot")).isEmpty();
    assertThat(scene.catalog().pages().of("Hot").values()).noneMatch(Page::isActive);
    assertThat(scene.catalog().pages().ends().all()).hasSize(1);
  }

  /** The four servers beyond the cut are tolerated, and the five inside have under 700 in all. */
  @Test
  void noToleranceOverlooksTheZonesBeyondTheCutForARuleOfTheWholeFleet() {
    sites.addServer("a3", "a");
    scene.put("Low", "sum(load) < 700 tolerate 4 missing");
    scene.run(4 * BEAT_US);
    sites.cutOff(hosts.get(0));
    scene.run(6 * BEAT_US);
    assertThat(hosts.get(0).coordinatorApi().rowlessPagesOf("Low")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "leeway_source_up == 0 for 5s",
        "up == 0 for 5s or silent tolerate 1 missing",
        "disk > 90 for 5s tolerate 1 missing"
      })
  void aRuleOnEachServerOfTheFleetPagesForTheOneInsideAndNoneBeyond(String rule) {
    ExporterFleet fleet = new ExporterFleet(3);
    Map<String, SourceHost> servers = new TreeMap<>();
    for (String id : List.of("a1", "a2", "b1", "b2")) {
      String site = id.substring(0, 1);
      fleet.world.addRelay(site, OptionalLong.empty()).start();
      servers.put(id, fleet.addServer(id, site));
    }
    servers.values().forEach(server -> fleet.show(server, pageWithDisk(50)));
    fleet.put("Trouble", rule);
    for (String site : List.of("a", "b")) {
      fleet.submit(new FleetChange.PinZone(site, PinnedSites.pinsOf(site)));
    }
    fleet.world.coordinators().forEach(host -> host.request(CoordinatorApi::recordRelays));
    fleet.runBeats(4);

    CoordinatorHost local = fleet.world.coordinators().get(0);
    Predicate<Host> isInside = host -> host == local || host.toString().startsWith("a");
    fleet.world.network().impair((from, to) -> isInside.test(from) != isInside.test(to), CUT);
    fleet.world.log().impair((host, way) -> host == local, CUT);
    fleet.runBeats(4);
    if (rule.startsWith("disk")) {
      fleet.show(requireNonNull(servers.get("a1")), pageWithDisk(99));
    } else {
      requireNonNull(servers.get("a1")).kill();
    }
    fleet.runBeats(8);

    assertThat(local.coordinatorApi().rowlessPagesOf("Trouble"))
        .extracting(page -> page.group().get("instance"))
        .containsExactly("a1");
  }

  @Test
  void theSurveySaysWhatEachRegionLacks() {
    for (String site : List.of("a", "b", "c", "d")) {
      scene.submit(
          new FleetChange.PinZone(site, pinsOfRegion(site.compareTo("c") < 0 ? "x" : "y")));
    }
    scene.world.relaysOf("c").get(0).kill();
    scene.run(4 * BEAT_US);
    List<Survey> surveys = new ArrayList<>();
    hosts.get(0).request(api -> api.survey(surveys::add));
    scene.run(BEAT_US);

    String strays = "pins that allow every enrolled server in zone a and 3 more";
    assertThat(surveys.get(0).regions())
        .extracting(Survey.Region::name, Survey.Region::zones, Survey.Region::lacks)
        .containsExactly(
            tuple("x", 2, List.of(strays)),
            tuple("y", 2, List.of(strays, "two relays that are up in zone c")));
  }

  /** Bug 3984. */
  @Test
  void noAnswerIsBoundedWithoutTheServersOfAZoneThatStartsWithoutTheCatalog() {
    scene.world.log().impair((host, way) -> true, Conditions.CUT);
    scene.run(2 * BEAT_US);
    scene.world.addRelay("e", OptionalLong.empty()).start();
    scene.startRun("e1", "e", 1);
    scene.run(5 * BEAT_US);

    assertThat(answersTo("all", scene.run(3 * BEAT_US)))
        .isNotEmpty()
        .noneMatch(answer -> answer.status() == Status.BOUNDED && answer.members() == 8);
  }

  /** Bug 3982. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRegionAnswersAloneAfterOneOfItsZonesIsGoneForGood(boolean retiresFirst) {
    Command retirement = new Command.Retire(List.of("b1", "b2"));
    List.of("b1", "b2").forEach(scene::scrap);
    scene.world.relaysOf("b").forEach(Host::kill);
    scene.run(3 * BEAT_US);
    List<Command> steps = new ArrayList<>();
    scene
        .catalog()
        .knownRelays()
        .of("b")
        .forEach(id -> steps.add(new Command.ForgetRelay("b", id)));
    steps.add(retiresFirst ? 0 : steps.size(), retirement);
    for (Command step : steps) {
      assertThat(scene.catalog().fleet().runs().pinsOf("b").allowNobody()).isFalse();
      scene.submit(step);
      scene.run(BEAT_US);
      hosts.forEach(host -> host.request(api -> api.recordRelays()));
      scene.run(BEAT_US);
    }

    CoordinatorHost local = scene.ownerOf("a");
    sites.cutOff(local);
    scene.run(5 * SECOND_US);
    assertBounded("region", scene.run(4 * BEAT_US), local, 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aServerThatStartsInsideCountsAndOneThatDiesIsNamed(int inside) {
    CoordinatorHost local = hosts.get(inside);
    Runnable heal = sites.cutOff(local);
    scene.run(5 * SECOND_US);
    sites.addServer("a3", "a");
    scene.run(4 * BEAT_US);
    assertThat(scene.read(local, "a").status()).isEqualTo(Status.BOUNDED);
    assertThat(scene.read(local, "a").members()).isEqualTo(3);

    scene.scrap("b1");
    scene.run(3 * SECOND_US);
    assertThat(scene.read(local, "b").missingSources()).containsExactly("b1");

    heal.run();
    scene.run(10 * SECOND_US - BEAT_US);
    List<Told> after = scene.run(3 * BEAT_US);
    hosts.forEach(host -> assertBounded("a", after, host, 3));
  }

  @Test
  void aZoneThatLosesAWitnessCostsOnlyTheQueriesThatNeedIt() {
    CoordinatorHost local = scene.ownerOf("a");
    sites.cutOff(local);
    scene.run(3 * BEAT_US);
    scene.world.relaysOf("b").get(0).kill();
    scene.run(BEAT_US);
    List<Told> told = by(local, scene.run(3 * BEAT_US));
    assertBounded("a", told, local, 3);
    assertThat(answersTo("region", told))
        .isNotEmpty()
        .allMatch(answer -> answer.reason() == Reason.CATALOG_UNCONFIRMED);
  }

  /** Its pins no longer show that the record of c1 is not one of site a. */
  @Test
  void aRecordBeyondItsZonesPinsMakesEveryQueryNeedTheZone() {
    scene.submit(new FleetChange.PinZone("c", PinnedSites.pinsOf("elsewhere")));
    scene.run(2 * BEAT_US);
    CoordinatorHost local = scene.ownerOf("a");
    sites.cutOff(local);
    scene.run(3 * BEAT_US);
    assertThat(scene.read(local, "a").reason()).isEqualTo(Reason.CATALOG_UNCONFIRMED);
  }

  @Test
  void noWitnessIsAskedBetweenBeatsForACatalogThatIsOnlyFar() {
    ScenarioCluster far =
        new PinnedSites(
                world -> world.log().impair((host, way) -> true, Conditions.delayed(180_000, 0)))
            .scene;
    far.put("often", "sum(load{site=\"a\"}) within 5% every 600ms");
    far.run(6 * BEAT_US);
    assertThat(far.catalog().witnessesOf("a")).hasSize(2);
    List<MessageCodec.Message> sent = tapAll(far);
    assertBounded("often", far.run(3 * BEAT_US), far.world.coordinators().get(0), 12);
    assertThat(sent).filteredOn(RequirementAsked.class::isInstance).isEmpty();
  }

  private static List<MessageCodec.Message> tapAll(ScenarioCluster scene) {
    List<MessageCodec.Message> sent = new ArrayList<>();
    scene
        .world
        .network()
        .tap(
            new Wiretap() {
              @Override
              public void onSent(Host from, Host to, MessageCodec.Message message) {
                sent.add(message);
              }
            });
    return sent;
  }

  @Test
  void noWitnessIsAskedWhileTheCatalogOrAllTheCoordinatorsAnswer() {
    List<MessageCodec.Message> sent = tapAll(scene);
    scene.run(3 * BEAT_US);
    Runnable restore = scene.world.log().impair((host, way) -> true, CUT);
    scene.run(3 * BEAT_US);
    restore.run();
    hosts.get(0).kill();
    scene.run(3 * BEAT_US);
    assertThat(sent)
        .isNotEmpty()
        .noneMatch(one -> one instanceof RequirementAsked || one instanceof WitnessedZones);
  }

  private static Scrape pageWithDisk(double percent) {
    return new Scrape.Builder(name -> true)
        .add("up", Labels.of("job", "node"), 1)
        .add("disk", Labels.of("job", "node"), percent)
        .build();
  }

  private static Pins pinsOfRegion(String region) {
    return new Pins(new TreeMap<>(Map.of("region", List.of(region))));
  }

  private static List<Told> by(Host host, List<Told> told) {
    return told.stream().filter(one -> one.by() == host).toList();
  }

  private static void assertBounded(String query, List<Told> told, Host host, int instants) {
    assertThat(answersTo(query, by(host, told)))
        .as("%s at %s", query, host)
        .extracting(Answer::status)
        .hasSize(instants)
        .containsOnly(Status.BOUNDED);
  }
}
