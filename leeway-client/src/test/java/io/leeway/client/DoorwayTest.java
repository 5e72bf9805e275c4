package io.leeway.client;

import static io.leeway.client.Doorway.AT_A_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DoorwayTest {
  private long nowUs;
  private final Doorway doorway = new Doorway(() -> nowUs);
  private final List<Integer> admitted = new ArrayList<>();
  private final List<Runnable> streams =
      IntStream.range(0, AT_A_TIME + 3).<Runnable>mapToObj(i -> () -> admitted.add(i)).toList();

  @Test
  void overALongPathMoreAreLetInAtOnce() {
    streams.forEach(doorway::join);
    nowUs += 100_000;

    doorway.pass(streams.get(0));

    assertThat(admitted).hasSize(AT_A_TIME + 3);
  }

  @Test
  void evenAfterOneHasFoundAConnectionOpen() {
    streams.forEach(doorway::join);
    doorway.pass(streams.get(0));
    nowUs += 100_000;

    doorway.pass(streams.get(1));

    assertThat(admitted).hasSize(AT_A_TIME + 3);
  }

  @Test
  void butNotWhenOpeningsAreGettingSlower() {
    streams.forEach(doorway::join);
    IntStream.range(100, 120).forEach(more -> doorway.join(() -> admitted.add(more)));
    nowUs += 100_000;
    doorway.pass(streams.get(0));
    admitted.clear();
    nowUs += 200_000;

    doorway.pass(streams.get(1));

    assertThat(admitted).isEmpty();
  }

  @Test
  void admitsAFewAtATimeInOrderAndSkipsThoseThatHaveLeft() {
    streams.forEach(doorway::join);
    assertThat(admitted).hasSize(AT_A_TIME);

    doorway.leave(streams.get(AT_A_TIME));
    doorway.pass(streams.get(0));
    doorway.leave(streams.get(0));
    assertThat(admitted).endsWith(AT_A_TIME - 1, AT_A_TIME + 1);
  }

  @Test
  void aTurnThatIsNeverGivenBackRunsOut() {
    streams.subList(0, AT_A_TIME).forEach(doorway::join);
    nowUs += 1_100_000;

    doorway.join(streams.get(AT_A_TIME));

    assertThat(admitted).endsWith(AT_A_TIME);
  }
}
