package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.OriginChange;
import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.PageEnds;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.share.AnsweredQueries;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SimulatedLog.Way;
import io.leeway.simulation.world.SourceHost;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Alerts page while the catalog takes no writes, and get their rows when it is back. */
class PagesWithoutRowsTest {
  private final ExporterFleet fleet = new ExporterFleet(3);
  private final SourceHost server = fleet.addServer("a", "ams");
  private final SourceHost other = fleet.addServer("b", "ams");

  @ParameterizedTest
  @ValueSource(strings = {"", " tolerate 1 missing"})
  void aFiringPagesAtOnceAndEndsAfterItsRowIsWritten(String tolerance) {
    Runnable restore = beginOutageWith("heat > 80" + tolerance);
    show(99);
    fleet.runBeats(3);
    assertThat(rowless()).containsExactly("a", "a", "a");

    show(50);
    fleet.runBeats(5);
    assertThat(rowless()).containsExactly("a", "a", "a");

    restore.run();
    while (!rowless().isEmpty()) {
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 10_000);
    }
    assertThat(fleet.activePages("hot")).hasSize(1);
    fleet.runBeats(4);
    assertThat(fleet.activePages("hot")).isEmpty();
    assertThat(rowless()).isEmpty();
  }

  /** Bug 6358. */
  @Test
  void aPageKeepsItsNumberWhenItGetsItsRow() {
    CoordinatorApi api = beginToPostAnEnd();
    Runnable restore = cutTheCatalog();
    show(99);
    fleet.runBeats(4);
    assertThat(api.rowlessPagesOf("hot")).extracting(Page::number).containsExactly(1);

    fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + CatalogTimes.LATEST_POST_US);
    restore.run();
    fleet.runBeats(10);

    assertThat(fleet.activePages("hot")).extracting(Page::number).containsExactly(1);
  }

  @Test
  void aPageKeepsItsNumberThoughItsFirstWriteCommitsLate() {
    CoordinatorApi api = beginToPostAnEnd();
    Runnable restore = fleet.world.log().impair((host, way) -> way == Way.READING, Conditions.CUT);
    api.submit("settle", new PageChange.SettlePost(1, "am"), outcome -> {});
    show(99);
    fleet.runBeats(3);
    int sent = api.rowlessPagesOf("hot").get(0).number();

    restore.run();
    fleet.runBeats(10);

    assertThat(fleet.activePages("hot")).extracting(Page::number).containsExactly(sent);
  }

  /** Bug 4421. The row has the first failure, and cannot be told that the condition holds again. */
  @ParameterizedTest
  @ValueSource(strings = {"", " for 30s"})
  void aPageIsKeptFromItsLastFailureThoughItHeldOnlyDuringAnOutage(String wait) {
    beginOutageWith("heat > 80" + wait + " keep_firing_for 18s").run();
    show(99);
    fleet.runBeats(25);
    assertThat(fleet.activePages("hot")).hasSize(1);
    show(50);
    fleet.runBeats(2);
    Runnable restore = cutTheCatalog();
    show(99);
    fleet.runBeats(12);
    show(50);
    fleet.runBeats(1);

    restore.run();
    fleet.runBeats(8);
    assertThat(fleet.activePages("hot")).hasSize(1);
    fleet.runBeats(10);
    assertThat(fleet.activePages("hot")).isEmpty();
  }

  @Test
  void aDeadServersPageGetsItsRow() {
    pageAndDieDuringAnOutage().run();
    fleet.runBeats(10);

    assertThat(fleet.activePages("hot")).hasSize(1);
  }

  @Test
  void soDoesItIfEveryCoordinatorHasRestarted() {
    Runnable restore = pageAndDieDuringAnOutage();
    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.coordinators().forEach(Host::start);
    restore.run();
    fleet.runBeats(10);

    assertThat(fleet.activePages("hot")).hasSize(1);
  }

  @Test
  void aSavedPageOutlastsASecondRestartAndEndsWithItsTrouble() {
    Runnable restore = pageAndDieDuringAnOutage();
    for (int restart = 0; restart < 2; restart++) {
      fleet.world.coordinators().forEach(Host::kill);
      fleet.world.coordinators().forEach(Host::start);
      fleet.runBeats(3);
    }
    restore.run();
    fleet.runBeats(10);
    assertThat(fleet.activePages("hot")).hasSize(1);

    server.start();
    show(50);
    fleet.runBeats(10);
    assertThat(fleet.activePages("hot")).isEmpty();
    assertThat(fleet.world.coordinators())
        .allMatch(host -> host.coordinatorApi().pagesToSave().isEmpty());
  }

  @Test
  void aSavedPageThatOthersHaveRecordedAndEndedDoesNotReturn() {
    Runnable restore = pageAndDieDuringAnOutage();
    CoordinatorHost late = fleet.world.coordinators().get(2);
    late.kill();
    restore.run();
    server.start();
    show(50);
    fleet.runBeats(20);
    List<PageEnds.End> ends =
        fleet.world.coordinators().get(0).coordinatorApi().catalog().pages().ends().all();
    assertThat(ends).hasSize(1);

    late.start();
    fleet.runBeats(10);
    assertThat(late.coordinatorApi().catalog().pages().ends().all()).isEqualTo(ends);
    assertThat(late.coordinatorApi().pagesToSave()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void soDoesItIfOneCoordinatorHasRestarted(int number) {
    Runnable restore = pageAndDieDuringAnOutage();
    fleet.world.coordinators().get(number).kill();
    fleet.world.coordinators().get(number).start();
    fleet.runBeats(5);
    restore.run();
    fleet.runBeats(10);

    assertThat(fleet.activePages("hot")).hasSize(1);
  }

  /** Bugs 5004, 5308 and 5313. */
  @Test
  void aSavedPageIsOpenAndGetsItsRowThoughItsAlertIsUnavailable() {
    Runnable restore = beginOutageWith("max(heat{instance='a'}) > 80");
    show(99);
    fleet.runBeats(4);
    server.kill();
    restartAll();
    restore.run();

    CoordinatorApi api = fleet.world.coordinators().get(0).coordinatorApi();
    for (int step = 0; step < 1_000; step++) {
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 10_000);
      if (api.catalog().revision() > 0 && fleet.activePages("hot").isEmpty()) {
        assertThat(api.rowlessPagesOf("hot")).hasSize(1);
      }
    }
    assertThat(fleet.activePages("hot")).hasSize(1);
  }

  /** Bug 5311. */
  @Test
  void aServerThatFiresInAnOutageLosesItsExcuseThoughEveryCoordinatorRestarts() {
    fleet.show(fleet.addServer("c", "ams"), "heat", "disk", Map.of("d0", 50.0));
    beginOutageWith("max(heat) > 80 tolerate 1 missing").run();
    other.kill();
    fleet.runBeats(12);
    show(99);
    fleet.runBeats(4);
    assertThat(fleet.activePages("hot")).allMatch(page -> page.excused().contains("b")).hasSize(1);

    Runnable restore = cutTheCatalog();
    other.start();
    fleet.show(other, "heat", "disk", Map.of("d0", 99.0));
    fleet.runBeats(8);
    other.kill();
    show(50);
    fleet.runBeats(3);
    restartAll();
    restore.run();
    fleet.runBeats(12);

    assertThat(fleet.activePages("hot")).hasSize(1);
  }

  /** Bug 5309. */
  @Test
  void aSavedPageThatHasEndedDoesNotCutShortTheNextWait() {
    Runnable restore = beginOutageWith("heat > 80 for 36s");
    show(99);
    fleet.runBeats(25);
    CoordinatorHost late = fleet.world.coordinators().get(2);
    assertThat(late.coordinatorApi().pagesToSave()).hasSize(1);
    late.kill();
    restore.run();
    show(50);
    fleet.runBeats(20);
    show(99);
    fleet.runBeats(3);

    late.start();
    for (int beat = 0; beat < 10; beat++) {
      fleet.runBeats(1);
      assertThat(fleet.activePages("hot")).isEmpty();
    }
  }

  /** Bugs 5053, 5102 and 5304. */
  @Test
  void theSeriesOfAlertsHasAPageWithoutARowAndRulesOutNoOther() {
    fleet.put("escalate", "count(ALERTS{alertname='hot'}) > 0");
    fleet.put("unpaged", "(count(ALERTS{alertname='hot'}) or vector(0)) < 1");
    Runnable restore = beginOutageWith("heat > 80");
    fleet.runBeats(3);
    assertThat(fleet.latest("unpaged").result().alert()).isEqualTo(AlertState.UNKNOWN);

    show(99);
    fleet.runBeats(4);
    assertThat(fleet.latest("escalate").result().alert()).isEqualTo(AlertState.FIRING);
    assertThat(fleet.latest("unpaged").result().alert()).isEqualTo(AlertState.CLEAR);

    show(50);
    restore.run();
    fleet.runBeats(15);
    assertThat(fleet.latest("unpaged").result().alert()).isEqualTo(AlertState.FIRING);
  }

  /** Bug 5316. */
  @Test
  void aCoordinatorThatDidNotAnswerAnAlertKnowsOfItsPage() {
    IntStream.range(0, AnsweredQueries.FEW_QUERIES)
        .forEach(
            n -> fleet.submit(new Command.PutQuery("q" + n, Query.parse("sum(idle) within 1"))));
    Runnable restore = beginOutageWith("max(heat) > 80 tolerate 1 missing");
    restore.run();
    fleet.runBeats(10);
    List<CoordinatorHost> bystanders =
        fleet.world.coordinators().stream()
            .filter(host -> !host.coordinatorApi().answers("hot"))
            .toList();
    assertThat(bystanders).isNotEmpty();
    cutTheCatalog();
    show(99);
    fleet.runBeats(4);
    server.kill();
    fleet.runBeats(3);

    bystanders.forEach(host -> host.request(api -> api.keepAnswering(Set.of("hot"))));
    fleet.runBeats(4);
    assertThat(bystanders)
        .allMatch(host -> fleet.latestAt(host, "hot").status() != Status.UNAVAILABLE)
        .allMatch(host -> fleet.latestAt(host, "hot").result().alert() == AlertState.UNKNOWN);
  }

  @Test
  void anAdoptedPageWaitsForEveryMissingServerAndThenEnds() {
    beginOutageWith("max(heat) > 80 tolerate 1 missing").run();
    show(99);
    fleet.runBeats(3);
    server.kill();
    fleet.runBeats(3);
    fleet.put("copy", "max(heat) > 80 tolerate 1 missing");
    fleet.runBeats(3);

    fleet.world.coordinators().get(0).request(api -> api.adoptPage("copy", new TreeMap<>()));
    fleet.runBeats(8);
    assertThat(fleet.activePages("copy")).hasSize(1);

    server.start();
    show(50);
    fleet.runBeats(10);
    assertThat(fleet.activePages("copy")).isEmpty();
    assertThat(fleet.world.coordinators())
        .allMatch(host -> host.coordinatorApi().pagesToSave().isEmpty());
  }

  @Test
  void aRestoredPageWaitsForAServerThatWasLastHeardAtFault() {
    String rule = "max(heat) > 80 tolerate 1 missing";
    beginOutageWith(rule).run();
    show(99);
    fleet.runBeats(3);
    server.kill();
    fleet.runBeats(3);
    StandingQuery saved = new StandingQuery("saved", Query.parse(rule), 1, 0, "", Metadata.NONE);
    Page page = Page.none(new TreeMap<>()).opened(1, Excused.of(List.of("a")), 2);

    OriginChange.BeginRestore begun = new OriginChange.BeginRestore(0, 1, 2);
    fleet.submit(begun);
    fleet.submit(new PageChange.Restore(saved, List.of(page)));
    fleet.submit(new Command.RestoreQueries(1, List.of(saved)));
    fleet.submit(new OriginChange.FinishRestore(begun));
    assertThat(fleet.activePages("saved")).hasSize(1);
    fleet.runBeats(10);

    assertThat(fleet.activePages("saved")).hasSize(1);
    server.start();
    show(50);
    fleet.runBeats(10);
    assertThat(fleet.activePages("saved")).isEmpty();
  }

  private void restartAll() {
    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.coordinators().forEach(Host::start);
  }

  @Test
  void aWaitRunsInFullAndNoLonger() {
    beginOutageWith("heat > 80 for 18s");
    show(99);
    fleet.runBeats(10);
    assertThat(rowless()).isEmpty();

    fleet.runBeats(3);
    assertThat(rowless()).containsExactly("a", "a", "a");
  }

  /** The wait's row cannot be removed, and must not count for the next wait. */
  @Test
  void aWaitThatIsBrokenStartsAgainWhateverItsRowSays() {
    beginOutageWith("heat > 80 for 36s").run();
    show(99);
    fleet.runBeats(16);
    cutTheCatalog();
    show(50);
    fleet.runBeats(3);
    show(99);

    fleet.runBeats(20);
    assertThat(rowless()).isEmpty();
    fleet.runBeats(3);
    assertThat(rowless()).containsExactly("a", "a", "a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"leeway_source_up == 0 for 5s", "up == 0 for 5s or silent"})
  void aServerThatDiesPagesAndOneThatSaysGoodbyeDoesNot(String rule) {
    List<SourceHost> all = List.of(server, other, fleet.addServer("c", "ams"));
    all.forEach(one -> fleet.show(one, "up", "job", Map.of("node", 1.0)));
    fleet.put("hot", rule + " tolerate 2 missing");
    fleet.runBeats(8);
    cutTheCatalog();
    other.source().leave();
    fleet.runBeats(1);
    other.kill();
    server.kill();

    fleet.runBeats(10);
    assertThat(rowless()).containsExactly("a", "a", "a");
  }

  @Test
  void aCatalogThatTakesWritesHasNoPageWithoutItsRow() {
    beginOutageWith("heat > 80").run();
    show(99);
    fleet.runBeats(1);
    for (int step = 0; step < 36; step++) {
      fleet.world.timeline().runUntil(fleet.world.timeline().nowUs() + 50_000);
      assertThat(rowless()).isEmpty();
    }
    assertThat(fleet.activePages("hot")).hasSize(1);
  }

  @Test
  void noMorePagesAreSentThanTheCatalogHasRoomFor() {
    beginOutageWith("heat > 80");
    String padding = "x".repeat(100);
    for (int beat = 0; beat < 70; beat++) {
      String prefix = padding + beat + "-";
      fleet.show(
          server,
          "heat",
          "disk",
          IntStream.range(0, 90)
              .boxed()
              .collect(Collectors.toMap(one -> prefix + one, any -> 99.0)));
      fleet.runBeats(1);
    }

    List<Page> pages = fleet.world.coordinators().get(0).coordinatorApi().rowlessPagesOf("hot");
    assertThat(pages).anyMatch(page -> page.group().equals(Page.OVERFLOW));
    assertThat(pages.stream().mapToLong(Page::bytes).sum()).isBetween(1_900_000L, 2_010_000L);
  }

  /** Returns the coordinator whose post of a page's end has had no reply yet. */
  private CoordinatorApi beginToPostAnEnd() {
    beginOutageWith("heat > 80").run();
    show(99);
    fleet.runBeats(4);
    show(50);
    fleet.runBeats(4);
    CoordinatorApi api = fleet.world.coordinators().get(0).coordinatorApi();
    long end = api.catalog().pages().ends().all().get(0).page().version();
    api.submit("post", new PageChange.BeginPost(1, List.of(end)), outcome -> {});
    fleet.runBeats(1);
    return api;
  }

  private Runnable pageAndDieDuringAnOutage() {
    Runnable restore = beginOutageWith("heat > 80 for 4s tolerate 1 missing");
    show(99);
    fleet.runBeats(6);
    server.kill();
    fleet.runBeats(3);
    assertThat(rowless()).containsExactly("a", "a", "a");
    return restore;
  }

  private Runnable beginOutageWith(String rule) {
    fleet.show(other, "heat", "disk", Map.of("d0", 50.0));
    show(50);
    fleet.put("hot", rule);
    fleet.runBeats(4);
    return cutTheCatalog();
  }

  private void show(double heat) {
    fleet.show(server, "heat", "disk", Map.of("d0", heat));
  }

  /** Returns the server of each page that any coordinator holds without a row. */
  private List<String> rowless() {
    return fleet.world.coordinators().stream()
        .flatMap(host -> host.coordinatorApi().rowlessPagesOf("hot").stream())
        .map(page -> page.labels().get("instance"))
        .toList();
  }

  private Runnable cutTheCatalog() {
    return fleet.world.log().impair((host, way) -> true, Conditions.CUT);
  }
}
