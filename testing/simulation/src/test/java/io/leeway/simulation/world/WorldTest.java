package io.leeway.simulation.world;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorldTest {
  private final World world = new World(1);
  private final Timeline timeline = world.timeline();

  @Test
  void eventsRunInOrderOfTimeAndThenOfScheduling() {
    List<String> ran = new ArrayList<>();
    timeline.after(2, () -> ran.add("late"));
    timeline.after(1, () -> ran.add("first"));
    timeline.after(1, () -> ran.add("second"));
    timeline.after(3, () -> ran.add("too late"));

    timeline.runUntil(World.START_US + 2);

    assertThat(ran).containsExactly("first", "second", "late");
  }

  @Test
  void aPipeHoldsEverythingBackWhileCutAndThenDeliversItInOrder() {
    long healsAtUs = World.START_US + 1_000_000;
    Pipe pipe =
        new Pipe(
            world,
            () -> timeline.nowUs() < healsAtUs ? Conditions.CUT : Conditions.delayed(0, 50_000));
    List<Integer> arrived = new ArrayList<>();
    IntStream.range(0, 5).forEach(n -> pipe.send(() -> arrived.add(n)));

    timeline.runUntil(healsAtUs - 1);
    assertThat(arrived).isEmpty();
    IntStream.range(5, 10).forEach(n -> pipe.send(() -> arrived.add(n)));
    timeline.runUntil(healsAtUs + 1_000_000);

    assertThat(arrived).containsExactly(0, 1, 2, 3, 4, 5, 6, 7, 8, 9);
  }

  @Test
  void aDriftingClockIsWokenNoSoonerThanItAsks() {
    HostClock clock = new HostClock(timeline, 0);
    clock.drift(-195, 0);

    timeline.runUntil(clock.trueTimeOf(10_000_000));

    assertThat(clock.monotonicUs()).isEqualTo(10_000_000);
    assertThat(clock.wallUs() - World.START_US).isEqualTo(10_001_951);
  }
}
