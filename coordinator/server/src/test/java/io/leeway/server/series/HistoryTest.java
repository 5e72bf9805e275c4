package io.leeway.server.series;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.number.Range;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HistoryTest {
  private static final long SECOND = 1_000_000;

  private final History history = new History(2 * Page.POINTS * Page.BYTES_PER_POINT);

  @Test
  void holdsExactlyTheLatestPointsOfAllQueriesTogether() {
    SplittableRandom random = new SplittableRandom(1);
    Deque<Answer> latest = new ArrayDeque<>();
    for (int i = 0; i < 7 * Page.POINTS; i++) {
      // Some queries are busy, and some so rare that they drop out and come back.
      Answer answer = answer("q" + random.nextInt(1 + random.nextInt(2_000)), i, Status.BOUNDED);
      history.onAnswers(List.of(answer));
      latest.add(answer);
      if (latest.size() > 2 * Page.POINTS) {
        latest.remove();
      }
    }

    List<String> queries = latest.stream().map(Answer::query).distinct().toList();
    assertThat(history.tracks()).hasSameSizeAs(queries);
    for (String query : queries) {
      assertThat(points(query))
          .isEqualTo(
              latest.stream()
                  .filter(answer -> answer.query().equals(query))
                  .map(answer -> Series.samplesOf(answer).get(0).point())
                  .toList());
    }
  }

  @Test
  void aQueryThatChangesHandsIsNoLongerShortenedByItsFormerToken() {
    History shared = new History(8L * Page.POINTS * Page.BYTES_PER_POINT);
    IntStream.range(0, 200).forEach(n -> shared.onCharged("q" + n, "greedy"));

    for (int second = 1; second <= 1_000; second++) {
      for (int n = 0; n < 200; n++) {
        shared.onAnswers(List.of(answer("q" + n, second, Status.BOUNDED)));
      }
      if (second == 100 || second == 110 || second == 120) {
        shared.onCharged("q0", second == 110 ? "greedy" : "another");
      } else if (second == 130) {
        assertThat(shared.between(Series.trackOf("q0"), 0, Long.MAX_VALUE, 1_000))
            .extracting(Point::timestampUs)
            .hasSize(130)
            .doesNotHaveDuplicates()
            .isSorted();
      }
    }

    assertThat(shared.between(Series.trackOf("q0"), 0, Long.MAX_VALUE, 1_000)).hasSize(880);
  }

  @Test
  void oneTokensManyQueriesDoNotShortenAnothersHistory() {
    History shared = new History(8L * Page.POINTS * Page.BYTES_PER_POINT);
    IntStream.range(0, 200).forEach(n -> shared.onCharged("q" + n, "greedy"));
    shared.onCharged("bystander", "another");

    for (int second = 1; second <= 1_000; second++) {
      for (int n = 0; n < 200; n++) {
        shared.onAnswers(List.of(answer("q" + n, second, Status.BOUNDED)));
      }
      if (second > 300) {
        shared.onAnswers(List.of(answer("bystander", second, Status.BOUNDED)));
      }
    }

    assertThat(shared.between(Series.trackOf("bystander"), 0, Long.MAX_VALUE, 1_000)).hasSize(700);
    assertThat(shared.between(Series.trackOf("q0"), 0, Long.MAX_VALUE, 1_000))
        .hasSize(7 * Page.POINTS / 200);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 300})
  void aBusyTokenKeepsItsLatestAnswersAmongManyModestOnes(int modestQueries) {
    History shared = new History(16L * Page.POINTS * Page.BYTES_PER_POINT);
    int busyQueries = Page.POINTS / 2;

    for (int second = 1; second <= 200; second++) {
      for (int token = 0; token < 8; token++) {
        int queries = token > 0 ? modestQueries : second > 150 ? busyQueries : 0;
        for (int n = 0; n < queries; n++) {
          shared.onCharged(token + "-" + n, "token" + token);
          shared.onAnswers(List.of(answer(token + "-" + n, second, Status.BOUNDED)));
        }
      }
    }

    assertThat(shared.between(Series.trackOf("0-0"), 0, Long.MAX_VALUE, 100))
        .hasSizeGreaterThan(10);
  }

  @Test
  void aReadIsWarnedOfACurrentAnswerThatItsRingHadNoRoomFor() {
    History small = new History((long) Page.POINTS * Page.BYTES_PER_POINT);
    Answer dropped = answer("rare", 10_000, Status.BOUNDED);
    small.onAnswers(List.of(dropped));

    for (int second = 1; second <= Page.POINTS; second++) {
      small.onAnswers(List.of(answer("frequent", second, Status.BOUNDED)));
    }

    assertThat(small.tracks()).doesNotContain(Series.trackOf("rare"));
    assertThat(small.incompleteFrom(dropped.timestampUs())).containsExactly("rare");
  }

  @Test
  void theOldestAnswerIsWholeOrGoneOrWarnedOf() {
    int groups = Page.POINTS / 10 + 1;
    for (int second = 10; second <= 200; second += 10) {
      Answer whole = answer("disks", second, Status.BOUNDED);
      List<Answer.Group> all =
          IntStream.range(0, groups).mapToObj(disk -> group("d" + disk, whole)).toList();
      history.onAnswers(
          List.of(
              new Answer("disks", 1, whole.timestampUs(), whole.expiresUs(), whole.result(), all)));
    }

    boolean isWarned = !history.incompleteFrom(10 * SECOND).isEmpty();
    assertThat(isWarned ? 0 : at("leeway_query_usable_hi", 10).size()).isIn(0, groups);
    assertThat(at("leeway_query_usable_hi", 20)).hasSize(1 + groups);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void pagesPassAmongTokensWithNoGapInAnyTrack(int secondsPerBeat) {
    int pages = 12;
    History shared = new History((long) pages * Page.POINTS * Page.BYTES_PER_POINT);
    SplittableRandom random = new SplittableRandom(secondsPerBeat);
    Map<String, List<Long>> given = new TreeMap<>();
    int[] queries = new int[8];
    for (int beat = 1; beat <= 3_000; beat++) {
      if (beat % 50 == 1) {
        queries[random.nextInt(queries.length)] = random.nextInt(3) * random.nextInt(50);
      }
      for (int token = 0; token < queries.length; token++) {
        for (int n = 0; n < queries[token]; n++) {
          Answer answer = answer(token + "-" + n, (long) beat * secondsPerBeat, Status.BOUNDED);
          shared.onCharged(answer.query(), "token" + token);
          shared.onAnswers(List.of(answer));
          given.computeIfAbsent(answer.query(), id -> new ArrayList<>()).add(answer.timestampUs());
        }
      }
    }

    int held = 0;
    for (Map.Entry<String, List<Long>> query : given.entrySet()) {
      List<Long> all = query.getValue();
      List<Point> points = shared.between(Series.trackOf(query.getKey()), 0, Long.MAX_VALUE, 9_999);
      assertThat(points)
          .map(Point::timestampUs)
          .isEqualTo(all.subList(all.size() - points.size(), all.size()));
      held += points.size();
    }
    assertThat(held).isBetween(pages / 2 * Page.POINTS, pages * Page.POINTS);
  }

  @Test
  void anUpgradeReplacesTheAnswerForItsInstant() {
    history.onAnswers(List.of(answer("q", 1, Status.WIDENED), answer("q", 1, Status.BOUNDED)));
    history.onAnswers(List.of(answer("q", 2, Status.WIDENED)));

    assertThat(points("q")).map(Point::status).containsExactly(Status.BOUNDED, Status.WIDENED);
  }

  @Test
  void aLimitKeepsTheLatestWithinTheRange() {
    for (int second = 1; second <= 5; second++) {
      history.onAnswers(List.of(answer("q", second, Status.BOUNDED)));
    }

    assertThat(history.between(Series.trackOf("q"), SECOND, 4 * SECOND, 2))
        .map(Point::lo)
        .containsExactly(3.0, 4.0);
  }

  @Test
  void anExpiredAnswerShowsAsUnavailableWithNoBounds() {
    history.onAnswers(List.of(answer("q", 2, Status.BOUNDED), answer("q", 7, Status.WIDENED)));

    assertThat(values("leeway_query_status"))
        .containsExactly("2=2", "3=2", "4=2", "5=0", "6=0", "7=1", "8=1", "9=1", "10=0");
    assertThat(values("{__name__=~'.*query_lo', query='q'}"))
        .containsExactly("2=2", "3=2", "4=2", "7=7", "8=7", "9=7");
    assertThat(values("leeway_query_usable_lo")).containsExactly("2=2", "3=2", "4=2");
    assertThat(values("leeway_query_lo{query!='q'}")).isEmpty();
  }

  @Test
  void theSeriesOfADeletedQueryEnd() {
    history.onAnswers(List.of(answer("q", 2, Status.BOUNDED)));
    history.onDeleted("q");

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
    Selection.Match large = new Selection.Match(Series.LO, Map.of("k", "x".repeat(1 << 20)));
    int copies = (int) (Runtime.getRuntime().maxMemory() >> 24);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Selection.requireRoomFor(Collections.nCopies(copies, large).stream()));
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
    assertThatThrownBy(() -> Selection.parse(text, WorkMeter.unlimited()))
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

    history.onAnswers(List.of(new Answer("q", 1, SECOND, 4 * SECOND, result, List.of(group))));

    assertThat(history.between(track, 0, SECOND, 9)).extracting(Point::hi).containsExactly(2.0);
    assertThat(history.isDeleted(track)).isFalse();
    history.onDeleted("q");
    assertThat(history.isDeleted(track)).isTrue();
  }

  @Test
  void everNewQueriesDoNotGrowTheIndexWithTheRing() {
    for (int i = 0; i < 2 * Page.POINTS; i++) {
      history.onAnswers(List.of(answer("q" + i, i, Status.BOUNDED)));
    }

    assertThat(history.tracks()).hasSizeLessThan(Page.POINTS);
    assertThat(points("q" + (2 * Page.POINTS - 1))).hasSize(1);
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

  @Test
  void groupsThatAreNewAtEveryBeatCostNoSteadyTrackItsPoints() {
    String padding = "x".repeat(1_000);
    for (int second = 1; second <= 100; second++) {
      Answer whole = answer("churning", second, Status.BOUNDED);
      List<Answer.Group> groups = new ArrayList<>(List.of(group("steady", whole)));
      for (int group = 0; group < 50; group++) {
        groups.add(group(second + "-" + group + padding, whole));
      }
      history.onAnswers(
          List.of(
              new Answer(
                  whole.query(), 1, whole.timestampUs(), whole.expiresUs(), whole.result(), groups),
              answer("bystander", second, Status.BOUNDED)));
    }

    assertThat(points("bystander")).hasSize(100);
    assertThat(
            history.between(
                Series.trackOf("churning", Map.of("disk", "steady")), 0, Long.MAX_VALUE, 100))
        .hasSize(100);
    assertThat(history.tracks().toString().length())
        .isLessThan(2 * Page.POINTS * Page.BYTES_PER_POINT);
  }

  private static Answer.Group group(String disk, Answer like) {
    return new Answer.Group(new TreeMap<>(Map.of("disk", disk)), like.result());
  }

  @Test
  void aSelectionIsCutOffOnceItsPatternsHaveTakenItsSteps() {
    for (int query = 0; query < 100; query++) {
      history.onAnswers(List.of(answer("query-" + query, 1, Status.BOUNDED)));
    }
    Selection plain = Selection.parse("{query=~'query-1.*'}", new WorkMeter(10_000));
    Selection costly = Selection.parse("{query=~'(.*){60}x'}", new WorkMeter(10_000));

    assertThat(plain.matches(history)).isNotEmpty();
    assertThatThrownBy(() -> costly.matches(history)).isInstanceOf(WorkMeter.Overrun.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lo", "hi", "usable_lo", "usable_hi"})
  void anEndOfOneQuerysIntervalIsAnErrorWhileThereIsNoneToActOn(String end) {
    history.onAnswers(List.of(answer("q", 1, Status.BOUNDED)));
    history.onAnswers(List.of(answer("q", 5, Status.WIDENED)));
    String selector = "leeway_query_" + end + "{query='q'}";

    assertThat(at(selector, 2)).hasSize(1);
    for (long beforeExpiredOrWidened : List.of(0, 4, 5)) {
      assertThatThrownBy(() -> at(selector, beforeExpiredOrWidened))
          .isInstanceOf(Selection.NoUsableInterval.class);
    }
    assertThatThrownBy(() -> at(selector.replace("'q'", "'typo'"), 2))
        .isInstanceOf(Selection.NoUsableInterval.class);
    assertThat(at("leeway_query_status{query='q'}", 5)).hasSize(1);
    assertThat(at("leeway_query_hi{query=~'q'}", 5)).hasSize(1);
  }

  @Test
  void aGroupWithNoLabelsDoesNotPassForTheWholeAnswer() {
    Answer.Group bare = new Answer.Group(new TreeMap<>(), answer("q", 1, Status.BOUNDED).result());
    Answer answer =
        new Answer(
            "q", 1, SECOND, 4 * SECOND, answer("q", 1, Status.WIDENED).result(), List.of(bare));
    history.onAnswers(List.of(answer));

    assertThat(points("q")).extracting(Point::status).containsExactly(Status.WIDENED);
    assertThat(Series.samplesOf(answer))
        .extracting(Series.Sample::track)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void anAnswerWhoseGroupsDoNotAllFitIsNotGivenAsWhole() {
    History small = new History(1);
    Answer one = answer("q", 1, Status.BOUNDED);
    List<Answer.Group> groups =
        IntStream.range(0, Page.POINTS / 2).mapToObj(disk -> group("disk" + disk, one)).toList();
    small.onAnswers(List.of(new Answer("q", 1, SECOND, 4 * SECOND, one.result(), groups)));

    Selection all = Selection.parse("leeway_query_usable_hi{query='q'}", WorkMeter.unlimited());
    assertThatThrownBy(() -> all.evaluateAt(small, 2 * SECOND))
        .isInstanceOf(Selection.NoUsableInterval.class);
  }

  @Test
  void aGroupThatHasNoUsableIntervalIsNotSilentlyLeftOut() {
    Answer whole = answer("q", 1, Status.WIDENED);
    List<Answer.Group> groups =
        List.of(group("a", answer("q", 1, Status.BOUNDED)), group("b", whole));
    history.onAnswers(List.of(new Answer("q", 1, SECOND, 4 * SECOND, whole.result(), groups)));

    assertThat(at("leeway_query_usable_hi{query='q',disk='a'}", 2)).hasSize(1);
    assertThatThrownBy(() -> at("leeway_query_usable_hi{query='q',disk=~'a|b'}", 2))
        .isInstanceOf(Selection.NoUsableInterval.class);
  }

  private List<Selection.Result> at(String selector, long second) {
    return Selection.parse(selector, WorkMeter.unlimited()).evaluateAt(history, second * SECOND);
  }

  private List<Point> points(String query) {
    return history.between(Series.trackOf(query), 0, Long.MAX_VALUE, Integer.MAX_VALUE);
  }

  /** As second=value, for each second up to the tenth. */
  private List<String> values(String selector) {
    return Selection.parse(selector, WorkMeter.unlimited())
        .evaluate(history, new Steps(0, 10 * SECOND + 1, SECOND))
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
