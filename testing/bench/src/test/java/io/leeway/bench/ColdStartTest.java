package io.leeway.bench;

import static io.leeway.workload.record.AnswerRow.Status.BOUNDED;
import static io.leeway.workload.record.AnswerRow.Status.WIDENED;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.workload.record.AnswerRow;
import io.leeway.workload.record.OperationRow;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ColdStartTest {
  private static final ColdStart.Launch LAUNCH = new ColdStart.Launch(at(0), at(1), at(2));
  private static final Set<String> QUERIES = Set.of("a", "b");

  @Test
  void itEndsOnlyWhenEveryQueryIsBoundedAtOnce() {
    List<OperationRow> puts =
        List.of(new OperationRow(0, at(3), at(5), 1L), new OperationRow(1, at(4), at(4), 2L));
    List<AnswerRow> answers =
        List.of(
            answer("a", 6, BOUNDED),
            answer("a", 7, WIDENED),
            answer("a", 9, BOUNDED),
            answer("b", 8, BOUNDED));

    assertThat(ColdStart.of(LAUNCH, puts, QUERIES, answers))
        .isEqualTo(new ColdStart(1, 2, 3.0, 5.0, 9.0));
  }

  @Test
  void aPhaseThatNeverEndedHasNoFigure() {
    List<OperationRow> puts =
        List.of(new OperationRow(0, at(3), at(5), 1L), new OperationRow(1, at(4), null, null));

    assertThat(ColdStart.of(LAUNCH, puts, QUERIES, List.of(answer("a", 6, BOUNDED))))
        .isEqualTo(new ColdStart(1, 2, 3.0, null, null));
  }

  private static AnswerRow answer(String query, int second, AnswerRow.Status status) {
    return new AnswerRow(0, query, 1L, at(second), status, at(second), 0.0, 1.0, null);
  }

  private static long at(int second) {
    return (1_000 + second) * 1_000_000L;
  }
}
