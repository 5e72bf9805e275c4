package io.leeway.server.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ManualClock;
import io.leeway.server.http.request.PacedQueue.Timed;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.HashMap;
import java.util.List;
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

  @Test
  void workThatWaitsForItsTokensTurnKeepsNoOtherTokenFromItsSlot() {
    FairQueue slot = new FairQueue(1, Runnable::run, new ManualClock());
    Promise<String> used = Promise.promise();
    submit("greedy", 101_000);
    ring(100);

    Future<String> waiting = submitWithSlot("greedy", slot, Future.succeededFuture("late"));
    Future<String> other = submitWithSlot("another", slot, used.future());
    ring(800);
    assertThat(waiting.isComplete()).as("the other has the slot").isFalse();

    used.complete("first");
    assertThat(List.of(other.result(), waiting.result())).containsExactly("first", "late");
  }

  private Future<String> submitWithSlot(String owner, FairQueue slots, Future<String> use) {
    return queue.submitWithSlot(
        owner, 0, slots, () -> Future.succeededFuture(new Timed<>(owner, 0)), done -> use);
  }

  private Future<String> submit(String owner, long tookUs) {
    return queue.submit(owner, 0, () -> Future.succeededFuture(new Timed<>(owner, tookUs)));
  }

  private void ring(long ms) {
    Objects.requireNonNull(timersByMs.get(ms)).complete();
  }
}
