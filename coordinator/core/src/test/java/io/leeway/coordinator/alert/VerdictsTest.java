package io.leeway.coordinator.alert;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.frame.AnswerCounts;
import io.leeway.model.query.Query;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerdictsTest {
  @ParameterizedTest
  @CsvSource({
    "max(m) > 5, CLEAR, false",
    "max(m) > 50, FIRING, false",
    "max(m) > 5, FIRING, true",
    "max(m) > 10, CLEAR, true",
    "max(m) > 5 for 1m, CLEAR, true",
    "(max(m) > 20) < 30, CLEAR, true"
  })
  void aVerdictAgainstItsOwnIntervalIsAnInternalError(
      String text, AlertState state, boolean isSound) {
    StandingQuery query = new StandingQuery("q", Query.parse(text), 1, 0, "");

    Result told = Verdicts.checked(query, answer(new Range(9, 11), state)).result();

    assertThat(told.alert()).isEqualTo(isSound ? state : AlertState.UNKNOWN);
    assertThat(told.reason() == Reason.INTERNAL_ERROR).isNotEqualTo(isSound);
  }

  @ParameterizedTest
  @CsvSource({"CLEAR, 1", "FIRING, 1", "UNKNOWN, 0"})
  void anAlertWithoutAValueCountsAsUsableOnceItIsDecided(AlertState state, int usable) {
    assertThat(AnswerCounts.of(Stream.of(answer(Range.ALL, state))).usable()).isEqualTo(usable);
  }

  private static Answer answer(Range range, AlertState state) {
    Result result =
        new Result(
            Status.WIDENED,
            range,
            1,
            Coverage.NONE,
            Reason.NO_SERIES,
            null,
            false,
            null,
            null,
            null,
            List.of(),
            AlertDecision.of(state, Basis.ALL));
    return new Answer("q", 1, 0, 1, result, List.of());
  }
}
