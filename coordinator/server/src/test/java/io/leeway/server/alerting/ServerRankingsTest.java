package io.leeway.server.alerting;

import static io.leeway.server.alerting.Snapshots.FIRING;
import static io.leeway.server.alerting.Snapshots.result;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whom a page names. The ranking is of load, and older than the alert's revision. */
class ServerRankingsTest {
  private final ServerRankings rankings = new ServerRankings();

  @ParameterizedTest
  @CsvSource({
    "sum(load) > 500, 900, 20, a",
    "sum(load) > 500, 900, 600, a b",
    "sum(load) > 500, 400, 300, a b",
    "max(load) > 80, 99, 10, a",
    "max(load) * 100 > 9000, 99, 10, a",
    "90 < max(load), 99, 10, a",
    "max(load) > 90 and sum(free) > 1, 99, 10, a",
    "max(heat) > 90, 99, 10, ''"
  })
  void onlyTheServersAtFaultAreNamed(String alert, int a, int b, String named) {
    assertThat(namesIn(rankings.changes(snapshot(0, alert, List.of(), a, b)))).isEqualTo(named);
  }

  @Test
  void aServerAtFaultStaysNamedWhileItIsMissingAndAnInnocentOneIsNotNamed() {
    AlertSnapshot snapshot =
        snapshot(0, "max(load) > 90", List.of("dead", "b"), 99, 10, "dead", "innocent");

    assertThat(namesIn(rankings.changes(snapshot))).isEqualTo("a dead");
  }

  /** Bug 4423. The page excuses c, which fell silent just before it opened. */
  @Test
  void aServerThatThePageDoesNotWaitForIsNotNamed() {
    AlertSnapshot snapshot = snapshot(0, "max(load) > 90", List.of("c"), 99, 10, "c");

    assertThat(namesIn(rankings.changes(snapshot))).isEqualTo("a");
  }

  @ParameterizedTest
  @CsvSource({"max(heat) > 90, true", "max(load) > 80, false"})
  void aRankingOfAFormerExpressionIsDeleted(String alert, boolean isDeleted) {
    rankings.changes(snapshot(0, alert, List.of(), 99, 10));

    List<Command> later = rankings.changes(snapshot(61, alert, List.of(), 99, 10));
    assertThat(later.contains(new Command.DeleteQuery("servers-of:Hot"))).isEqualTo(isDeleted);
  }

  @ParameterizedTest
  @CsvSource({"customer, 0", "pool, 1"})
  void noRankingIsAskedForGroupsOfSeries(String label, int puts) {
    assertThat(rankings.changes(snapshot(0, "sum by (" + label + ") (lag) > 30", List.of(), 1, 1)))
        .hasSize(puts);
  }

  @Test
  void serversThatHaveChangedPlacesAreNamedAgain() {
    assertThat(namesIn(rankings.changes(snapshot(0, "max(load) > 80", List.of("b", "a"), 900, 90))))
        .isEqualTo("a b");
  }

  private static String namesIn(List<Command> changes) {
    return changes.stream()
        .flatMap(
            change ->
                change instanceof PageChange.NameServers names
                    ? names.rows().stream()
                    : Stream.empty())
        .flatMap(row -> row.page().servers().stream())
        .collect(joining(" "));
  }

  private static AlertSnapshot snapshot(
      int second, String alert, List<String> named, int a, int b, String... missing) {
    StandingQuery ranking =
        new StandingQuery("servers-of:Hot", Query.parse("topk(10, load) within 5%"), 2, 0, "");
    List<Ranked> leaders =
        List.of(
            new Ranked("a", Map.of(), Range.exactly(a), null, 1, 1),
            new Ranked("b", Map.of(), Range.exactly(b), null, 2, 2));
    return new AlertSnapshot(
        "c1",
        null,
        true,
        true,
        Instant.ofEpochSecond(second),
        Map.of(
            "Hot",
            Snapshots.entry(
                Snapshots.query(alert, Map.of()),
                result(FIRING, List.of(), missing),
                List.of(Snapshots.page(Map.of()).naming(named)))),
        Set.of(),
        false,
        Map.of(ranking.id(), Snapshots.entry(ranking, result(null, leaders, missing), List.of())),
        List.of(),
        List.of(),
        Roster.EMPTY.withZone(
            1, 0, "ams", List.of(new Member("a", new TreeMap<>(Map.of("pool", "web"))))),
        Set.of(),
        List.of(),
        Map.of(),
        null,
        false,
        1);
  }
}
