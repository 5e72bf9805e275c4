package io.leeway.server.timeline;

import static io.leeway.server.timeline.Answers.BEAT;
import static io.leeway.server.timeline.Answers.START;
import static io.leeway.server.timeline.Answers.answer;
import static io.leeway.server.timeline.Answers.bounded;
import static io.leeway.server.timeline.Answers.site;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.server.series.Point;
import io.leeway.server.series.Resolution;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * What is left of a history that has outgrown its size. One token has 100 queries, of which one has
 * groups and one passes to another token. A third has few, and a fourth comes late with many.
 */
class HistorySizeTest {
  private static final int BEATS = 1_000;
  private static final int CHANGES_HANDS = 120;
  private static final int COMES_LATE = 900;
  private static final int GROUPS = 10;

  private static Timelines all = new Timelines(Path.of(""));

  @BeforeAll
  static void fill(@TempDir Path folder) {
    all = new Timelines(folder);
    all.maxBytes = 1 << 20;
    Timeline small = all.start("c1");
    IntStream.range(0, 100).forEach(n -> small.listener().onCharged("greedy" + n, "greedy"));
    IntStream.range(0, 100).forEach(n -> small.listener().onCharged("late" + n, "late"));
    small.listener().onCharged("modest", "modest");
    SplittableRandom random = new SplittableRandom(1);
    for (int beat = 0; beat < BEATS; beat++) {
      long atUs = START + beat * BEAT;
      if (beat == CHANGES_HANDS) {
        small.listener().onCharged("greedy1", "another");
      }
      Answer.Group[] groups = new Answer.Group[GROUPS];
      IntStream.range(0, GROUPS)
          .forEach(n -> groups[n] = site("s" + n, bounded(random.nextDouble())));
      List<Answer> answers = new ArrayList<>();
      answers.add(answer("modest", atUs, bounded(1)));
      answers.add(answer("greedy0", atUs, bounded(1), groups));
      for (int n = 1; n < 100; n++) {
        answers.add(answer("greedy" + n, atUs, bounded(random.nextDouble())));
        if (beat >= COMES_LATE) {
          answers.add(answer("late" + n, atUs, bounded(random.nextDouble())));
        }
      }
      all.give("c1", answers);
      if (beat % 25 == 0) {
        all.settle();
      }
    }
    all.settle();
  }

  @AfterAll
  static void stop() {
    all.close();
  }

  @Test
  void itKeepsToItsSizeAndSaysSo() {
    assertThat(all.get("c1").bytes()).isBetween(all.maxBytes / 2, all.maxBytes);
    assertThat(all.get("c1").troubles()).singleElement().asString().contains("history_size");
  }

  @Test
  void oneTokensManyQueriesDoNotShortenAnothersHistory() {
    assertThat(beatsOf("modest")).hasSize(BEATS);
    assertThat(beatsOf("greedy2")).hasSizeLessThan(BEATS / 2);
  }

  @Test
  void aQueryThatChangesHandsIsNoLongerShortenedByItsFormerToken() {
    assertThat(beatsOf("greedy1")).isEqualTo(beatsFrom(CHANGES_HANDS));
  }

  @Test
  void aBusyTokenKeepsItsLatestAnswersWithNoGap() {
    for (String query : List.of("greedy2", "late2")) {
      List<Long> kept = beatsOf(query);
      assertThat(kept).hasSizeGreaterThan(10).isEqualTo(beatsFrom(BEATS - kept.size()));
    }
  }

  @Test
  void theOldestAnswerIsWholeOrGone() {
    long oldestBeatUs = beatsOf("greedy0").get(0);
    assertThat(all.evaluateAt("c1", "leeway_query_hi{query=~'greedy0'}", oldestBeatUs))
        .hasSize(1 + GROUPS);
    for (int beat = 0; beat < BEATS; beat += 7) {
      assertThat(
              all.evaluateAt("c1", "leeway_query_hi{query=~'greedy0'}", START + beat * BEAT).size())
          .isIn(0, 1 + GROUPS);
    }
  }

  private static List<Long> beatsFrom(int first) {
    return LongStream.range(first, BEATS).mapToObj(beat -> START + beat * BEAT).toList();
  }

  private static List<Long> beatsOf(String query) {
    return all.points("c1", query, Map.of(), Resolution.BEAT).stream()
        .filter(point -> point.summary() == null)
        .map(Point::timestampUs)
        .toList();
  }
}
