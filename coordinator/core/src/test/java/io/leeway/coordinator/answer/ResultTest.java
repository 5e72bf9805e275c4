package io.leeway.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.number.Range;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResultTest {
  @Test
  @ExpectedToFail(
      value = "Bug 2422: a missed bound takes the place of a lapse",
      withExceptions = AssertionError.class)
  void anAnswerThatIsTooWideStillShowsALapse() {
    Result tooWide =
        new Result(
            Status.WIDENED,
            new Range(0, 10),
            1,
            new Coverage(2, MissingMembers.NONE, true, 0),
            Reason.TOO_WIDE,
            null,
            false,
            null,
            null,
            null,
            List.of(),
            null);

    assertThat(tooWide.withLateMember()).isNotEqualTo(tooWide);
  }
}
