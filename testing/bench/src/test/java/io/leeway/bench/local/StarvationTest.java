package io.leeway.bench.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Set;
import org.junit.jupiter.api.Test;

class StarvationTest {
  @Test
  void onlyTheNamedProcessesShareCoresWithTheBusyLoops() {
    Starvation starvation = Starvation.of(Set.of("c1"), 2, "3,6-8");

    assertThat(starvation.commandPrefix("c1")).containsExactly("taskset", "-c", "3,6");
    assertThat(starvation.commandPrefix("fleet-0")).containsExactly("taskset", "-c", "7,8");
    assertThat(starvation.busyLoops()).extracting(loop -> loop.get(2)).containsExactly("3", "6");
  }

  @Test
  void theOtherProcessesNeedACore() {
    assertThatIllegalArgumentException().isThrownBy(() -> Starvation.of(Set.of("c1"), 2, "0-1"));
  }
}
