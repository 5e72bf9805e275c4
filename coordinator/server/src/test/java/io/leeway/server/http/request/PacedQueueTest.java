package io.leeway.server.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ManualClock;
import io.leeway.server.http.request.PacedQueue.Timed;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class PacedQueueTest {
  private final Map<Long, Promise<Void>> timersByMs = new HashMap<>();
  private final PacedQueue queue =
      new PacedQueue(
          Runnable::run,
          new ManualClock(),
          ms -> timersByMs.computeIfAbsent(ms, absent -> Promise.promise()).future());

  @Test
  void onlyTheTokenWhoseWorkWasSlowWaitsForTheLongRest() {
    assertThat(submit("greedy", 101_000).succeeded()).isTrue();
    Future<String> again = submit("greedy", 0);
    Future<String> other = submit("another", 0);
    assertThat(other.isComplete()).isFalse();

    ring(100);
    assertThat(other.succeeded()).isTrue();
    assertThat(again.isComplete()).isFalse();

    ring(800);
    assertThat(again.succeeded()).isTrue();
  }

  @Test
  void shortWorkIsFollowedByNoRest() {
    submit("busy", 900);

    assertThat(submit("busy", 900).succeeded()).isTrue();
    assertThat(timersByMs).isEmpty();
  }

  private Future<String> submit(String owner, long tookUs) {
    return queue.submit(owner, 0, () -> Future.succeededFuture(new Timed<>(owner, tookUs)));
  }

  private void ring(long ms) {
    Objects.requireNonNull(timersByMs.get(ms)).complete();
  }
}
