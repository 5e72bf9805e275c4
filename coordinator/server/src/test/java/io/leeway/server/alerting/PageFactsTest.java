package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Page;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.ServerRanking;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageFactsTest {
  @ParameterizedTest
  @CsvSource({
    "count(used > 90) > 5, 0, 1000, 's9, and perhaps more'",
    "max(used) > 90, 0, 1000, 's9, and perhaps more'",
    "max(used) > 90, 0, 80, s9"
  })
  void nineNamesAreAllOnlyIfTheTenthServerIsInnocent(
      String text, double lo, double hi, String ending) {
    StandingQuery query = Snapshots.query(text, Map.of());
    List<String> nine = IntStream.rangeClosed(1, 9).mapToObj(n -> "s" + n).toList();
    List<Ranked> ranking = new ArrayList<>();
    nine.forEach(
        server -> ranking.add(new Ranked(server, Map.of(), Range.exactly(95), null, 1, 10)));
    ranking.add(new Ranked("s10", Map.of(), new Range(lo, hi), null, 1, 10));
    AlertSnapshot.Entry ranked =
        Snapshots.entry(
            new StandingQuery(
                "servers-of:Hot",
                ServerRanking.of(query.query()).orElseThrow(),
                4,
                0,
                StandingQuery.RANKING_OWNER,
                Metadata.NONE),
            Snapshots.result(null, ranking),
            List.of());
    Page page = Snapshots.page(Map.of()).naming(nine);
    AlertSnapshot.Entry alert =
        Snapshots.entry(query, Snapshots.result(Snapshots.FIRING, List.of()), List.of(page));

    PageFacts facts = new PageFacts(alert, snapshotOf(alert, Map.of("servers-of:Hot", ranked)));

    assertThat(facts.of(page, PageFacts.Facts.NONE).annotations().get("servers")).endsWith(ending);
  }

  @Test
  void thePageOfASeriesBeyondTheListHasItsOwnValueAndWaitsForNoOtherServer() {
    Result firing = Snapshots.result(Snapshots.FIRING, List.of(), "dead");
    Page page = Snapshots.page(Map.of("instance", "mild")).valued(Range.exactly(91));
    List<Answer.Group> listed =
        IntStream.range(0, 100)
            .mapToObj(n -> new Answer.Group(new TreeMap<>(Map.of("instance", "s" + n)), firing))
            .toList();
    Answer.Group unlisted = new Answer.Group(page.group(), firing.withAlert(AlertDecision.UNKNOWN));
    AlertSnapshot.Entry alert =
        new AlertSnapshot.Entry(
            Snapshots.query("used > 90 tolerate 1 missing", Map.of()),
            new Answer(
                "Hot", 3, 0, 1, firing, listed, new UnlistedAlerts(List.of(unlisted), List.of())),
            List.of(page));
    AlertSnapshot snapshot = snapshotOf(alert, Map.of());

    PageFacts.Facts facts = new PageFacts(alert, snapshot).of(page, PageFacts.Facts.NONE);

    assertThat(facts.value()).isEqualTo(91);
    assertThat(facts.annotations())
        .containsEntry("value", "91")
        .doesNotContainKey(PageFacts.WAITING_FOR);
  }

  private static AlertSnapshot snapshotOf(
      AlertSnapshot.Entry alert, Map<String, AlertSnapshot.Entry> rankings) {
    return new AlertSnapshot(
        "c1",
        null,
        true,
        true,
        Instant.EPOCH,
        Map.of("Hot", alert),
        Set.of(),
        false,
        rankings,
        List.of(),
        List.of(),
        Roster.EMPTY,
        Set.of(),
        List.of(),
        Map.of(),
        null,
        false,
        1);
  }
}
