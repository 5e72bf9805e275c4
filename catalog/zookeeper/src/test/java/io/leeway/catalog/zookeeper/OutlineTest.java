package io.leeway.catalog.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.catalog.state.HistoryId;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class OutlineTest {
  private static final HistoryId HISTORY = new HistoryId(1, 0);

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  /** Each rollback gives out the same indexes and zxids again, as old disks do. */
  @ParameterizedTest
  @MethodSource("seeds")
  void itContradictsEveryLostEntryAndNoOther(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<Reading> log = new ArrayList<>(List.of(new Reading(HISTORY, 1, zxid(1), 1)));
    List<Reading> lost = new ArrayList<>();
    long nowMs = 1;
    for (int left = 5_000; left > 0; left--) {
      boolean elects = random.nextInt(100) == 0;
      for (int more = elects ? random.nextInt(50) : 0; more > 0 && log.size() > 1; more--) {
        lost.add(log.remove(log.size() - 1));
      }
      long last = log.get(log.size() - 1).zxid();
      nowMs += random.nextInt(elects ? 1 : 0, 5_000);
      long next = elects ? zxid(ZxidUtils.getEpochFromZxid(last) + 1) : last + 1;
      log.add(new Reading(HISTORY, log.size() + 1, next, nowMs));
    }
    Outline written = new Outline();
    log.forEach(entry -> written.add(entry.index(), entry.zxid(), entry.madeAtMs()));
    Outline outline = Outline.parse(written.text());

    assertThat(written.text().lines()).hasSize(Outline.MOST_SPANS);
    assertThat(log).noneMatch(outline::contradicts);
    assertThat(lost).filteredOn(one -> one.index() <= log.size()).allMatch(outline::contradicts);
  }

  /** Version 13 named its snapshots like this. */
  @Test
  void anOldSnapshotHasAnEmptyOutline() {
    Manifest old = Manifest.decode("500_author_2".getBytes(StandardCharsets.US_ASCII));

    assertThat(old.chunkPath(1)).endsWith("/500_author_1");
    assertThat(Outline.parse(old.outline()).lastIndex()).isZero();
    assertThat(Manifest.decode(old.encode())).isEqualTo(old);
  }

  private static long zxid(long epoch) {
    return ZxidUtils.makeZxid(epoch, 1);
  }
}
