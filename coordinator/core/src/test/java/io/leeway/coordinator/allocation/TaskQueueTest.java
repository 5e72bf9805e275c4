package io.leeway.coordinator.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChoresTest {
  @Test
  void anItemThatThrowsIsLeftOutAndTheRestAreDone() {
    List<RuntimeException> failures = new ArrayList<>();
    TaskQueue chores = new TaskQueue((work, failure) -> failures.add(failure));
    List<Integer> done = new ArrayList<>();
    chores.forEach(List.of("1", "not a number", "3"), 10, item -> done.add(Integer.valueOf(item)));
    chores.then(() -> done.add(Integer.valueOf("nor this")));
    chores.then(() -> done.add(4));

    while (!chores.isEmpty()) {
      chores.doNext();
    }

    assertThat(done).containsExactly(1, 3, 4);
    assertThat(failures).hasSize(2);
  }
}
