package io.leeway.server.series;

import static io.leeway.server.timeline.Timelines.FIRST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Tolerance;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.number.Range;
import io.leeway.server.timeline.Read;
import io.leeway.server.timeline.Timelines;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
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
  void anUpgradeReplacesTheAnswerForItsInstant() {
    history.give(FIRST, List.of(answer("q", 1, Status.WIDENED), answer("q", 1, Status.BOUNDED)));
    history.give(FIRST, List.of(answer("q", 2, Status.WIDENED)));

    assertThat(points("q")).map(Point::status).containsExactly(Status.BOUNDED, Status.WIDENED);
  }

  @Test
  void anExpiredAnswerShowsAsUnavailableWithNoBounds() {
    history.give(FIRST, List.of(answer("q", 2, Status.BOUNDED), answer("q", 7, Status.WIDENED)));

    assertThat(values("leeway_query_status"))
        .containsExactly("2=2", "3=2", "4=2", "5=0", "6=0", "7=1", "8=1", "9=1", "10=0");
    assertThat(values("{__name__=~'.*query_lo', query='q'}"))
        .containsExactly("2=2", "3=2", "4=2", "7=7", "8=7", "9=7");
    assertThat(values("leeway_query_usable_lo")).containsExactly("2=2", "3=2", "4=2");
    assertThat(values("leeway_query_lo{query!='q'}")).isEmpty();
  }

  @Test
  void theSeriesOfADeletedQueryEnd() {
    history.give(FIRST, List.of(answer("q", 2, Status.BOUNDED)));
    history.get(FIRST).listener().onDeleted("q");

    assertThat(values("leeway_query_status")).containsExactly("2=2", "3=2", "4=2");
  }

  @Test
  void oneOwnersAnswersCannotCrowdAnothersOutOfAScrape() {
    List<Answer> many = answers("many", 100);
    List<Answer> few = answers("few", 5);

    for (List<List<Answer>> byOwner : List.of(List.of(many, few), List.of(few, many))) {
      List<String> lines = Exposition.of(byOwner, 3 * SECOND, 10_000).lines().toList();
      long shown = lines.stream().filter(line -> line.startsWith("leeway_query_hi")).count();

      assertThat(lines).filteredOn(line -> line.contains("_hi{query=\"few")).hasSize(10);
      assertThat(shown).as("answers of some 400 characters each").isBetween(20L, 25L);
      assertThat(lines)
          .contains("leeway_queries_left_out " + (105 - shown))
          .filteredOn(line -> line.contains("many99"))
          .containsExactly("leeway_query_status{query=\"many99\"} 0.0");
    }
  }

  @Test
  void aScrapeExceedsItsLimitOnlyByItsHeadersAndOneLineForEachAnswerLeftOut() {
    int limit = 10_000;
    Result each = answer("q", 2, Status.BOUNDED).result();
    List<Answer.Group> groups =
        IntStream.range(0, 1_000)
            .mapToObj(i -> new Answer.Group(new TreeMap<>(Map.of("k", "v" + i)), each))
            .toList();
    Answer huge = new Answer("huge", 1, 2 * SECOND, 5 * SECOND, each, groups);

    List<String> lines =
        Exposition.of(List.of(answers("many", 100), List.of(huge)), 3 * SECOND, limit)
            .lines()
            .filter(line -> !line.startsWith("#"))
            .toList();

    List<String> leftOut =
        lines.stream().filter(line -> line.matches("leeway_query_status.* 0\\.0")).toList();
    String count = "leeway_queries_left_out " + leftOut.size();
    assertThat(lines)
        .contains(count)
        .filteredOn(line -> line.contains("query=\"huge\""))
        .containsExactly("leeway_query_status{query=\"huge\"} 0.0");
    assertThat(lengthOf(lines))
        .isLessThanOrEqualTo(limit + lengthOf(leftOut) + lengthOf(List.of(count)));
  }

  private static long lengthOf(List<String> lines) {
    return lines.stream().mapToLong(line -> line.length() + 1).sum();
  }

  @Test
  void aScrapeThatFitsIsWholeHoweverUnequalItsOwnersAre() {
    List<List<Answer>> byOwner = List.of(answers("a", 60), answers("b", 25), answers("c", 1));
    String whole = Exposition.of(byOwner, 3 * SECOND);
    long characters =
        whole.lines().filter(line -> !line.startsWith("#")).mapToLong(it -> it.length() + 1).sum();

    assertThat(Exposition.of(byOwner, 3 * SECOND, characters).lines())
        .containsExactlyInAnyOrderElementsOf(whole.lines().toList());
    assertThat(Exposition.of(byOwner, 3 * SECOND, characters - 1))
        .contains("leeway_queries_left_out 1");
  }

  @Test
  void seriesWhoseLabelsWouldFillTheHeapAreRefused() {
    PromSelector.Match large = new PromSelector.Match(Series.LO, Map.of("k", "x".repeat(1 << 20)));
    int copies = (int) (Runtime.getRuntime().maxMemory() >> 24);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> PromSelector.requireRoomFor(Collections.nCopies(copies, large).stream()));
  }

  @Test
  void aScrapeShowsNoBoundsOnceTheyHaveExpired() {
    List<Answer> answers = List.of(answer("q", 2, Status.BOUNDED));

    assertThat(Exposition.of(List.of(answers), 5 * SECOND - 1))
        .contains("leeway_query_hi{query=\"q\"} 3.0");
    assertThat(
            Exposition.of(List.of(answers), 5 * SECOND)
                .lines()
                .filter(line -> !line.startsWith("#")))
        .containsExactly("leeway_query_status{query=\"q\"} 0.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "rate(a[1m])", "a{x='1'} - a{x='2'}", "a{x=1}", "a offset 1m"})
  void refusesWhatIsNotASelector(String text) {
    assertThatThrownBy(() -> PromSelector.parse(text, WorkMeter.unlimited()))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aRankedGroupIsExposedWithItsLabelsWhateverTheyHold() {
    Ranked leader = new Ranked("a\nb", Map.of("app", "a\nb"), new Range(7, 8), null, 1, 1);

    assertThat(scrapeOf(leader)).contains("leeway_query_hi{app=\"a\\nb\",query=\"q\"} 8.0\n");
  }

  @Test
  void aRankedGroupWithNoLabelsIsExposedToo() {
    Ranked leader = new Ranked("", Map.of(), new Range(7, 8), null, 1, 1);

    assertThat(scrapeOf(leader))
        .contains("leeway_query_hi{query=\"q\",source=\"(none)\"} 8.0\n")
        .contains("leeway_query_rank_hi{query=\"q\",source=\"(none)\"} 8.0\n");
  }

  @Test
  void aLeaderWithOnlyItsGroupsLabelsDoesNotTakeTheGroupsName() {
    Map<String, String> group = Map.of("instance", "s1");
    Ranked leader = new Ranked("s1", group, new Range(7, 8), null, 1, 1);

    assertThat(RankSeries.entry(answer("q", 1, Status.BOUNDED), group, leader).track())
        .isEqualTo(Map.of("query", "q", "instance", "s1", "source", "s1"));
  }

  private static String scrapeOf(Ranked leader) {
    Result whole = answer("q", 1, Status.BOUNDED).result();
    Result ranking =
        new Result(
            whole.status(),
            whole.range(),
            0,
            whole.coverage(),
            null,
            null,
            true,
            null,
            null,
            null,
            List.of(leader),
            null);
    return Exposition.of(
        List.of(List.of(new Answer("q", 1, SECOND, 4 * SECOND, ranking, List.of()))), SECOND);
  }

  @Test
  void aGroupHasATrackOfItsOwnWhichEndsWithItsQuery() {

    Result result = answer("q", 1, Status.BOUNDED).result();
    Answer.Group group =
        new Answer.Group(new TreeMap<>(Map.of("site", "ams", "query", "")), result);
    Map<String, String> track = Map.of("query", "q", "site", "ams", "exported_query", "(none)");

    history.give(FIRST, List.of(new Answer("q", 1, SECOND, 4 * SECOND, result, List.of(group))));

    assertThat(at("leeway_query_status{site='ams'}", 9))
        .extracting(one -> one.match().track())
        .containsExactly(track);
    assertThat(history.points(FIRST, "q", group.labels(), Resolution.BEAT))
        .extracting(Point::hi)
        .containsExactly(2.0);
    history.get(FIRST).listener().onDeleted("q");
    assertThat(at("leeway_query_status{site='ams'}", 9)).isEmpty();
  }

  @Test
  void namesThatAnAgentMadeUpCannotBreakOrForgeAScrape() {
    Map<String, String> labels = Map.of("x} 1\nforged{y", "1", "9", "2", "", "3");

    assertThat(Series.trackOf("q", labels))
        .containsOnlyKeys("query", "U__x_7d__20_1_a_forged_7b_y", "U__9", "U__");
  }

  @Test
  void labelsAreExportedUnderLegalNamesThatDoNotCollide() {
    Map<String, String> labels =
        Map.of("a:b", "1", "a_b", "2", "query", "3", "exported_query", "4", ":_x", "5");

    assertThat(Series.trackOf("q", labels))
        .isEqualTo(
            Map.of(
                "query",
                "q",
                "U__a_3a_b",
                "1",
                "a_b",
                "2",
                "exported_query",
                "3",
                "exported_exported_query",
                "4",
                "U___3a___x",
                "5"));
    assertThat(Series.trackOf("q", Map.of("a", "")))
        .isNotEqualTo(Series.trackOf("q", Map.of("a", "(none)")));
  }

  @Test
  void groupsWhoseLabelNamesDifferNeverShareATrack() {
    List<String> names =
        List.of("a:b", "a_b", "a.b", "U__a_3a_b", "query", "exported_query", "é", "è", "_", "");

    assertThat(names).map(name -> Series.trackOf("q", Map.of(name, "1"))).doesNotHaveDuplicates();
  }

  private static Answer.Group group(String disk, Answer like) {
    return new Answer.Group(new TreeMap<>(Map.of("disk", disk)), like.result());
  }

  @Test
  void aSelectionIsCutOffOnceItsPatternsHaveTakenItsSteps() {
    for (int query = 0; query < 100; query++) {
      history.give(FIRST, List.of(answer("query-" + query, 1, Status.BOUNDED)));
    }
    PromSelector plain = PromSelector.parse("{query=~'query-1.*'}", new WorkMeter(10_000));
    PromSelector costly = PromSelector.parse("{query=~'(.*){60}x'}", new WorkMeter(10_000));

    Recall all = history.read(FIRST, Read.at(Set.of(), TrackFilter.ALL, Steps.only(SECOND)));

    assertThat(plain.matches(all)).isNotEmpty();
    assertThatThrownBy(() -> costly.matches(all)).isInstanceOf(WorkMeter.Overrun.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lo", "hi", "usable_lo", "usable_hi"})
  void anEndOfOneQuerysIntervalIsAnErrorWhileThereIsNoneToActOn(String end) {
    history.give(FIRST, List.of(answer("q", 1, Status.BOUNDED)));
    history.give(FIRST, List.of(answer("q", 5, Status.WIDENED)));
    String selector = "leeway_query_" + end + "{query='q'}";

    assertThat(at(selector, 2)).hasSize(1);
    for (long beforeExpiredOrWidened : List.of(0, 4, 5)) {
      assertThatThrownBy(() -> at(selector, beforeExpiredOrWidened))
          .isInstanceOf(PromSelector.NoUsableInterval.class);
    }
    assertThatThrownBy(() -> at(selector.replace("'q'", "'typo'"), 2))
        .isInstanceOf(PromSelector.NoUsableInterval.class);
    assertThat(at("leeway_query_status{query='q'}", 5)).hasSize(1);
    assertThat(at("leeway_query_hi{query=~'q'}", 5)).hasSize(1);
  }

  @Test
  void aGroupWithNoLabelsDoesNotPassForTheWholeAnswer() {
    Answer.Group bare = new Answer.Group(new TreeMap<>(), answer("q", 1, Status.BOUNDED).result());
    Answer answer =
        new Answer(
            "q", 1, SECOND, 4 * SECOND, answer("q", 1, Status.WIDENED).result(), List.of(bare));
    history.give(FIRST, List.of(answer));

    assertThat(points("q")).extracting(Point::status).containsExactly(Status.WIDENED);
    assertThat(Series.samplesOf(answer))
        .extracting(Series.Sample::track)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void anAnswerWhoseGroupsDoNotAllFitIsNotGivenAsWhole() {
    Row abridged = Row.of(answer("q", 1, Status.BOUNDED), HistoryId.UNKNOWN, true);
    Recall small = new Recall(new TreeMap<>(Map.of("q", List.of(abridged))), List.of(), id -> true);

    PromSelector all =
        PromSelector.parse("leeway_query_usable_hi{query='q'}", WorkMeter.unlimited());
    assertThatThrownBy(() -> all.evaluateAt(small, 2 * SECOND, Tolerance.NONE))
        .isInstanceOf(PromSelector.NoUsableInterval.class);
  }

  @Test
  void aGroupThatHasNoUsableIntervalIsNotSilentlyLeftOut() {
    Answer whole = answer("q", 1, Status.WIDENED);
    List<Answer.Group> groups =
        List.of(group("a", answer("q", 1, Status.BOUNDED)), group("b", whole));
    history.give(FIRST, List.of(new Answer("q", 1, SECOND, 4 * SECOND, whole.result(), groups)));

    assertThat(at("leeway_query_usable_hi{query='q',disk='a'}", 2)).hasSize(1);
    assertThatThrownBy(() -> at("leeway_query_usable_hi{query='q',disk=~'a|b'}", 2))
        .isInstanceOf(PromSelector.NoUsableInterval.class);
  }

  @Test
  void theNamesOfManySeriesAreListedFromFewOfThem() {
    history.give(FIRST, answers("q", 50));
    Recall recall = history.read(FIRST, Read.at(Set.of(), TrackFilter.ALL, Steps.only(2 * SECOND)));
    PromSelector all = PromSelector.parse("{}", WorkMeter.unlimited());

    assertThat(all.examples(recall)).hasSizeLessThan(50 + MetricFamily.all().size());
    assertThat(labelsOf(all.examples(recall)))
        .hasSizeGreaterThan(50)
        .isEqualTo(labelsOf(all.matches(recall)));
  }

  private static Set<Map.Entry<String, String>> labelsOf(List<PromSelector.Match> matches) {
    return matches.stream()
        .flatMap(match -> match.labels().entrySet().stream())
        .collect(Collectors.toSet());
  }

  private List<PromSelector.Result> at(String selector, long second) {
    return history.evaluateAt(FIRST, selector, second * SECOND);
  }

  private List<Point> points(String query) {
    return history.points(FIRST, query, Map.of(), Resolution.BEAT);
  }

  /** As second=value, for each second up to the tenth. */
  private List<String> values(String selector) {
    return history
        .evaluate(FIRST, selector, new Steps(0, 10 * SECOND + 1, SECOND))
        .series()
        .stream()
        .flatMap(result -> result.values().stream())
        .map(value -> value.instantUs() / SECOND + "=" + (long) value.value())
        .toList();
  }

  private static List<Answer> answers(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> answer(prefix + i, 2, Status.BOUNDED)).toList();
  }

  private static Answer answer(String query, long second, Status status) {
    return new Answer(
        query,
        1,
        second * SECOND,
        (second + 3) * SECOND,
        new Result(
            status,
            new Range(second, second + 1),
            1,
            new Coverage(1, MissingMembers.NONE, true, 0),
            status == Status.BOUNDED ? null : Reason.TOO_WIDE,
            null,
            status == Status.BOUNDED,
            status == Status.BOUNDED ? Basis.ALL : null,
            null,
            null,
            List.of(),
            null),
        List.of());
  }
}
