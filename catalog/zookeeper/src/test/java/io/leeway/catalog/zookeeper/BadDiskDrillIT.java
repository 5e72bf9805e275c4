package io.leeway.catalog.zookeeper;

import static io.leeway.catalog.zookeeper.MemberMain.Kind.GUARDED;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real members go through every fault in turn, under a load that forces snapshots. No acknowledged
 * write may be missing from any copy, and no sound member may take itself for damaged. For a longer
 * drill, set the properties {@code drillRounds} and {@code drillSeed}.
 */
class BadDiskDrillIT {
  /** More transactions than a leader keeps in memory, so that catching up takes a snapshot. */
  private static final int WRITES_TO_FALL_BEHIND = 200;

  private enum Fault {
    PAUSE,
    KILL_ALL,
    OLD_DISK,
    EMPTY_DISK,
    TORN_DISK,
    HOLED_DISK,
    FOREIGN_DISK
  }

  @TempDir Path dir;
  private final Random random = new Random(Long.getLong("drillSeed", 1));

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void nothingIsLostAndAllRecover(int size) throws Exception {
    try (Cluster cluster = new Cluster(GUARDED, dir, size)) {
      for (int round = 0; round < Integer.getInteger("drillRounds", 1); round++) {
        for (Fault fault : Fault.values()) {
          inject(fault, cluster.awaitHealthy().get(random.nextInt(size)), cluster);
        }
        cluster.assertNothingLost(cluster.awaitHealthy());
      }
    }
  }

  private void inject(Fault fault, MemberProcess victim, Cluster cluster) throws Exception {
    switch (fault) {
      case PAUSE -> {
        victim.pause();
        cluster.awaitWrites(WRITES_TO_FALL_BEHIND);
        victim.resume();
      }
      case KILL_ALL -> {
        for (MemberProcess member : cluster.members()) {
          member.kill();
        }
        for (MemberProcess member : cluster.members()) {
          member.start();
        }
      }
      case OLD_DISK -> {
        victim.kill();
        victim.copyDisk();
        victim.start();
        cluster.awaitHealthy();
        victim.kill();
        victim.restoreBackup();
        victim.start();
      }
      case EMPTY_DISK -> restartEmpty(victim);
      case TORN_DISK -> {
        victim.kill();
        victim.overwriteInLastLog(1, (byte) 0x55);
        victim.start();
      }
      case HOLED_DISK -> {
        victim.kill();
        victim.overwriteInLastLog(random.nextDouble(), (byte) 0);
        victim.start();
      }
      case FOREIGN_DISK -> {
        victim.kill();
        victim.wipe();
        try (LocalMembers other = new LocalMembers(dir.resolve("other"), 1)) {
          other.runEpoch("theirs");
          victim.takeDisk(other.folder(1));
        }
        victim.start();
        cluster.await("the stranger is back", victim::answersRollCall);
        cluster.awaitWrites(20);
        assertThat(victim.isServing()).isFalse();
        restartEmpty(victim);
      }
    }
  }

  private static void restartEmpty(MemberProcess member) throws Exception {
    member.kill();
    member.wipe();
    member.start();
  }
}
