package io.leeway.server.http.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ManualClock;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairQueueTest {
  private final ManualClock clock = new ManualClock();
  private final List<String> started = new ArrayList<>();
  private final Deque<Promise<Void>> running = new ArrayDeque<>();

  @Test
  void ownersTakeTurns() {
    FairQueue queue = new FairQueue(1, Runnable::run, clock);
    List.of("a", "a", "a", "b").forEach(owner -> submit(queue, owner, 0));
    while (!running.isEmpty()) {
      running.remove().complete();
    }

    assertThat(started).containsExactly("a", "b", "a", "a");
  }

  @Test
  void oneOwnerTakesNeitherEverySlotNorAllTheRoom() {
    FairQueue queue = new FairQueue(2, Runnable::run, clock);
    long third = FairQueue.MAX_BYTES_PER_OWNER / 3;
    submit(queue, "a", third);
    submit(queue, "a", third);

    assertThat(submit(queue, "a", third).failed()).isTrue();
    assertThat(submit(queue, "b", third).failed()).isFalse();
    assertThat(started).containsExactly("a", "b");
  }

  @Test
  void workThatHasWaitedTooLongIsRefusedAndNotDone() {
    FairQueue queue = new FairQueue(1, Runnable::run, clock);
    submit(queue, "a", 0);
    Future<Void> late = submit(queue, "a", 0);
    clock.pass(FairQueue.MAX_WAIT_US + 1);
    submit(queue, "b", 0);
    running.remove().complete();
    running.remove().complete();

    assertThat(late.cause()).hasMessageContaining("waited too long");
    assertThat(started).containsExactly("a", "b");
  }

  @Test
  void workThatThrowsGivesUpItsSlot() {
    FairQueue queue = new FairQueue(1, Runnable::run, clock);
    Future<Void> failed =
        queue.submit(
            "a",
            0,
            () -> {
              throw ApiException.badRequest("no");
            });
    submit(queue, "a", 0);

    assertThat(failed.cause()).hasMessage("no");
    assertThat(started).containsExactly("a");
  }

  @Test
  void aLargeRequestMayPassTheSameQueueTwice() {
    Deque<Runnable> loop = new ArrayDeque<>();
    FairQueue queue = new FairQueue(1, loop::add, clock);
    long bytes = 2 * FairQueue.MAX_BYTES_PER_OWNER;

    Future<Void> both = submit(queue, "a", bytes).compose(first -> submit(queue, "a", bytes));
    while (!running.isEmpty()) {
      running.remove().complete();
      loop.remove().run();
    }

    assertThat(both.succeeded()).isTrue();
  }

  private Future<Void> submit(FairQueue queue, String owner, long bodyBytes) {
    return queue.submit(
        owner,
        bodyBytes,
        () -> {
          started.add(owner);
          running.add(Promise.promise());
          return running.getLast().future();
        });
  }
}
