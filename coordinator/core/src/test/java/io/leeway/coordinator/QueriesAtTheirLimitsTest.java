package io.leeway.coordinator;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.WriteKey;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.evidence.Subjects;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.Timetable;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No query near a limit of size harms a coordinator, even if a catalog already holds it. */
class QueriesAtTheirLimitsTest {
  private static final String IDS =
      IntStream.range(0, 4_000).mapToObj(number -> "d" + number).collect(joining("|"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(used%s offset 5m) within 1 allow partial windows",
        "max(used%s offset 5m) > 1 for 1m allow partial windows, no series",
        "sum by (disk) (rate(used%s[1m])) within 1 allow partial windows"
      })
  void storedQueriesOnBothSidesOfAnAgentsLimitLeaveTheOthersAnswered(String form) {
    CoordinatorFixture rig = new CoordinatorFixture();
    for (int length = 430; length < 470; length++) {
      String tests =
          "{id=~'%s9', id!~'%s9'}".formatted(IDS.substring(0, 499), IDS.substring(0, length));
      Query stored = Query.parseStored(form.formatted(tests) + " series ()");
      assertThat(stored.expression().terms()).allSatisfy(Subjects::new);
      rig.coordinator
          .coordinatorApi()
          .submit(WriteKey.unchecked(""), new Command.PutQuery("large", stored), outcome -> {});
      rig.run(100_000);
    }
    rig.answers.clear();
    rig.run(2 * Timetable.DEFAULT.beatUs());

    assertThat(rig.answers).extracting(Answer::query).contains("first");
  }

  @Test
  void aQueryOfTheGreatestLengthIsStillReadOnceItsSchemaIsAdded() {
    String form = "sum(used{instance=~\"%s9\"}) within 1";
    Query longest =
        Query.parse(form.formatted(IDS.substring(0, 16_384 - form.length()))).withDeclared(false);

    assertThat(Query.parseStored(longest.storedText())).isEqualTo(longest);
  }
}
