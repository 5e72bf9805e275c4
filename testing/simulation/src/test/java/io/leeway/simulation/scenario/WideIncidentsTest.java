package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.model.metric.Metric;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Every series at fault has a page, though an answer lists only a few hundred. */
class WideIncidentsTest {
  private static final int SERVERS = 60;
  private static final int DISKS = 25;

  /** No answer lists this server's last disk, since it is the mildest and the last by name. */
  private static final String LAST = "s" + (100 + SERVERS - 1);

  private static final String LAST_DISK = "d" + (100 + DISKS - 1);

  private final ExporterFleet fleet = new ExporterFleet(3);
  private final List<SourceHost> servers = new ArrayList<>();
  private String suffix = "";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "used > 90",
        "used > 90 tolerate 5% missing",
        "used > 90 for 20s tolerate 5% missing",
        "used > 90 or absent(used)",
        "sum(used) < 0 or used > 90 for 5s",
        "used > 90 and on() sum(used) > 5",
        "100 - used < 10"
      })
  void everySeriesGetsOnePageAndLosesItWhenItRecovers(String rule) {
    beginIncident(rule);
    fleet.runBeats(24);
    assertThat(pages()).hasSize(SERVERS * DISKS);

    IntStream.range(SERVERS / 2, SERVERS).forEach(server -> fill(server, false));
    fleet.runBeats(12);
    assertThat(pages()).hasSize(SERVERS * DISKS / 2);

    IntStream.range(0, SERVERS).forEach(server -> fill(server, false));
    fleet.runBeats(6);
    assertThat(pages()).isEmpty();
    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  @Test
  void aProxyWith600OriginsDownPages() {
    Map<String, Double> origins = new HashMap<>();
    IntStream.range(0, 600).forEach(origin -> origins.put("origin" + origin, 1.0));
    fleet.show(fleet.addServer("proxy", "a"), "is_down", "origin", origins);
    fleet.put("q", "is_down == 1");
    fleet.runBeats(8);

    assertThat(fleet.latest("q").result().alert()).isEqualTo(AlertState.FIRING);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "is_down == 1",
        "is_down == 1 tolerate 1 missing",
        "is_down == 1 for 20s tolerate 1 missing"
      })
  void eachOriginOfAProxyHasAPageUntilItRecoversThoughNoReportCanListThem(String rule) {
    SourceHost proxy = fleet.addServer("proxy", "a");
    showOrigins(fleet.addServer("well", "b"), 0);
    showOrigins(proxy, 0);
    fleet.put("q", rule);
    fleet.runBeats(4);

    showOrigins(proxy, 1_500);
    fleet.runBeats(24);
    assertThat(pages()).hasSize(1_500);

    showOrigins(proxy, 700);
    fleet.runBeats(14);
    assertThat(pages()).hasSize(700);

    proxy.kill();
    fleet.runBeats(20);
    assertThat(pages()).hasSize(700);

    proxy.start();
    showOrigins(proxy, 0);
    fleet.runBeats(10);
    assertThat(pages()).isEmpty();
  }

  @Test
  void anOriginThatNoReportListsWaitsForItsWholeForAfterADip() {
    SourceHost proxy = fleet.addServer("proxy", "a");
    showOrigins(proxy, 601);
    fleet.put("q", "is_down == 1 for 36s");
    fleet.runBeats(12);
    showOrigins(proxy, 600);
    fleet.runBeats(1);
    showOrigins(proxy, 601);

    fleet.runBeats(6);
    assertThat(pages()).isEmpty();
    fleet.runBeats(13);
    assertThat(pages()).hasSize(600);
    fleet.runBeats(7);
    assertThat(pages()).hasSize(601);
  }

  @Test
  void manyProxiesTakeTurns() {
    IntStream.range(0, 7).forEach(n -> showOrigins(fleet.addServer("p" + n, "z" + n % 2), 510));
    fleet.put("q", "is_down == 1");
    fleet.runBeats(20);

    assertThat(pages()).hasSize(7 * 510);
  }

  @Test
  void everySeriesPagesAfterAWaitThoughTheRuleTestsNothing() {
    beginIncident("used for 20s");
    fleet.runBeats(30);

    assertThat(pages()).hasSize(SERVERS * DISKS);
  }

  @Test
  void anUnlistedSeriesWaitsForItsWholeForAfterADip() {
    beginIncident("used > 90 for 36s");
    fleet.runBeats(12);
    fill(SERVERS - 1, false);
    fleet.runBeats(2);
    fill(SERVERS - 1, true);

    for (int beat = 0; beat < 19; beat++) {
      fleet.runBeats(1);
      assertThat(pagesOfLast()).isEmpty();
    }
    assertThat(pages()).hasSize((SERVERS - 1) * DISKS);
    fleet.runBeats(7);
    assertThat(pagesOfLast()).hasSize(DISKS);
  }

  @Test
  void anUnlistedSeriesPageHasItsValueAndOutlastsItsServerAndEveryCoordinator() {
    beginIncident("used > 90 tolerate 5% missing");
    fleet.runBeats(10);
    servers.get(SERVERS - 1).kill();
    fleet.world.coordinators().forEach(Host::kill);
    fleet.world.coordinators().forEach(Host::start);
    fleet.runBeats(20);

    assertThat(pagesOfLast())
        .hasSize(DISKS)
        .filteredOn(page -> LAST_DISK.equals(page.group().get("disk")))
        .singleElement()
        .satisfies(page -> assertThat(requireNonNull(page.value()).middle()).isBetween(90.0, 92.0));
  }

  @Test
  void everyServerWhoseGaugeIsAtFaultHasAPage() {
    fleet.declare(new Metric("load", "", 0, 1_000, 0.5));
    IntStream.range(0, 320)
        .forEach(n -> fleet.addServerWithOnly("load", "h" + n, "ams").set(0, 100 + n));
    fleet.put("q", "load > 80 for 4s");
    fleet.runBeats(14);

    assertThat(pages()).hasSize(320);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leeway_source_up == 0", "leeway_source_up == 0 for 10s"})
  void everySilentServerHasAPage(String rule) {
    IntStream.range(0, 700).forEach(n -> servers.add(fleet.addServer("h" + n, "ams")));
    fleet.put("q", rule);
    fleet.runBeats(5);
    servers.subList(0, 320).forEach(Host::kill);
    fleet.runBeats(14);

    assertThat(pages()).hasSize(320);
  }

  @Test
  void everyLongSeriesPagesUnderAConditionThatAlsoNeedsAnAggregate() {
    suffix = "x".repeat(200);
    beginIncident("used > 90 and on() sum(used) > 5");
    fleet.runBeats(24);

    assertThat(pages().size()).isEqualTo(SERVERS * DISKS);
  }

  @Test
  void aProxyWith600OriginsDownPagesUnderAConditionThatAlsoNeedsAnAggregate() {
    showOrigins(fleet.addServer("proxy", "a"), 600);
    fleet.put("q", "is_down == 1 and on() sum(is_down) > 5");
    fleet.runBeats(10);

    assertThat(pages().size()).isEqualTo(600);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "is_down == 1 and on() sum(is_down) > 5",
        "is_down / on() group_left sum(is_down) > 0.001"
      })
  void suchPagesWaitInFullAndEndOneByOne(String condition) {
    SourceHost proxy = fleet.addServer("proxy", "a");
    showOrigins(proxy, 600);
    fleet.put("q", condition + " for 54s");
    fleet.runBeats(25);
    showOrigins(proxy, 550);
    fleet.runBeats(1);
    showOrigins(proxy, 600);
    fleet.runBeats(3);
    assertThat(pages().size()).isZero();

    fleet.runBeats(24);
    assertThat(pages().size()).isEqualTo(550);
    fleet.runBeats(70);
    assertThat(pages().size()).isEqualTo(600);

    showOrigins(proxy, 520);
    fleet.runBeats(30);
    assertThat(pages().size()).isEqualTo(520);
  }

  @Test
  void suchPagesFollowTheAggregateAndOutlastTheServerThatMadeItHold() {
    showOrigins(fleet.addServer("proxy", "a"), 600);
    SourceHost busy = fleet.addServer("busy", "a");
    fleet.show(fleet.addServer("idle", "a"), "load", "cpu", Map.of("0", 1.0));
    fleet.show(busy, "load", "cpu", Map.of("0", 1.0));
    fleet.put("q", "is_down == 1 and on() sum(load) > 5 tolerate 1 missing");
    fleet.runBeats(12);
    assertThat(pages().size()).isZero();

    fleet.show(busy, "load", "cpu", Map.of("0", 9.0));
    fleet.runBeats(8);
    assertThat(pages().size()).isEqualTo(600);
    busy.kill();
    fleet.runBeats(12);
    assertThat(pages().size()).isEqualTo(600);

    busy.start();
    fleet.show(busy, "load", "cpu", Map.of("0", 1.0));
    fleet.runBeats(16);
    assertThat(pages().size()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "is_down > scalar(avg(is_down)) or is_down < scalar(min(is_down))",
        "is_down > scalar(avg(is_down)) and is_down >= scalar(max(is_down))",
        "is_down >= on () group_left min(is_down) unless is_down < scalar(avg(is_down))"
      })
  void soDoesAConditionThatHoldsEachSeriesAgainstTwoAggregates(String condition) {
    SourceHost proxy = fleet.addServer("proxy", "a");
    showOrigins(proxy, 600);
    fleet.put("q", condition);
    fleet.runBeats(12);
    assertThat(pages().size()).isEqualTo(600);

    showOrigins(proxy, 520);
    fleet.runBeats(30);
    assertThat(pages().size()).isEqualTo(520);
  }

  @Test
  void soDoesOneThatStoodBeforeTheIncident() {
    assertThat(pagesOfALaterIncident("is_down > scalar(max(is_down)) * 0.8")).isEqualTo(600);
  }

  @Test
  @ExpectedToFail("Bug 4340: an aggregate is not narrowed for the series that no answer lists")
  void soDoesOneWhoseSeriesEqualTheAggregate() {
    assertThat(pagesOfALaterIncident("is_down >= scalar(max(is_down)) > 0")).isEqualTo(600);
  }

  private int pagesOfALaterIncident(String condition) {
    SourceHost proxy = fleet.addServer("proxy", "a");
    showOrigins(proxy, 0);
    fleet.put("q", condition);
    fleet.runBeats(4);
    showOrigins(proxy, 600);
    fleet.runBeats(40);
    return pages().size();
  }

  @Test
  @ExpectedToFail("Bug 3540: a server's list is judged only if the formula has no other list")
  void soDoesOneThatHoldsTwoListsAgainstAggregates() {
    showOrigins(fleet.addServer("proxy", "a"), 600);
    fleet.put("q", "is_down > scalar(avg(is_down)) or is_slow > scalar(avg(is_down))");
    fleet.runBeats(12);

    assertThat(pages().size()).isEqualTo(600);
  }

  private void showOrigins(SourceHost proxy, int down) {
    Map<String, Double> origins = new HashMap<>();
    IntStream.range(0, 1_500).forEach(n -> origins.put("origin" + n, n < down ? 1.0 : 0));
    fleet.show(proxy, "is_down", "origin", origins);
  }

  private void beginIncident(String rule) {
    for (int server = 0; server < SERVERS; server++) {
      servers.add(fleet.addServer("s" + (100 + server), server % 3 == 0 ? "ams" : "fra"));
      fill(server, false);
    }
    fleet.put("q", rule);
    fleet.runBeats(5);
    IntStream.range(0, SERVERS).forEach(server -> fill(server, true));
  }

  private void fill(int server, boolean isFull) {
    Map<String, Double> disks = new HashMap<>();
    for (int disk = 0; disk < DISKS; disk++) {
      disks.put("d" + (100 + disk) + suffix, isFull ? 99.0 - disk / 4.0 - server / 50.0 : 10);
    }
    fleet.show(servers.get(server), "used", "disk", disks);
  }

  private List<Page> pages() {
    return fleet.activePages("q");
  }

  private List<Page> pagesOfLast() {
    return pages().stream().filter(page -> LAST.equals(page.group().get("instance"))).toList();
  }
}
