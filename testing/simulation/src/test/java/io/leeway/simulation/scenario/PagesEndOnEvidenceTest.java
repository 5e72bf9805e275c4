package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.FleetChange;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A page outlasts any silence, and ends when its own trouble does. */
class PagesEndOnEvidenceTest {
  private final ExporterFleet fleet = new ExporterFleet(1);

  @ParameterizedTest
  @ValueSource(strings = {"leeway_source_up == 0", "avg(leeway_source_up) < 0.95 for 4s"})
  void aRelaysStallDoesNotClearTheAlertOfADeadHost(String condition) {
    serverAt("near", "ams", 50);
    SourceHost dead = serverAt("dead", "ams", 50);
    serverAt("far", "fra", 50);
    fleet.put("q", condition + " tolerate 2 missing");
    fleet.runBeats(4);
    dead.kill();
    fleet.runBeats(8);
    assertThat(pages()).hasSize(1);

    Host relay = fleet.world.relaysOf("ams").get(0);
    for (long stallUs : List.of(1_700_000L, 3_400_000L, 4_600_000L)) {
      run(500_000);
      Runnable resume = relay.pause();
      for (long pastUs = 0; pastUs < 6_000_000; pastUs += 10_000) {
        if (pastUs == stallUs) {
          resume.run();
        }
        run(10_000);
        assertThat(fleet.latest("q").result().alert()).isNotEqualTo(AlertState.CLEAR);
        assertThat(pages()).extracting(Page::phase).containsExactly(Page.Phase.OPEN);
      }
      fleet.runBeats(6);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aServerCountsAsAnotherQueryLastHeardItBetweenBeats(boolean isGauge) {
    if (isGauge) {
      fleet.declare(new Metric("temp", "", 0, 100, 0.5));
    }
    List<SourceHost> servers =
        List.of("first", "second", "third").stream()
            .map(
                id ->
                    isGauge
                        ? fleet.addServerWithOnly("temp", id, "ams")
                        : fleet.addServer(id, "ams"))
            .toList();
    servers.forEach(server -> setNow(server, isGauge, server == servers.get(0) ? 90 : 50));
    fleet.put("q", "max(temp) > 80 tolerate 1 missing");
    fleet.put("top", "topk(3, temp) within 0.1 every 450ms");
    fleet.runBeats(4);
    assertThat(pages()).hasSize(1);

    run(900_000);
    setNow(servers.get(0), isGauge, 50);
    setNow(servers.get(1), isGauge, 99);
    run(1_200_000);
    servers.get(1).kill();
    fleet.runBeats(6);

    assertThat(pages()).hasSize(1);
  }

  @Test
  void pagesEndWhileOtherSeriesFillTheList() {
    fleet.show(
        fleet.addServer("broker", "ams"),
        "temp",
        "part",
        IntStream.range(0, 130).boxed().collect(Collectors.toMap(n -> "p" + n, n -> 100.0 + n)));
    SourceHost recovers = serverAt("recovers", "ams", 900);
    SourceHost eases = serverAt("eases", "ams", 900);
    SourceHost retired = serverAt("retired", "ams", 900);
    SourceHost dies = serverAt("dies", "ams", 900);
    fleet.put("q", "temp > 80 tolerate 2 missing");
    fleet.runBeats(5);
    assertThat(pagedServers()).contains("recovers", "eases", "retired", "dies");

    show(recovers, 50);
    show(eases, 81);
    dies.kill();
    retired.kill();
    fleet.submit(new Command.Retire(List.of("retired")));
    fleet.runBeats(8);

    assertThat(pagedServers()).containsOnly("broker", "eases", "dies");
  }

  @Test
  void aHostThatReturnsLosesItsPageWhileOverAHundredStayDead() {
    List<SourceHost> hosts =
        IntStream.range(0, 130).mapToObj(n -> serverAt("h" + n, "ams", 50)).toList();
    serverAt("alive", "ams", 50);
    fleet.put("q", "leeway_source_up == 0 for 4s tolerate 5% missing");
    fleet.runBeats(4);
    List<Runnable> mends =
        hosts.stream()
            .map(host -> fleet.world.network().impair((from, to) -> from == host, Conditions.CUT))
            .toList();
    fleet.runBeats(10);
    assertThat(pagedServers()).contains("h0", "h1");

    mends.get(0).run();
    fleet.runBeats(8);

    assertThat(pagedServers()).contains("h1").doesNotContain("h0");
  }

  @Test
  void aSilentTargetThatFindsNoRoomIsPagedAsWithheld() {
    SourceHost dead = fleet.addServer("dead", "ams");
    fleet.show(dead, "up", "job", Map.of("node", 1.0));
    fleet.show(fleet.addServer("alive", "ams"), "up", "job", Map.of("node", 1.0));
    fleet.put("q", "up == 0 for 10s or silent tolerate 1 missing");
    fillTheRoom();
    Runnable mend = fleet.world.network().impair((from, to) -> from == dead, Conditions.CUT);
    fleet.runBeats(4);
    assertThat(pages()).isEmpty();

    fleet.runBeats(6);
    assertThat(pages()).extracting(Page::group).containsExactly(Page.OVERFLOW);

    mend.run();
    fleet.runBeats(6);
    assertThat(pages()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"50, 0", "99, 1"})
  void aDeadServerCountsAsItWasLastHeardThroughARestartOfItsRelay(double last, int open) {
    recoverAfterADeath(last, () -> fleet.world.relaysOf("ams"));

    assertThat(pages()).hasSize(open);
  }

  @Test
  void anInnocentDeathHoldsNoPageOpenThroughARestartOfItsRelay() {
    SourceHost culprit = serverAt("culprit", "ams", 95);
    SourceHost innocent = serverAt("innocent", "ams", 50);
    fleet.put("q", "max(temp) > 80 tolerate 1 missing");
    fleet.runBeats(4);
    innocent.kill();
    fleet.runBeats(2);
    fleet.world.relaysOf("ams").forEach(Host::kill);
    fleet.world.relaysOf("ams").forEach(Host::start);
    show(culprit, 50);
    fleet.runBeats(15);

    assertThat(pages()).isEmpty();
  }

  @Test
  void aRelaysOldValueEndsNoPageOfAServerThatItsPartnerHeardLater() {
    SourceHost culprit = serverAt("culprit", "fra", 95);
    var first = fleet.world.addRelay("ams", OptionalLong.empty());
    var second = fleet.world.addRelay("ams", OptionalLong.empty());
    first.start();
    SourceHost other = fleet.addServer("other", "ams", config -> config.relay(second.address()));
    show(other, 50);
    fleet.put("q", "max(temp) > 80 tolerate 1 missing");
    second.start();
    fleet.runBeats(4);
    Runnable mend =
        fleet.world.network().impair((from, to) -> from == first || to == first, Conditions.CUT);
    show(other, 99);
    fleet.runBeats(8);
    assertThat(fleet.latest("q").missing()).isZero();

    other.kill();
    second.kill();
    mend.run();
    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.coordinators().forEach(Host::start);
    show(culprit, 50);
    fleet.runBeats(15);

    assertThat(pages()).hasSize(1);
  }

  @Test
  void anInnocentDeathHoldsNoPageOpenThroughARestartOfItsCoordinator() {
    recoverAfterADeath(50, fleet.world::coordinators);

    assertThat(pages()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"up, up{job!='app'}, db, FIRING", "up{job='app'}, up{job='db'}, db, FIRING"})
  void anEditEndsThePagesOfDeadTargetsThatItLeavesOut(
      String before, String after, String jobs, AlertState state) {
    SourceHost dead = fleet.addServer("dead", "ams");
    for (SourceHost server : List.of(dead, fleet.addServer("alive", "ams"))) {
      fleet.show(server, "up", "job", Map.of("app", 1.0, "db", 1.0));
    }
    fleet.put("q", before + " == 0 for 0s or silent tolerate 1 missing");
    fleet.runBeats(4);
    dead.kill();
    fleet.runBeats(4);
    fleet.put("q", after + " == 0 for 0s or silent tolerate 1 missing");
    fleet.runBeats(10);

    assertThat(pages().stream().map(page -> page.labels().get("job")).collect(Collectors.joining()))
        .isEqualTo(jobs);
    assertThat(fleet.latest("q").result().alert()).isEqualTo(state);
  }

  @ParameterizedTest
  @CsvSource({
    "max(temp) > 80, '', keep_firing_for 2s",
    "temp > 80, '', keep_firing_for 2s",
    "max(temp) > 80, for 4s, for 6s",
    "temp > 80, for 4s keep_firing_for 2s, for 2s"
  })
  void newWaitsEndNoPageOfADeadServer(String condition, String before, String after) {
    SourceHost culprit = serverAt("culprit", "ams", 95);
    SourceHost innocent = serverAt("innocent", "ams", 50);
    serverAt("well", "ams", 50);
    fleet.put("q", "%s %s tolerate 2 missing".formatted(condition, before));
    fleet.runBeats(8);
    innocent.kill();
    Runnable mend = fleet.world.network().impair((from, to) -> from == culprit, Conditions.CUT);
    fleet.runBeats(4);

    fleet.put("q", "%s %s tolerate 2 missing".formatted(condition, after));
    assertThat(fleet.answers("q", 10)).noneMatch(it -> it.result().alert() == AlertState.CLEAR);
    assertThat(pages()).hasSize(1);

    show(culprit, 50);
    mend.run();
    fleet.runBeats(8);
    assertThat(pages()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 300_000, 600_000, 900_000, 1_200_000, 1_500_000})
  void newWaitsEndNoPageOfADeadServerThoughTheCoordinatorsHaveYetToAnswer(long downUs) {
    SourceHost culprit = serverAt("culprit", "ams", 95);
    serverAt("well", "ams", 50);
    fleet.put("q", "max(temp) > 80 tolerate 1 missing");
    fleet.runBeats(4);
    culprit.kill();
    fleet.runBeats(4);

    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 5_400_000 + downUs);
    fleet.world.coordinators().forEach(Host::start);
    while (fleet.world.coordinators().stream()
        .anyMatch(host -> !host.coordinatorApi().catalog().queries().containsKey("q"))) {
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 1_000);
    }
    fleet.submit(
        new Command.PutQuery(
            "q", Query.parse("max(temp) > 80 keep_firing_for 2s tolerate 1 missing")));
    fleet.runBeats(20);

    assertThat(pages()).hasSize(1);
  }

  @Test
  void newWaitsEndNoPageOfADeadServerThoughTheCoordinatorsRestart() {
    assertPageOutlastsEditAndRestart(() -> {});
  }

  @Test
  void newWaitsEndNoPageOfADeadServerThoughTheCoordinatorsRestartFromASnapshot() {
    assertPageOutlastsEditAndRestart(
        () ->
            fleet
                .world
                .log()
                .compact(
                    fleet.world.coordinators().get(0).coordinatorApi().catalog().toSnapshot()));
  }

  private void assertPageOutlastsEditAndRestart(Runnable afterEdit) {
    SourceHost culprit = serverAt("culprit", "ams", 95);
    serverAt("well", "ams", 50);
    fleet.put("q", "max(temp) > 80 tolerate 1 missing");
    fleet.runBeats(4);
    culprit.kill();
    fleet.runBeats(4);

    fleet.submit(
        new Command.PutQuery(
            "q", Query.parse("max(temp) > 80 keep_firing_for 2s tolerate 1 missing")));
    afterEdit.run();
    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.coordinators().forEach(Host::start);
    fleet.runBeats(20);

    assertThat(pages()).hasSize(1);
  }

  /** A site without servers may be misspelt, so the alert itself stays unknown (bug 1669). */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPageBesideAnotherSitesAbsentEndsOnlyIfItsSiteIsRetired(boolean isRetired) {
    SourceHost hot = serverAt("hot", "ams", 200);
    serverAt("far", "fra", 1);
    fleet.put("q", "sum(temp{site='ams'}) > 100 or absent(temp{site='fra'})");
    fleet.runBeats(4);
    assertThat(pages()).hasSize(1);

    if (isRetired) {
      hot.kill();
      fleet.submit(new Command.Retire(List.of("hot")));
    } else {
      fleet.show(hot, Scrape.EMPTY);
    }
    fleet.runBeats(8);

    assertThat(pages()).hasSize(isRetired ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "label_replace(temp, 'instance', '$1:9100', 'instance', '(.*)') > 80",
        "label_replace(temp, 'instance', '$1:9100', 'instance', '(.*)') > 80 tolerate 1 missing",
        "label_replace(temp, 'instance', '$1:9100', 'instance', '(d.*)') > 80",
        "max by (instance) (label_replace(temp, 'instance', '$1:9100', 'instance', '(.*)')) > 80",
        "label_replace(max(temp), 'instance', 'dead:9100', 'instance', '') > 80"
      })
  void retiringAServerEndsItsPageThoughItsInstanceWasReplaced(String rule) {
    retireOneOfTwoDeadCulprits(rule);

    assertThat(pagedServers()).containsExactly("dead:9100");
  }

  @Test
  void retiringAServerEndsItsPageThoughItsInstanceWasReplacedTwice() {
    retireOneOfTwoDeadCulprits(
        "label_replace(label_replace(temp, 'instance', '$1.ams', 'instance', '(.*)'),"
            + " 'instance', '$1:9100', 'instance', '(.*)') > 80");

    assertThat(pagedServers()).containsExactly("dead.ams:9100");
  }

  @Test
  void retiringAServerEndsItsPageThoughItsInstanceIsMadeFromAnotherLabel() {
    retireOneOfTwoDeadCulprits(
        "label_replace(label_replace(temp, 'host', '$1.ams', 'instance', '(.*)'),"
            + " 'instance', '$1:9100', 'host', '(.*)') > 80");

    assertThat(pagedServers()).containsExactly("dead.ams:9100");
  }

  @ParameterizedTest
  @ValueSource(strings = {"or absent(temp)", "unless on () deploying", "and on () count(temp) > 1"})
  void aRecoveredServersPageEndsBesideADeadOnesThoughItsRuleHasAPartOfTheFleet(String part) {
    SourceHost dies = serverAt("dies", "ams", 95);
    SourceHost recovers = serverAt("recovers", "ams", 95);
    serverAt("well", "ams", 50);
    fleet.put("q", "temp > 80 " + part + " tolerate 1 missing allow no series");
    fleet.runBeats(4);
    dies.kill();
    fleet.runBeats(4);
    assertThat(pagedServers()).containsOnly("dies", "recovers");

    show(recovers, 50);
    fleet.runBeats(6);

    assertThat(pagedServers()).containsOnly("dies");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "or absent(temp{site='fra'})",
        "unless on () max(temp{site='fra'}) > 70",
        "and on () max(temp{site='fra'}) < 70"
      })
  void aRecoveredServersPageEndsThoughAnotherPartOfItsRuleHasNoServerLeft(String part) {
    SourceHost recovers = serverAt("recovers", "ams", 95);
    serverAt("stays", "ams", 95);
    serverAt("well", "ams", 50);
    SourceHost only = serverAt("only", "fra", 50);
    fleet.put("q", "temp > 80 " + part + " tolerate 1 missing allow no series");
    fleet.runBeats(4);
    only.kill();
    fleet.runBeats(4);
    assertThat(pagedServers()).containsOnly("recovers", "stays");

    show(recovers, 50);
    fleet.runBeats(6);

    assertThat(pagedServers()).containsOnly("stays");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum by (instance) (temp) > 80 or absent(temp{site='fra'})",
        "sum by (instance) (temp) / count by (instance) (temp) > 80 or absent(temp{site='fra'})",
        "topk(5, temp) > 80 or absent(temp{site='fra'})",
        "temp > scalar(min(temp{instance='well'})) + 30 or absent(temp{site='fra'})",
        "label_replace(temp, 'instance', '$1:9100', 'instance', '(.*)') > 80"
            + " unless on () max(temp{site='fra'}) > 70",
        "temp{site='ams'} > 80 or on (part) temp{site='fra'} > 80"
      })
  void aRecoveredServersSumEndsItsPageThoughAnotherPartOfItsRuleHasNoServerLeft(String rule) {
    SourceHost first = serverAt("first", "ams", 95);
    SourceHost recovers = serverAt("recovers", "ams", 95);
    SourceHost dies = serverAt("dies", "ams", 95);
    serverAt("stays", "ams", 95);
    serverAt("well", "ams", 50);
    SourceHost only = serverAt("only", "fra", 50);
    fleet.put("q", rule + " tolerate 1 missing allow no series");
    fleet.runBeats(4);
    only.kill();
    fleet.runBeats(4);
    assertThat(pagedServers()).hasSize(4);

    show(first, 50);
    fleet.runBeats(6);
    assertThat(pagedServers()).hasSize(3);

    // The missing are now more than the rule tolerates.
    dies.kill();
    fleet.runBeats(4);
    show(recovers, 50);
    fleet.runBeats(6);

    assertThat(pagedServers().stream().map(instance -> instance.replace(":9100", "")))
        .containsExactly("dies", "stays");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "temp > scalar(min(temp)) + 30",
        "temp > on (part) group_left min by (part) (temp) + 30",
        "temp > ignoring (instance, site) group_left min without (instance, site) (temp) + 30",
        "temp > on (part) group_left temp{site='fra'} + 30",
        "count by (instance) (topk(2, temp)) == 1 and on (instance) temp > 80"
      })
  void aServersPageStaysWhileTheServerThatItIsComparedWithIsDead(String rule) {
    fleet.show(fleet.addServer("hot", "ams"), "temp", "part", Map.of("cpu", 95.0, "gpu", 70.0));
    SourceHost only = serverAt("only", "fra", rule.contains("topk") ? 75 : 10);
    fleet.put("q", "(" + rule + ") or absent(temp{site='fra'}) allow no series");
    fleet.runBeats(4);
    List<String> paged = pagedServers();

    only.kill();
    fleet.runBeats(8);

    assertThat(pagedServers()).contains("hot").isEqualTo(paged);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "topk(3, temp) > 80; false",
        "bottomk(3, 100 - temp) < 20; false",
        "temp > on () group_left () 1.2 * avg(temp); true",
        "temp > 1.5 * scalar(min(temp)); true"
      })
  void aServersPageEndsThoughAnotherCulpritsLastValueIsLost(String rule, boolean needsMaintenance) {
    SourceHost dies = serverAt("dies", "ams", 99);
    SourceHost recovers = serverAt("recovers", "ams", 98);
    serverAt("well", "ams", 50);
    serverAt("cool", "ams", 40);
    fleet.put("q", rule + " tolerate 1 missing allow no series");
    fleet.runBeats(4);
    dies.kill();
    fleet.runBeats(4);
    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.relays().forEach(Host::kill);
    fleet.world.relays().forEach(Host::start);
    fleet.world.coordinators().forEach(Host::start);
    fleet.runBeats(10);
    assertThat(pagedServers()).containsExactly("dies", "recovers");

    show(recovers, 45);
    if (needsMaintenance) {
      fleet.submit(
          new FleetChange.StartMaintenance("w", List.of("recovers"), null, 600_000_000, ""));
    }
    fleet.runBeats(8);

    assertThat(pagedServers()).containsExactly("dies");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 90, 130, 450})
  void theDeathOfAnotherServerThatItsRuleNeedsEndsNoPage(int hotParts) {
    fleet.show(
        fleet.addServer("hot", "ams"),
        "temp",
        "part",
        IntStream.range(0, hotParts)
            .boxed()
            .collect(Collectors.toMap(n -> "p" + n, n -> 95.0 + n)));
    SourceHost needed = fleet.addServer("needed", "ams");
    fleet.show(needed, "serving", "part", Map.of("cpu", 1.0));
    fleet.put("q", "temp > 80 and on () serving tolerate 1 missing allow no series");
    fleet.runBeats(4);
    List<String> paged = pagedServers();

    needed.kill();
    fleet.runBeats(8);

    assertThat(pagedServers()).isNotEmpty().isEqualTo(paged);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "up == 0 for 0s or silent",
        "leeway_source_up == 0",
        "up > 0",
        "up > 0 or absent(up)",
        "sum by (instance) (up) > 0"
      })
  void retiringAServerEndsItsPageThoughTheInventoryListsIt(String rule) {
    List<String> ids = List.of("retired", "dead");
    List<SourceHost> hosts = ids.stream().map(id -> fleet.addServer(id, "ams")).toList();
    hosts.forEach(host -> fleet.show(host, "up", "job", Map.of("node", 1.0)));
    fleet.show(fleet.addServer("alive", "ams"), "up", "job", Map.of("node", 0.0));
    fleet.put("q", rule + " tolerate 2 missing");
    fleet.submit(
        new FleetChange.Expect(
            ids.stream().map(id -> Member.unheard(id, new TreeMap<>())).toList()));
    fleet.runBeats(4);
    hosts.forEach(Host::kill);
    fleet.runBeats(4);
    assertThat(pagedServers()).containsAll(ids);

    fleet.submit(new Command.Retire(List.of("retired")));
    fleet.runBeats(10);

    assertThat(pagedServers()).contains("dead").doesNotContain("retired");
  }

  @Test
  void expectingAServerEndsNoPageOfItsAbsence() {
    serverAt("well", "ams", 50);
    fleet.put("q", "temp > 80 or absent(temp{instance='new'}) tolerate 1 missing allow no series");
    fleet.runBeats(4);
    assertThat(pagedServers()).containsExactly("new");

    fleet.submit(new FleetChange.Expect(List.of(Member.unheard("new", new TreeMap<>()))));
    fleet.runBeats(10);

    assertThat(pagedServers()).containsExactly("new");
  }

  private void retireOneOfTwoDeadCulprits(String rule) {
    List<SourceHost> hot = List.of(serverAt("retired", "ams", 95), serverAt("dead", "ams", 95));
    serverAt("well", "ams", 50);
    fleet.put("q", rule);
    fleet.runBeats(4);
    assertThat(pages()).isNotEmpty();
    hot.forEach(Host::kill);
    fleet.runBeats(4);
    fleet.submit(new Command.Retire(List.of("retired")));
    fleet.runBeats(8);
  }

  @Test
  void everySeriesOfAWideIncidentHasAPage() {
    IntStream.range(0, 130).forEach(n -> serverAt("h" + n, "ams", 100 + 10 * n));
    fleet.put("q", "temp > 80");
    fleet.runBeats(8);

    assertThat(pages().size()).isEqualTo(130);
  }

  /** The other server is silent for a while, and is heard once more before it dies. */
  @Test
  void anAggregatesPageEndsThoughTheOnlyServerAtFaultOnAnotherSideIsDead() {
    SourceHost culprit = serverAt("culprit", "ams", 95);
    serverAt("well", "ams", 50);
    SourceHost web = fleet.addServer("web", "fra");
    fleet.show(web, "lag", "part", Map.of("queue", 1.0));
    fleet.put("q", "max(lag) > 5 or temp > 80 tolerate 1 missing");
    fleet.runBeats(4);
    culprit.kill();
    fleet.runBeats(4);
    fleet.show(web, "lag", "part", Map.of("queue", 9.0));
    fleet.runBeats(4);
    assertThat(pages()).hasSize(2);

    fleet.show(web, "lag", "part", Map.of("queue", 1.0));
    fleet.runBeats(8);

    assertThat(pagedServers()).containsExactly("culprit");
  }

  @Test
  void aPageStillNamesADeadServerAfterNewWaits() {
    SourceHost culprit = serverAt("culprit", "ams", 95);
    serverAt("well", "ams", 50);
    fleet.put("q", "max(temp) > 80 tolerate 1 missing");
    fleet.runBeats(4);
    StandingQuery query =
        fleet.world.coordinators().get(0).coordinatorApi().catalog().queries().get("q");
    Page named = pages().get(0).naming(List.of("culprit"));
    fleet.submit(
        new PageChange.NameServers(List.of(PageChange.Row.of(requireNonNull(query), named))));
    culprit.kill();
    fleet.runBeats(4);
    assertThat(pages().get(0).servers()).containsExactly("culprit");

    fleet.put("q", "max(temp) > 80 for 2s tolerate 1 missing");
    fleet.runBeats(4);

    assertThat(pages()).extracting(Page::servers).containsExactly(List.of("culprit"));
  }

  private void recoverAfterADeath(double last, Supplier<List<? extends Host>> restarted) {
    SourceHost culprit = serverAt("culprit", "ams", 95);
    SourceHost other = serverAt("other", "ams", 50);
    fleet.put("q", "max(temp) > 80 tolerate 1 missing");
    fleet.runBeats(4);
    Runnable mend = fleet.world.network().impair((from, to) -> from == other, Conditions.CUT);
    fleet.runBeats(3);
    show(other, last);
    mend.run();
    fleet.runBeats(1);
    other.kill();
    fleet.runBeats(2);
    restarted.get().forEach(Host::kill);
    restarted.get().forEach(Host::start);
    show(culprit, 50);
    fleet.runBeats(15);
  }

  private void fillTheRoom() {
    for (String broker : List.of("a", "b")) {
      fleet.show(
          fleet.addServer(broker, "ams"),
          "depth",
          "q",
          IntStream.range(0, 490).boxed().collect(Collectors.toMap(n -> broker + n, n -> 99.0)));
    }
    for (int level = 1; level <= 15; level++) {
      fleet.submit(
          new Command.PutQuery(
              "deep" + level, Query.parse("sum by (q) (depth) > %d for 1h".formatted(level))));
    }
    fleet.runBeats(12);
  }

  private SourceHost serverAt(String id, String site, double value) {
    SourceHost server = fleet.addServer(id, site);
    show(server, value);
    return server;
  }

  private void show(SourceHost server, double value) {
    fleet.show(server, "temp", "part", Map.of("cpu", value));
  }

  private void setNow(SourceHost server, boolean isGauge, double value) {
    if (isGauge) {
      server.set(0, value);
    } else {
      Scrape.Builder page = new Scrape.Builder(name -> true);
      page.add("temp", Labels.NONE, value);
      Scrape built = page.build();
      fleet.show(server, built);
      server.publish(built, 0);
    }
  }

  private void run(long forUs) {
    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + forUs);
  }

  private List<String> pagedServers() {
    return pages().stream().map(page -> page.labels().get("instance")).toList();
  }

  private List<Page> pages() {
    return fleet.activePages("q");
  }
}
