package io.leeway.client;

import static io.leeway.client.ConnectionLimiter.AT_A_TIME;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
  private long nowUs;
  private final ConnectionLimiter limiter = new ConnectionLimiter(() -> nowUs);
  private final List<Integer> admitted = new ArrayList<>();
  private final List<Runnable> streams =
      IntStream.range(0, AT_A_TIME + 3).<Runnable>mapToObj(i -> () -> admitted.add(i)).toList();

  @Test
  void overALongPathMoreAreLetInAtOnce() {
    streams.forEach(limiter::join);
    nowUs += 100_000;

    limiter.pass(streams.get(0));

    assertThat(admitted).hasSize(AT_A_TIME + 3);
  }

  @Test
  void evenAfterOneHasFoundAConnectionOpen() {
    streams.forEach(limiter::join);
    limiter.pass(streams.get(0));
    nowUs += 100_000;

    limiter.pass(streams.get(1));

    assertThat(admitted).hasSize(AT_A_TIME + 3);
  }

  @Test
  void butNotWhenOpeningsAreGettingSlower() {
    streams.forEach(limiter::join);
    IntStream.range(100, 120).forEach(more -> limiter.join(() -> admitted.add(more)));
    nowUs += 100_000;
    limiter.pass(streams.get(0));
    admitted.clear();
    nowUs += 200_000;

    limiter.pass(streams.get(1));

    assertThat(admitted).isEmpty();
  }

  @Test
  void admitsAFewAtATimeInOrderAndSkipsThoseThatHaveLeft() {
    streams.forEach(limiter::join);
    assertThat(admitted).hasSize(AT_A_TIME);

    limiter.leave(streams.get(AT_A_TIME));
    limiter.pass(streams.get(0));
    limiter.leave(streams.get(0));
    assertThat(admitted).endsWith(AT_A_TIME - 1, AT_A_TIME + 1);
  }

  @Test
  void aTurnThatIsNeverGivenBackRunsOut() {
    streams.subList(0, AT_A_TIME).forEach(limiter::join);
    nowUs += 1_100_000;

    limiter.join(streams.get(AT_A_TIME));

    assertThat(admitted).endsWith(AT_A_TIME);
  }
}
