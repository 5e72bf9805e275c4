package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimersTest {
  @Test
  void theEarliestIsAlwaysFirst() {
    Timers<Long> timers = new Timers<>();
    PriorityQueue<Long> expected = new PriorityQueue<>();
    Random random = new Random(1);
    for (int step = 0; step < 20_000; step++) {
      if (expected.isEmpty() || random.nextInt(100) < (step / 2_000 % 2 == 0 ? 60 : 40)) {
        long dueUs = random.nextInt(500);
        timers.add(dueUs, dueUs);
        expected.add(dueUs);
      } else {
        assertThat(timers.firstDueUs()).isEqualTo(expected.element());
        assertThat(timers.removeFirst()).isEqualTo(expected.remove());
      }
      assertThat(timers.isEmpty()).isEqualTo(expected.isEmpty());
    }
  }
}
