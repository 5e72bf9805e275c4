package io.leeway.server.alerting;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PageFactsTest {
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
    AlertSnapshot snapshot =
        new AlertSnapshot(
            "c1",
            null,
            true,
            true,
            Instant.EPOCH,
            Map.of("Hot", alert),
            Set.of(),
            false,
            Map.of(),
            List.of(),
            Roster.EMPTY,
            Set.of(),
            List.of(),
            Map.of(),
            null,
            false,
            1);

    PageFacts.Facts facts = new PageFacts(alert, snapshot).of(page, PageFacts.Facts.NONE);

    assertThat(facts.value()).isEqualTo(91);
    assertThat(facts.annotations())
        .containsEntry("value", "91")
        .doesNotContainKey(PageFacts.WAITING_FOR);
  }
}
