package io.leeway.server.http.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.time.ManualClock;
import io.leeway.server.http.request.PacedQueue;
import io.leeway.server.http.request.PacedQueue.Timed;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RehearsalsTest {
  private final Queue<Runnable> visits = new ArrayDeque<>();
  private final List<Long> restsMs = new ArrayList<>();
  private final Rehearsals<Integer> rehearsals =
      new Rehearsals<>(
          new PacedQueue(
              Runnable::run, new ManualClock(), ms -> Future.succeededFuture(restsMs.add(ms))),
          trials -> {
            Promise<List<Timed<Integer>>> reply = Promise.promise();
            visits.add(() -> reply.complete(trials.get()));
            return reply.future();
          });

  @Test
  void anAdministratorsCheapPutsShareTheirVisits() {
    assertThat(visitsFor("", 41, 500)).isEqualTo(3);
    assertThat(restsMs).isEmpty();
  }

  @Test
  void costlyPutsStillGoOneByOneWithTheirRests() {
    assertThat(visitsFor("", 3, 21_000)).isEqualTo(3);
    assertThat(restsMs).containsExactly(20L, 160L, 20L, 160L, 20L, 160L);
  }

  @Test
  void aTokensPutsGoOneByOne() {
    assertThat(visitsFor("team", 5, 500)).isEqualTo(5);
  }

  private int visitsFor(String owner, int puts, long eachUs) {
    List<Future<Integer>> results =
        IntStream.range(0, puts)
            .mapToObj(put -> rehearsals.add(owner, 0, () -> new Timed<>(put, eachUs)))
            .toList();
    int count = 0;
    for (; !visits.isEmpty(); count++) {
      visits.remove().run();
    }
    assertThat(results).map(Future::result).isEqualTo(IntStream.range(0, puts).boxed().toList());
    return count;
  }
}
