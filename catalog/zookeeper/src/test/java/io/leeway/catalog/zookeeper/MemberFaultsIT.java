package io.leeway.catalog.zookeeper;

import static io.leeway.catalog.zookeeper.MemberMain.Kind.GUARDED;
import static io.leeway.catalog.zookeeper.MemberMain.Kind.PLAIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Real processes, signals and disks, under load. Every start has leave to bootstrap. */
class MemberFaultsIT {
  private static final int WRITES_AT_RISK = 50;

  @TempDir Path dir;

  @Test
  void withoutTheGuardAnOldDiskLosesAcknowledgedWrites() throws Exception {
    try (Cluster cluster = new Cluster(PLAIN, dir)) {
      List<MemberProcess> members = cluster.awaitHealthy();
      List<String> acknowledged = leaveWritesOnlyWithADeadLeader(cluster, members);

      // The load marks the catalog, so only a bare session can look at it.
      cluster.await("the old disk serves", members.get(1)::isServing);
      try (ZooKeeper session = new ZooKeeper(members.get(1).address(), 30_000, event -> {})) {
        assertThat(Nodes.childrenEver(session.exists(Nodes.LOG, false)))
            .isLessThanOrEqualTo(acknowledged.size() - WRITES_AT_RISK / 2);
      }
    }
  }

  @Test
  void anOldDiskWaitsForTheMemberThatHasTheWrites() throws Exception {
    try (Cluster cluster = new Cluster(GUARDED, dir)) {
      List<MemberProcess> members = cluster.awaitHealthy();
      leaveWritesOnlyWithADeadLeader(cluster, members);
      cluster.await("the old disk is back", members.get(1)::answersRollCall);
      cluster.await("the laggard is back", members.get(2)::answersRollCall);
      cluster.assertSilent();

      members.get(0).start();
      cluster.awaitHealthy();
      cluster.assertNothingLost(members);
    }
  }

  @Test
  void anEmptyDiskDoesNotElectALaggardThatNeverRestarted() throws Exception {
    try (Cluster cluster = new Cluster(GUARDED, dir)) {
      List<MemberProcess> members = cluster.awaitHealthy();
      MemberProcess leader = members.get(0);
      MemberProcess wiped = members.get(1);
      MemberProcess laggard = members.get(2);
      laggard.pause();
      // Once the leader has given up on it, writes no longer reach even the laggard's socket.
      Thread.sleep(1_500);
      cluster.awaitWrites(WRITES_AT_RISK);
      leader.pause();
      wiped.kill();
      wiped.wipe();
      wiped.start();
      laggard.resume();
      cluster.await("the empty disk is back", wiped::answersRollCall);
      cluster.assertSilent();

      leader.resume();
      cluster.awaitHealthy();
      cluster.assertNothingLost(members);
    }
  }

  @Test
  void survivesTheDeathOrPauseOfTheLeaderAndTheDeathOfAll() throws Exception {
    try (Cluster cluster = new Cluster(GUARDED, dir)) {
      MemberProcess killed = cluster.awaitHealthy().get(0);
      killed.kill();
      cluster.awaitWrites(300);
      killed.start();

      MemberProcess paused = cluster.awaitHealthy().get(0);
      paused.pause();
      cluster.awaitWrites(300);
      paused.resume();

      for (MemberProcess member : cluster.awaitHealthy()) {
        member.kill();
      }
      for (MemberProcess member : cluster.members()) {
        // Three are kept, and one more may have been on its way.
        assertThat(member.countFiles("snapshot.")).isBetween(1L, 4L);
        member.start();
      }
      cluster.assertNothingLost(cluster.awaitHealthy());
    }
  }

  @Test
  void aMinorityIsSilentAndGoesOnWithoutALostMemberOnlyAtTheOperatorsWord() throws Exception {
    try (Cluster cluster = new Cluster(GUARDED, dir)) {
      List<MemberProcess> members = cluster.awaitHealthy();
      MemberProcess restarted = members.get(1);
      members.get(2).kill();
      restarted.kill();
      cluster.assertSilent();

      restarted.acceptLoss();
      restarted.start();
      cluster.await("it says what to do", () -> restarted.output().contains("create the file"));
      assertThat(restarted.isServing()).as("heeded a file from before its start").isFalse();

      restarted.acceptLoss();
      cluster.awaitWrites(20);
      cluster.assertNothingLost(members.subList(0, 2));
      assertThat(restarted.countFiles(VoteGuard.ACCEPT_LOSS_FILE)).isZero();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aMemberThatCannotWriteStopsRatherThanAcknowledge() throws Exception {
    try (Cluster cluster = new Cluster(GUARDED, dir)) {
      List<MemberProcess> members = cluster.awaitHealthy();
      MemberProcess full = members.get(1);
      members.get(2).kill();
      cluster.awaitWrites(WRITES_AT_RISK);
      full.fillDisk();
      assertThat(full.awaitExit()).isNotZero();
      cluster.await("it says why", () -> full.output().contains("cannot write to"));

      // Now its disk is the only one to have the last writes that it acknowledged.
      members.get(0).kill();
      members.get(0).wipe();
      for (MemberProcess member : members) {
        member.start();
      }
      cluster.assertNothingLost(cluster.awaitHealthy());
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theOthersCarryOnWhenTheLeadersDiskFillsAndItCatchesUpAfterwards() throws Exception {
    try (Cluster cluster = new Cluster(GUARDED, dir)) {
      MemberProcess full = cluster.awaitHealthy().get(0);
      full.fillDisk();
      assertThat(full.awaitExit()).isNotZero();
      cluster.awaitWrites(300);

      full.start();
      cluster.assertNothingLost(cluster.awaitHealthy());
    }
  }

  /**
   * The third member misses some writes, the second forgets them, and the first is dead. The two
   * that run are a majority which has never heard of those writes.
   */
  private static List<String> leaveWritesOnlyWithADeadLeader(
      Cluster cluster, List<MemberProcess> members) throws Exception {
    members.get(1).backUp();
    members.get(2).kill();
    cluster.awaitWrites(2 * WRITES_AT_RISK);
    members.get(0).kill();
    members.get(1).kill();
    List<String> acknowledged = cluster.acknowledged();
    members.get(1).restoreBackup();
    members.get(1).start();
    members.get(2).start();
    return acknowledged;
  }
}
