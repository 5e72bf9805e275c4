package io.leeway.coordinator.answer;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.number.Range;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultTest {
  @Test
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
    Result whole = Result.ofGroups(List.of(tooWide, tooWide.withLateMember().blamingClocks()));
    assertThat(whole.late()).isTrue();
    assertThat(whole.reason()).isEqualTo(Reason.CLOCK_UNCERTAIN);
    assertThat(whole.actOn()).isNull();
  }
}
