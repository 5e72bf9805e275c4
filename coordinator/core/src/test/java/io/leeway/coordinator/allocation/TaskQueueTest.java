package io.leeway.coordinator.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TaskQueueTest {
  @Test
  void anItemThatThrowsIsLeftOutAndTheRestAreDone() {
    List<RuntimeException> failures = new ArrayList<>();
    TaskQueue tasks = new TaskQueue((work, failure) -> failures.add(failure));
    List<Integer> done = new ArrayList<>();
    tasks.forEach(List.of("1", "not a number", "3"), 10, item -> done.add(Integer.valueOf(item)));
    tasks.then(() -> done.add(Integer.valueOf("nor this")));
    tasks.then(() -> done.add(4));

    while (!tasks.isEmpty()) {
      tasks.doNext();
    }

    assertThat(done).containsExactly(1, 3, 4);
    assertThat(failures).hasSize(2);
  }
}
