package io.leeway.catalog.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.Command.DeclareMetric;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.ManualClock;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What clients' writes can make the catalog's members hold. */
class LogGrowthTest {
  private static final int MIB = 1 << 20;
  private static final Query LONG =
      Query.parse("sum(load{site='" + "x".repeat(16_000) + "'}) within 1");

  private final List<Integer> snapshotsAt = new ArrayList<>();
  private final ManualClock clock = new ManualClock();
  private final LoneReplica log =
      new LoneReplica(clock) {
        @Override
        public void compact(long index, byte[] snapshot) {
          snapshotsAt.add((int) index);
        }
      };

  private int delivered;
  private int keys;

  LogGrowthTest() {
    submit(new DeclareMetric(new Metric("load", "", 0, 100, 1)));
    commit();
  }

  @Test
  void theLogIsCompactedByItsBytes() {
    for (int i = 0; i < 2_000; i++) {
      submit(new PutQuery("q", LONG));
      submit(new DeleteQuery("q"));
      commit();
    }

    assertThat(bytesSinceSnapshot()).isLessThan(9L * MIB);
  }

  @Test
  void soIsALogOfWritesThatWereGivenUpOn() {
    for (int i = 0; i < 1_000; i++) {
      submit(new PutQuery("q", LONG));
      log.replica.poll(clock.monotonicUs);
      clock.pass(10_000_000);
      commit();
    }

    assertThat(bytesSinceSnapshot()).isLessThan(9L * MIB);
  }

  /** A coordinator that starts far from the members must read all that follows the snapshot. */
  @Test
  void aSmallCatalogKeepsAShortLog() {
    for (int i = 0; i < 2_400; i++) {
      submit(new DeleteQuery("q"));
      commit();
    }

    assertThat(snapshotsAt).containsExactly(500, 1_000, 1_500, 2_000);
  }

  @Test
  void manyLongWritesAtOnceMakeSmallEntries() {
    IntStream.range(0, 100).forEach(i -> submit(new PutQuery("q", LONG)));
    commit();

    assertThat(log.appended).allSatisfy(entry -> assertThat(entry.length).isLessThan(70_000));
  }

  @Test
  void theTextOfARefusalIsNotRemembered() {
    IntStream.range(0, 200)
        .mapToObj(i -> new Metric("m".repeat(90) + i, "", 0, 1, 1))
        .forEach(metric -> submit(new DeclareMetric(metric)));
    commit();
    int before = log.replica.catalog().toSnapshot().length;

    IntStream.range(0, 1_000)
        .forEach(i -> submit(new PutQuery("q", Query.parse("sum(unknown) within 1"))));
    commit();

    assertThat(log.replica.catalog().toSnapshot().length - before).isLessThan(1_000 * 50);
  }

  private void submit(Command command) {
    log.replica.submit("key" + keys++, command, outcome -> {});
  }

  private void commit() {
    for (log.replica.poll(clock.monotonicUs);
        delivered < log.appended.size();
        log.replica.poll(clock.monotonicUs)) {
      log.replica.onEntry(delivered + 1, log.appended.get(delivered++));
    }
  }

  private long bytesSinceSnapshot() {
    int covered = snapshotsAt.stream().reduce(0, Math::max);
    return log.appended.stream().skip(covered).mapToLong(entry -> entry.length).sum();
  }
}
