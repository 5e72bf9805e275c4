package io.leeway.server.series;

import static io.leeway.server.timeline.Timelines.FIRST;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.UnlistedAlerts;
import io.leeway.protocol.number.Range;
import io.leeway.server.timeline.Timelines;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the scrape and the Prometheus API show of an answer besides its interval. */
class AlertsAndRankingsTest {
  private static final long SECOND = 1_000_000;

  private Timelines history = new Timelines(Path.of(""));

  @BeforeEach
  void start(@TempDir Path folder) {
    history = new Timelines(folder);
    history.start(FIRST);
  }

  @AfterEach
  void stop() {
    history.close();
  }

  @Test
  void anAlertIsUnknownOnceItsAnswerHasExpired() {
    Answer firing =
        answer(10, result(List.of()).withAlert(new AlertDecision(AlertState.FIRING, Basis.ALL)));
    history.give(FIRST, List.of(firing));

    assertThat(Exposition.of(List.of(List.of(firing)), 11 * SECOND))
        .contains(
            "leeway_query_alert_state{query=\"q\"} 2.0", "leeway_query_excluded{query=\"q\"} 4.0");
    assertThat(values("leeway_query_alert_state", 12, 13))
        .containsExactly("{query=q} 12=2.0 13=1.0");
    assertThat(values("leeway_query_excluded", 12, 13)).containsExactly("{query=q} 12=4.0");
  }

  @Test
  void aQueryThatIsNoAlertHasNoState() {
    assertThat(Exposition.of(List.of(List.of(answer(10, result(List.of())))), 11 * SECOND))
        .doesNotContain("leeway_query_alert_state{");
  }

  @Test
  void anEntryEndsWhenTheNextRankingLacksItOrItsAnswerExpires() {
    history.give(FIRST, List.of(ranking(10, "a", "b"), ranking(12, "b", "c")));

    assertThat(values("leeway_query_rank_best", 9, 16))
        .containsExactly(
            "{query=q, source=a} 10=1.0 11=1.0",
            "{query=q, source=b} 10=2.0 11=2.0 12=1.0 13=1.0 14=1.0",
            "{query=q, source=c} 12=2.0 13=2.0 14=2.0");
    history.get(FIRST).listener().onDeleted("q");
    assertThat(values("leeway_query_rank_best", 15, 16)).isEmpty();
  }

  @Test
  void aGroupEndsWithTheFirstAnswerThatLacksIt() {
    history.give(FIRST, List.of(grouped(10, "a", "b"), grouped(12, "b"), grouped(14, "a", "c")));
    history.give(FIRST, List.of(grouped(14, "a")));

    assertThat(values("leeway_query_status{disk!=''}", 11, 14))
        .containsExactly(
            "{disk=a, query=q} 11=2.0 14=2.0", "{disk=b, query=q} 11=2.0 12=2.0 13=2.0");
    assertThat(history.points(FIRST, "q", Map.of("disk", "b"), Resolution.BEAT))
        .extracting(Point::timestampUs)
        .containsExactly(10 * SECOND, 12 * SECOND);
  }

  @Test
  void aScrapeHasARankingOnlyWhileItHolds() {
    List<Answer> answers = List.of(ranking(10, "a", "b"));
    List<Answer> unconfirmed = List.of(answer(10, answers.get(0).result().unconfirmed()));

    assertThat(Exposition.of(List.of(answers), 11 * SECOND))
        .contains(
            "leeway_query_rank_lo{query=\"q\",source=\"a\"} 7.0",
            "leeway_query_rank_hi{query=\"q\",source=\"a\"} 8.0",
            "leeway_query_rank_worst{query=\"q\",source=\"a\"} 2.0");
    assertThat(Exposition.of(List.of(answers), 13 * SECOND)).doesNotContain("source=");
    assertThat(Exposition.of(List.of(unconfirmed), 11 * SECOND)).doesNotContain("source=");
  }

  private List<String> values(String selector, long fromS, long untilS) {
    Steps steps = new Steps(fromS * SECOND, untilS * SECOND, SECOND);
    return history.evaluate(FIRST, selector, steps).series().stream()
        .map(
            result ->
                result.match().track()
                    + result.values().stream()
                        .map(one -> " " + one.instantUs() / SECOND + "=" + one.value())
                        .collect(joining()))
        .toList();
  }

  private static Answer ranking(long atS, String first, String second) {
    Range range = new Range(7, 8);
    return answer(
        atS,
        result(
            List.of(
                new Ranked(first, Map.of(), range, null, 1, 2),
                new Ranked(second, Map.of(), range, null, 2, 2))));
  }

  private static Answer grouped(long atS, String... disks) {
    Result result = result(List.of());
    List<Answer.Group> groups =
        Stream.of(disks)
            .map(disk -> new Answer.Group(new TreeMap<>(Map.of("disk", disk)), result))
            .toList();
    return new Answer("q", 1, atS * SECOND, (atS + 3) * SECOND, result, groups);
  }

  private static Answer answer(long atS, Result result) {
    return new Answer("q", 1, atS * SECOND, (atS + 3) * SECOND, result, List.of());
  }

  private static Result result(List<Ranked> ranking) {
    Coverage coverage = new Coverage(3, MissingMembers.NONE, true, 4);
    return new Result(
        Status.BOUNDED,
        new Range(7, 8),
        1,
        coverage,
        null,
        null,
        true,
        Basis.ALL,
        null,
        null,
        ranking,
        null);
  }

  @Test
  void anEndOfAnEntryIsRefusedWhileItsRankingIsNotUsable() {
    Result usable = ranking(10, "a", "b").result();
    Result unusable =
        new Result(
            Status.WIDENED,
            Range.ALL,
            1,
            usable.coverage(),
            Reason.SOURCE_SILENT,
            null,
            false,
            null,
            null,
            null,
            usable.ranking(),
            null);
    history.give(FIRST, List.of(answer(10, usable), answer(12, unusable)));
    String highEnds = "leeway_query_rank_hi{query='q'}";

    assertThat(history.evaluateAt(FIRST, highEnds, 11 * SECOND)).hasSize(2);
    assertThatThrownBy(() -> history.evaluateAt(FIRST, highEnds, 13 * SECOND))
        .isInstanceOf(PromSelector.NoUsableInterval.class);
  }

  @Test
  void anEndIsRefusedIfAGroupThatTheAnswerLacksCouldBeSelected() {
    Answer.Group heard =
        new Answer.Group(new TreeMap<>(Map.of("site", "a", "name", "mail")), result(List.of()));
    Result silent = Result.unavailable(Reason.ZONE_SILENT);
    UnlistedAlerts.Others ofB =
        new UnlistedAlerts.Others(new TreeMap<>(Map.of("site", "b")), silent);
    history.give(
        FIRST,
        List.of(
            new Answer(
                "q",
                1,
                10 * SECOND,
                13 * SECOND,
                silent,
                List.of(heard),
                new UnlistedAlerts(List.of(), List.of(ofB))),
            new Answer("q", 1, 12 * SECOND, 15 * SECOND, heard.result(), List.of(heard))));

    assertThatThrownBy(() -> highEnds("name='mail'", 11))
        .isInstanceOf(PromSelector.NoUsableInterval.class);
    assertThat(highEnds("site='a'", 11)).hasSize(1);
    assertThat(highEnds("name='mail'", 12)).hasSize(1);
  }

  @Test
  void anInstantIsReadFromOneAnswerWhileOthersArrive() {
    history.give(FIRST, List.of(grouped(10, "a", "first")));
    CompletableFuture<Void> writer =
        CompletableFuture.runAsync(
            () ->
                IntStream.range(0, 200)
                    .forEach(
                        n -> {
                          history.give(FIRST, List.of(grouped(10, "a", "d" + n)));
                          LockSupport.parkNanos(1_000_000);
                        }));

    do {
      assertThat(highEnds("disk!=''", 11)).hasSize(2);
    } while (!writer.isDone());
  }

  @Test
  void costlyPatternsDoNotKeepOthersFromTheHistory() {
    IntStream.range(0, 300)
        .forEach(n -> history.give(FIRST, List.of(grouped(10, "a", "d".repeat(90) + n))));
    String costly =
        IntStream.range(0, 12)
            .mapToObj("disk!~'(.*d){20}(x%d|y).*z'"::formatted)
            .collect(Collectors.joining(","));
    long beganAtNs = System.nanoTime();
    CompletableFuture<?> reader = CompletableFuture.runAsync(() -> highEnds(costly, 11));

    long longestWaitNs = 0;
    while (!reader.isDone()) {
      long askedAtNs = System.nanoTime();
      history.get(FIRST).whenRecorded().join();
      longestWaitNs = Math.max(longestWaitNs, System.nanoTime() - askedAtNs);
      LockSupport.parkNanos(5_000_000);
    }

    reader.join();
    assertThat(longestWaitNs).isLessThan((System.nanoTime() - beganAtNs) * 3 / 4);
  }

  private List<PromSelector.Result> highEnds(String test, long atS) {
    String selector = "leeway_query_usable_hi{query='q', %s}".formatted(test);
    return history.evaluateAt(FIRST, selector, atS * SECOND);
  }
}
