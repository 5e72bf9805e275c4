package io.leeway.server.timeline;

import static io.leeway.server.timeline.Answers.BEAT;
import static io.leeway.server.timeline.Answers.SECOND;
import static io.leeway.server.timeline.Answers.START;
import static io.leeway.server.timeline.Answers.answer;
import static io.leeway.server.timeline.Answers.bounded;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.server.series.Point;
import io.leeway.server.series.Recall;
import io.leeway.server.series.Resolution;
import io.leeway.server.series.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class RecallTest {
  /** Bug 5002. */
  @Test
  void aSummaryIsGivenOnlyForTheTimeThatHasNoAnswers() {
    List<Row> rows = new ArrayList<>();
    Summariser minute = new Summariser(Resolution.MINUTE, rows::add);
    for (int beat = 0; beat < 30; beat++) {
      Row row = Row.of(answer("q", START + beat * BEAT, bounded(1)), Timelines.HISTORY, false);
      minute.add(row);
      if (beat < 10 || beat >= 20) {
        rows.add(row);
      }
    }
    minute.finish();

    List<Point> points =
        new Recall(new TreeMap<>(Map.of("q", rows)), List.of(), query -> true).points("q", true);

    assertThat(points)
        .filteredOn(point -> point.summary() != null)
        .singleElement()
        .extracting(Point::timestampUs, Point::expiresUs)
        .containsExactly(START + 9 * BEAT + 3 * SECOND, START + 20 * BEAT);
  }

  @Test
  @ExpectedToFail("Bug 7190: a mixed summary is given beside the unavailable answers in it")
  void aMixedSummaryIsNotGivenWhileAllOfItsAnswersAreKept() {
    Result unavailable =
        Result.unavailable(Reason.ZONE_SILENT, new Coverage(9, MissingMembers.NONE, true, 0));
    List<Row> rows = new ArrayList<>();
    Summariser minute = new Summariser(Resolution.MINUTE, rows::add);
    for (int beat = 0; beat < 30; beat++) {
      Result result = beat % 5 >= 3 ? unavailable : bounded(1);
      Row row = Row.of(answer("q", START + beat * BEAT, result), Timelines.HISTORY, false);
      minute.add(row);
      rows.add(row);
    }
    minute.finish();

    List<Point> points =
        new Recall(new TreeMap<>(Map.of("q", rows)), List.of(), query -> true).points("q", true);

    assertThat(points).filteredOn(point -> point.summary() != null).isEmpty();
  }
}
