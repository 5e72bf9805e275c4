package io.leeway.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.catalog.state.Command;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.simulation.world.Conditions;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.RelayHost;
import io.leeway.simulation.world.SourceHost;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that goes missing together with its relay still counts among its group's servers. */
class LostReportsTest {
  private static final String BY_CUSTOMER = "sum by (customer) (sent)";

  private final ExporterFleet fleet = new ExporterFleet(2);
  private final RelayHost first = fleet.world.addRelay("ams", OptionalLong.empty());
  private final RelayHost second = fleet.world.addRelay("ams", OptionalLong.empty());
  private final SourceHost db = server("db", "db", 900);
  private final SourceHost cache = server("cache", "cache", 100);
  private final SourceHost web = server("web", "web", 100);

  @BeforeEach
  void start() {
    first.start();
    for (String id : List.of("a", "b", "c")) {
      show(fleet.addServer(id, "fra"), "web", 100);
    }
    fleet.put("idle", "max(sum by (app) (req)) < 800 tolerate 3 missing");
    fleet.put("low", "sum by (app) (req) < 50 tolerate 3 missing");
    second.start();
    fleet.runBeats(20);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 500_000, 600_000, 700_000, 1_400_000})
  void aLoneServiceThatDiesWithItsRelayIsUnknown(long afterUs) {
    fleet.world.timeline().after(afterUs, () -> List.of(first, db).forEach(host -> host.kill()));

    assertThat(statesOf("idle", 40)).doesNotContain(AlertState.FIRING);
    assertThat(unknownApps()).containsOnly("db");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 500_000, 600_000, 700_000, 1_400_000})
  void soIsOneThatIsSlowToReachTheNextRelay(long afterUs) {
    fleet.world.timeline().after(afterUs, () -> cutAtATakeover(db));

    assertThat(statesOf("idle", 6)).doesNotContain(AlertState.FIRING).endsWith(AlertState.CLEAR);
  }

  @Test
  void theServersOfASiteComeBackOneByOne() {
    List.of(first, second, db, cache, web).forEach(host -> host.kill());
    fleet.runBeats(40);
    first.start();
    fleet.runBeats(6);
    assertThat(unknownApps()).containsOnly("cache", "db");

    cache.start();
    fleet.runBeats(6);
    assertThat(unknownApps()).containsOnly("db");

    db.start();
    fleet.runBeats(6);
    assertThat(unknownApps()).isEmpty();
    assertThat(fleet.latest("low").result().alert()).isEqualTo(AlertState.CLEAR);
  }

  @Test
  void itOutlastsAnotherTakeoverAndANewServerButNotItsRetirement() {
    first.kill();
    db.kill();
    fleet.runBeats(4);
    first.start();
    server("new", "web", 100);
    fleet.runBeats(10);
    second.kill();
    fleet.runBeats(40);
    assertThat(unknownApps()).containsOnly("db");

    fleet.submit(new Command.Retire(List.of("db")));
    fleet.runBeats(6);
    assertThat(unknownApps()).isEmpty();
  }

  @Test
  void aServerOfACommonServiceIsTolerated() {
    first.kill();
    web.kill();
    fleet.runBeats(3);

    assertThat(statesOf("low", 5)).containsOnly(AlertState.CLEAR);
  }

  @Test
  void soIsOneWhoseZoneChangesBeforeItHasARelayAgain() {
    List.of(first, second, db, web).forEach(host -> host.kill());
    fleet.submit(new Command.Retire(List.of("web")));
    fleet.runBeats(4);
    first.start();
    fleet.runBeats(6);

    assertThat(unknownApps()).containsOnly("db");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void everyCoordinatorKnowsTheHistogramsThatAZoneHasLost(boolean isSilent) {
    fleet.show(db, bucketsOf("db"));
    fleet.show(web, bucketsOf("web"));
    fleet.show(fleet.addServer("d", "fra"), bucketsOf("web"));
    fleet.show(fleet.addServer("e", "fra"), bucketsOf("web"));
    fleet.put("q", "histogram_quantile(0.7, sum by (app, le) (t_bucket)) > 5 tolerate 3 missing");
    fleet.runBeats(20);
    first.kill();
    (isSilent ? second : db).kill();
    fleet.runBeats(3);

    assertThat(statesOf("q", 3)).containsOnly(AlertState.UNKNOWN);
  }

  /** A profile lists no label with so many values (bug 3580). */
  @ParameterizedTest
  @ValueSource(strings = {"topk(1, %s)", "max(%s)"})
  void aResultOverManyGroupsIsNotUsableWithoutAServerThatDiedWithItsRelay(String form) {
    showCustomers();
    fleet.put("top", form.formatted(BY_CUSTOMER) + " within 1 tolerate 3 missing");
    fleet.put("each", BY_CUSTOMER + " within 1 tolerate 3 missing");
    fleet.runBeats(10);
    first.kill();
    db.kill();

    assertThat(usableOf("top", 20)).containsOnly(false);
    assertThat(usableOf("each", 2)).containsOnly(true);

    first.start();
    fleet.runBeats(10);
    second.kill();
    assertThat(usableOf("top", 20)).containsOnly(false);

    fleet.submit(new Command.Retire(List.of("db")));
    fleet.runBeats(6);
    assertThat(usableOf("top", 2)).containsOnly(true);
  }

  @Test
  void aRankingThatIsPutAfterADeathWaitsForTheRetirementThroughATakeover() {
    showCustomers();
    fleet.runBeats(10);
    db.kill();
    fleet.runBeats(4);
    fleet.put("top", "topk(1, " + BY_CUSTOMER + ") within 1 tolerate 3 missing");
    fleet.runBeats(6);
    assertThat(usableOf("top", 2)).containsOnly(false);

    first.kill();
    assertThat(usableOf("top", 12)).containsOnly(false);

    fleet.submit(new Command.Retire(List.of("db")));
    fleet.runBeats(6);
    assertThat(usableOf("top", 2)).containsOnly(true);
  }

  @Test
  void itIsUsableBesideADeadServerThatHasNoneOfItsSeries() {
    showCustomers();
    fleet.runBeats(10);
    cache.kill();
    fleet.runBeats(4);
    fleet.put("top", "topk(1, " + BY_CUSTOMER + ") within 1 tolerate 3 missing");
    fleet.runBeats(6);
    assertThat(usableOf("top", 2)).containsOnly(true);

    first.kill();
    fleet.runBeats(10);
    assertThat(usableOf("top", 2)).containsOnly(true);
  }

  /** The database has the largest customer, and shares the others with the web server. */
  private void showCustomers() {
    Map<String, Double> sent = new HashMap<>();
    for (int customer = 0; customer < 20; customer++) {
      sent.put("c" + customer, 10.0 * customer);
    }
    fleet.show(web, "sent", "customer", Map.copyOf(sent));
    sent.put("largest", 900.0);
    fleet.show(db, "sent", "customer", sent);
  }

  private List<Boolean> usableOf(String query, int beats) {
    List<Boolean> usable = new ArrayList<>();
    for (int beat = 0; beat < beats; beat++) {
      fleet.runBeats(1);
      for (CoordinatorHost host : fleet.world.coordinators()) {
        Answer answer = fleet.latestAt(host, query);
        usable.add(
            answer.result().actOn() != null
                || answer.groups().stream().anyMatch(group -> group.result().actOn() != null));
      }
    }
    return usable;
  }

  private static Scrape bucketsOf(String app) {
    Scrape.Builder page = new Scrape.Builder(name -> true);
    Map.of("1", 5, "2", 9, "+Inf", 10)
        .forEach((edge, count) -> page.add("t_bucket", Labels.of("app", app, "le", edge), count));
    return page.build();
  }

  private void cutAtATakeover(SourceHost server) {
    first.kill();
    Runnable mend = fleet.world.network().impair((from, to) -> from == server, Conditions.CUT);
    fleet.world.timeline().after(2_000_000, mend);
  }

  private List<AlertState> statesOf(String query, int beats) {
    List<AlertState> states = new ArrayList<>();
    for (int beat = 0; beat < beats; beat++) {
      fleet.runBeats(1);
      for (CoordinatorHost host : fleet.world.coordinators()) {
        states.add(fleet.latestAt(host, query).result().alert());
      }
    }
    return states;
  }

  /** Every coordinator must give the same, whether or not it owns the zone. */
  private List<String> unknownApps() {
    List<List<String>> byCoordinator =
        fleet.world.coordinators().stream()
            .map(host -> unknownAppsIn(fleet.latestAt(host, "low")))
            .distinct()
            .toList();
    assertThat(byCoordinator).hasSize(1);
    return byCoordinator.get(0);
  }

  private static List<String> unknownAppsIn(Answer answer) {
    return answer.groups().stream()
        .filter(group -> group.result().alert() == AlertState.UNKNOWN)
        .map(group -> group.labels().getOrDefault("app", ""))
        .toList();
  }

  private SourceHost server(String id, String app, double requests) {
    SourceHost server = fleet.addServer(id, "ams", config -> config.relay(second.address()));
    show(server, app, requests);
    return server;
  }

  private void show(SourceHost server, String app, double requests) {
    fleet.show(server, "req", "app", Map.of(app, requests));
  }
}
