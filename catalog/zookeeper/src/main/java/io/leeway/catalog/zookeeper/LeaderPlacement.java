package io.leeway.catalog.zookeeper;

import io.leeway.protocol.time.Backoff;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the leadership away from a member that is far from a majority of the others. ZooKeeper
 * elects without regard to distance, and every answer waits for a write through the leader.
 *
 * <p>Such a member lets the others elect first when it starts. If it comes to lead all the same, it
 * resigns once all are following. To the others either looks like a short pause, so neither can
 * lose a write. It takes part at once in every other election, since it may be needed there.
 */
final class LeaderPlacement {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderPlacement.class);

  private final MemberConfig config;
  private final VoteGuard guard;
  private final MemberDistances distances;
  private volatile boolean abstains;
  private Backoff resignations = Backoff.UNUSED;

  LeaderPlacement(MemberConfig config, VoteGuard guard, MemberDistances distances) {
    this.config = config;
    this.guard = guard;
    this.distances = distances;
  }

  void onStart(StatusSurvey survey) {
    abstains = survey.hasNearerMajorityThan(config.id());
  }

  /** Waits if the others should elect without this member, and returns whether it has. */
  boolean maybeAbstain() throws InterruptedException {
    if (!abstains) {
      return false;
    }
    abstains = false;
    Thread.sleep(CatalogTimes.ABSTENTION_US / 1_000);
    return true;
  }

  /** Runs until it is interrupted. The supplier gives null while this member does not lead. */
  void watch(Supplier<@Nullable DiskAwareLeader> leading) {
    try {
      while (true) {
        Thread.sleep(CatalogTimes.LEADER_REVIEW_US / 1_000);
        DiskAwareLeader leader = leading.get();
        if (leader != null && shouldResign(leader)) {
          LOG.info("Catalog member {} resigns: a majority is far from it", config.id());
          resignations = resignations.usedAt(Clock.SYSTEM.monotonicUs());
          abstains = true;
          leader.resign();
        }
      }
    } catch (InterruptedException e) {
      LOG.debug("Catalog member {} no longer reviews its place", config.id());
    }
  }

  private boolean shouldResign(DiskAwareLeader leader) throws InterruptedException {
    try {
      return distances.toQuorumUs() > CatalogTimes.FAR_LEADER_US
          && resignations.allows(Clock.SYSTEM.monotonicUs())
          && guard.takeSurvey(config.id()).hasNearerMajorityThan(config.id())
          && leader.getForwardingFollowers().size() == config.members().size() - 1;
    } catch (IOException e) {
      LOG.debug("Catalog member {} could not survey the others", config.id(), e);
      return false;
    }
  }
}
