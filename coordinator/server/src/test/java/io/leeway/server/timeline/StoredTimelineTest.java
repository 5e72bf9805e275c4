package io.leeway.server.timeline;

import static io.leeway.server.timeline.Answers.HOUR;
import static io.leeway.server.timeline.Answers.MINUTE;
import static io.leeway.server.timeline.Answers.SECOND;
import static io.leeway.server.timeline.Answers.START;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Reason;
import io.leeway.server.series.Point;
import io.leeway.server.series.Resolution;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.assertj.core.groups.Tuple;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens a folder that each version of the timeline wrote. Never make one again.
 *
 * <p>Each has 25 hours of the alert q, with an answer every 30 s. The value of its group is the
 * number of minutes that have gone by, within 1. It is widened and firing in the second hour.
 */
class StoredTimelineTest {
  @ParameterizedTest
  @ValueSource(strings = "timeline-1.zip")
  void everyVersionOpensWhole(String name, @TempDir Path folder) throws IOException {
    try (Timelines all = new Timelines(folder)) {
      Timelines.unzip(name, all.folderOf("c1"));
      Timeline timeline = all.start("c1");
      all.give("c1", List.of(Answers.answer("other", START + 25 * HOUR, Answers.bounded(0))));
      all.settle();

      Map<String, String> ams = Map.of("site", "ams");
      List<Point> hours = all.points("c1", "q", ams, Resolution.HOUR);
      List<Point> minutes = all.points("c1", "q", ams, Resolution.MINUTE);
      List<Point> beats = all.points("c1", "q", ams, Resolution.BEAT);

      assertThat(hours).hasSize(25);
      assertThat(hours.get(2).summary())
          .usingRecursiveComparison()
          .withEqualsForType((one, other) -> Math.abs(one - other) < 1e-9, Double.class)
          .isEqualTo(new Point.Summary(120, 120, new Point.Ends(119, 180.5), 149.75, false));
      assertThat(minutes).hasSize(25 * 60);
      assertThat(minutes.get(70))
          .extracting(Point::timestampUs, Point::lo, Point::reason, Point::alert, Point::revision)
          .containsExactly(START + 70 * MINUTE, -430.0, Reason.TOO_WIDE, AlertState.FIRING, 7L);
      assertThat(beats.get(beats.size() - 1))
          .extracting(Point::timestampUs, Point::hi, Point::members, Point::summary)
          .containsExactly(START + 25 * HOUR - 30 * SECOND, 1_500.5, 9, null);
      assertThat(timeline.transitions(Set.of("q"), 0, Long.MAX_VALUE, 9).join().all())
          .extracting(Transition::timestampUs, one -> one.state().alert(), Transition::groupCount)
          .containsExactly(
              tuple(START, AlertState.CLEAR, 0),
              tuple(START + HOUR, AlertState.FIRING, 1),
              tuple(START + 2 * HOUR, AlertState.CLEAR, 0));
      assertThat(timeline.troubles()).isEmpty();
    }
  }

  /** A real coordinator left each of these, and testing/upgrade/store_state.py stored it. */
  @ParameterizedTest
  @ValueSource(strings = {"state-fb4b3ceaa.zip", "state-3247eeff8.zip"})
  void aCoordinatorsFolderGivesWhatItServed(String name, @TempDir Path folder) throws IOException {
    Timelines.unzip(name, folder);
    JsonNode served = new ObjectMapper().readTree(folder.resolve("served.json").toFile());
    List<Tuple> expected = new ArrayList<>();
    long lastUs = 0;
    for (JsonNode answer : served.path("history").path("answers")) {
      lastUs = answer.path("timestamp_us").asLong();
      expected.add(
          tuple(
              lastUs,
              answer.path("revision").asLong(),
              answer.path("lo").asDouble(),
              answer.path("hi").asDouble()));
    }
    try (Timelines all = new Timelines(folder.resolve("state"))) {
      all.history = new HistoryId(served.path("backup").path("cluster").asLong(), 0);
      Timeline timeline = all.start("timeline");
      all.give("timeline", List.of(Answers.answer("other", lastUs + MINUTE, Answers.bounded(0))));
      all.settle();

      assertThat(all.points("timeline", "total", Map.of(), Resolution.BEAT))
          .extracting(Point::timestampUs, Point::revision, Point::lo, Point::hi)
          .hasSizeGreaterThan(40)
          .containsSequence(expected);
      assertThat(timeline.transitions(Set.of("hot"), 0, Long.MAX_VALUE, 9).join().all())
          .extracting(one -> one.state().alert())
          .containsSubsequence(AlertState.CLEAR, AlertState.FIRING);
      assertThat(timeline.troubles()).isEmpty();
    }
  }
}
