package io.leeway.coordinator;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.MaintenanceWindow;
import io.leeway.catalog.state.RosterHistory;
import io.leeway.catalog.state.TimeChange;
import io.leeway.coordinator.cluster.Health;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.TokenBucket;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Settles each change of the roster, and brings back to the present whatever a wrong clock has
 * dated far ahead. Every coordinator whose clock may speak for the cluster does so, and all but the
 * first proposal change nothing. They wait their turns, so there is seldom a second.
 */
final class CatalogTimekeeper {
  private static final Logger LOG = LoggerFactory.getLogger(CatalogTimekeeper.class);

  /** So many names fit one entry of the log. Any further windows keep their stated ends. */
  private static final int MAX_WINDOWS_MOVED = 4_000;

  private static final int MOST_TURNS = 4;
  private static final int FEW_COORDINATORS = 3;
  private static final int PROPOSALS_PER_SECOND = 10;

  private final TokenBucket proposals;
  private final String self;
  private final CatalogReplica replica;
  private final Health health;
  private long settledRevision;

  private boolean proposing;
  private boolean wasFrozen;

  /** When it began to wait for its turn. */
  private long waitingSinceUs = Long.MAX_VALUE;

  CatalogTimekeeper(String self, CatalogReplica replica, Health health, long nowUs) {
    this.proposals = new TokenBucket(PROPOSALS_PER_SECOND, PROPOSALS_PER_SECOND, nowUs);
    this.self = self;
    this.replica = replica;
    this.health = health;
  }

  /**
   * Whether the catalog may be told the time by this coordinator's clock. One that has met no peer
   * may do so only as the sole active coordinator, when there is no other clock to ask.
   */
  boolean speaksForCluster() {
    return health.isClockConfirmed() || (health.trustsClock() && isOnlyActiveCoordinator());
  }

  /** Returns when to be called again. */
  long poll(TimeFix now) {
    Catalog catalog = replica.catalog();
    long nowUs = now.time().latestUs();
    noteFrozen(health.mayWrite() && isFrozen(catalog, nowUs) && !mayTurnBack(catalog));
    TimeChange change = proposing || !speaksForCluster() ? null : findNeeded(catalog, nowUs);
    if (change == null) {
      waitingSinceUs = Long.MAX_VALUE;
      return Long.MAX_VALUE;
    }
    waitingSinceUs = Math.min(waitingSinceUs, now.monotonicUs());
    long turnAtUs =
        change instanceof TimeChange.SettleRoster ? turnToSettleUs(catalog, now) : turnUs(catalog);
    if (now.monotonicUs() < turnAtUs) {
      return turnAtUs;
    } else if (!proposals.tryTake(now.monotonicUs())) {
      return now.monotonicUs() + CatalogTimes.SETTLING_TURN_US;
    }
    proposing = true;
    replica.submit("", change, outcome -> proposing = false);
    return Long.MAX_VALUE;
  }

  private long turnUs(Catalog catalog) {
    return waitingSinceUs
        + CatalogTimes.SETTLING_TURN_US * Math.min(MOST_TURNS, countAhead(catalog));
  }

  /**
   * While changes can still join a beat's roster, no two coordinators share a turn. A busy cluster
   * would otherwise have most of them propose every settling.
   */
  private long turnToSettleUs(Catalog catalog, TimeFix now) {
    long revision = catalog.rosters().settledRevision(catalog.revision());
    if (revision != settledRevision) {
      settledRevision = revision;
      waitingSinceUs = now.monotonicUs();
    }
    int further = Math.max(0, catalog.placement().coordinators().size() - FEW_COORDINATORS);
    long leisurelyUs =
        waitingSinceUs
            + CatalogTimes.SETTLING_GAP_US * further
            + CatalogTimes.SETTLING_TURN_US * countAhead(catalog);
    long closesAtUs =
        now.monotonicAfter(catalog.rosters().unsettledFromUs() - CatalogTimes.ROSTER_NOTICE_US);
    return Math.min(leisurelyUs, Math.max(turnUs(catalog), closesAtUs));
  }

  private long countAhead(Catalog catalog) {
    return catalog.placement().coordinators().stream()
        .filter(other -> other.active() && other.id().compareTo(self) < 0)
        .count();
  }

  private boolean isOnlyActiveCoordinator() {
    return replica.catalog().placement().coordinators().stream()
        .filter(CoordinatorEntry::active)
        .map(CoordinatorEntry::id)
        .toList()
        .equals(List.of(self));
  }

  /**
   * To a clock that is behind, the whole catalog seems to be dated ahead. So one clock may turn
   * nothing back if the cluster has any other, even one that is down.
   */
  private boolean mayTurnBack(Catalog catalog) {
    return health.isClockConfirmed() || catalog.placement().coordinators().size() == 1;
  }

  private static boolean isFrozen(Catalog catalog, long nowUs) {
    return catalog.rosters().latestStartUs() > catalog.latestSoundStartUs(nowUs);
  }

  private void noteFrozen(boolean frozen) {
    if (frozen && !wasFrozen) {
      LOG.warn(
          "{} bounds no answer, since the roster is dated far ahead of its clock. If the clock is"
              + " right, start the other coordinators, or forget those that are gone",
          self);
    }
    wasFrozen = frozen;
  }

  private @Nullable TimeChange findNeeded(Catalog catalog, long nowUs) {
    RosterHistory rosters = catalog.rosters();
    if (isFrozen(catalog, nowUs)) {
      return mayTurnBack(catalog)
          ? new TimeChange.RescheduleRoster(
              rosters.latestStartUs(), findPostponedWindows(catalog, nowUs))
          : null;
    } else if (!rosters.isSettledUpTo(catalog.revision())) {
      return new TimeChange.SettleRoster(catalog.revision(), nowUs);
    } else if (catalog.latestSinceUs() > catalog.latestSoundStartUs(nowUs)
        && mayTurnBack(catalog)) {
      return new TimeChange.RescheduleQueries(catalog.revision());
    }
    return null;
  }

  /** The windows that are not known to be in force, and so were counted from the far start. */
  private static List<String> findPostponedWindows(Catalog catalog, long nowUs) {
    Set<Long> endsInForceUs = new HashSet<>();
    Roster present = catalog.rosters().settledAt(nowUs);
    if (present != null) {
      present.zones().forEach(zone -> endsInForceUs.addAll(zone.maintenance().values()));
    }
    return catalog.fleet().maintenance().windows().values().stream()
        .filter(window -> window.untilUs() > catalog.rosters().latestStartUs())
        .filter(window -> !endsInForceUs.contains(window.untilUs()))
        .map(MaintenanceWindow::name)
        .limit(MAX_WINDOWS_MOVED)
        .toList();
  }
}
