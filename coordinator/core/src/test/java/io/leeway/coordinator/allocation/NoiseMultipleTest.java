package io.leeway.coordinator.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.link.Moves;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The budget allows 1,000 messages between two plans. */
class NoiseMultipleTest {
  private static final int ALLOWED = 1_000;

  private final NoiseMultiple multiple = new NoiseMultiple();
  private final double first = multiple.adapt(0);

  @Test
  void deadbandsNarrowWhileMovesAreWithinTheBudget() {
    assertThat(after(700, 0)).isLessThan(first);
  }

  @Test
  void alarmsAndPollsComeOutOfTheBudgetFirst() {
    assertThat(after(700, 600)).isGreaterThan(first);
  }

  @Test
  void theyNeverTakeAllOfIt() {
    assertThat(after(50, 5_000)).isLessThan(first);
  }

  private double after(int moves, int others) {
    multiple.count(new Moves(1, 0, moves, others, List.of(), List.of()));
    return multiple.adapt(ALLOWED);
  }
}
