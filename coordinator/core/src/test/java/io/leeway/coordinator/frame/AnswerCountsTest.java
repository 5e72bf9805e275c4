package io.leeway.coordinator.frame;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AnswerCountsTest {
  /** Bug 5555. */
  @Test
  void onlyAUsersQueryCanLackAnAnswerToActOn() {
    assertThat(countsOfUnavailable("q").usable()).isZero();
    assertThat(countsOfUnavailable("servers-of:q").usable()).isOne();
  }

  private static AnswerCounts countsOfUnavailable(String query) {
    Result result = Result.unavailable(Reason.SOURCE_SILENT);
    return AnswerCounts.of(Stream.of(new Answer(query, 1, 0, 1, result, List.of())));
  }
}
