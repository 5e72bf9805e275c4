package io.leeway.coordinator.cluster;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.Activate;
import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.Evict;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.Placement;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.LivenessTimes;
import io.leeway.protocol.time.PlanningTimes;
import io.leeway.protocol.time.TimeFix;
import io.leeway.protocol.time.Timetable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Decides when this coordinator joins, and when it evicts another. It can be eager, because a wrong
 * decision costs only a reconfirmation: the catalog's log settles races, and answers never depend
 * on who is thought to own a zone.
 */
public final class Failover {

  private final Announce announcement;
  private final String self;
  private final CatalogReplica replica;
  private final Peers peers;
  private final Health health;
  private final Decisions decisions;
  private final Map<String, Long> suspectSinceUs = new HashMap<>();
  private long quietUntilUs = Long.MIN_VALUE;
  private long handoverUntilUs = Long.MIN_VALUE;
  private boolean announced;
  private long challengedAtUs = Long.MIN_VALUE / 2;
  private long challengedAtRevision;
  private long balancedBeatUs = Long.MIN_VALUE;

  public Failover(
      Announce announcement,
      CatalogReplica replica,
      Peers peers,
      Health health,
      Decisions decisions) {
    this.announcement = announcement;
    this.self = announcement.coordinator();
    this.replica = replica;
    this.peers = peers;
    this.health = health;
    this.decisions = decisions;
  }

  /** Whether zones can move now without costing an answer. */
  public static boolean isQuiet(TimeFix now, Timetable timetable) {
    long earliestUs = now.time().earliestUs();
    long sinceDeadlineUs =
        earliestUs - timetable.beatAtOrBefore(earliestUs) - AnswerTimes.DEADLINE_US;
    return 0 <= sinceDeadlineUs && sinceDeadlineUs < PlanningTimes.MOVE_WINDOW_US;
  }

  /**
   * Answers the challenge of an inactive coordinator that cannot hear us, or it would take over.
   */
  public void onAnnounced(String other, long nowUs) {
    Placement placement = replica.catalog().placement();
    if (health.isHealthy()
        && placement.isActive(self)
        && !placement.isActive(other)
        && !peers.isInTouch(other, nowUs)) {
      replica.propose(announcement);
    }
  }

  public void onEviction(long nowUs) {
    handoverUntilUs = nowUs + LivenessTimes.HANDOVER_US;
  }

  public boolean isHandingOver(long nowUs) {
    return nowUs < handoverUntilUs;
  }

  /** The peers' heartbeats keep this being called often enough. */
  public void poll(TimeFix now) {
    long nowUs = now.monotonicUs();
    if (!health.isLoaded() || nowUs < quietUntilUs) {
      return;
    }
    if (hasNoQueries()) {
      peers.expectStrainUntil(nowUs + LivenessTimes.FIRST_QUERIES_US);
    }
    CoordinatorEntry entry = replica.catalog().placement().coordinator(self);
    if (entry == null || !announced) {
      quietUntilUs = nowUs + LivenessTimes.PROPOSAL_RETRY_US;
      replica.submit("", announcement, done -> announced |= done.kind() == Outcome.Kind.DONE);
    } else if (!health.isHealthy()) {
      suspectSinceUs.clear();
    } else if (entry.active()) {
      evictSuspects(nowUs);
      maybeRebalance(now);
    } else {
      suspectSinceUs.clear();
      tryToJoin(now, entry);
    }
  }

  private void evictSuspects(long nowUs) {
    List<CoordinatorEntry> others = otherActive();
    long fading = others.stream().filter(entry -> peers.isFading(entry.id(), nowUs)).count();
    long shortestWaitUs = 2 * fading > others.size() + 1 ? LivenessTimes.MINORITY_WAIT_US : 0;
    suspectSinceUs.keySet().retainAll(others.stream().map(CoordinatorEntry::id).toList());
    for (CoordinatorEntry entry : others) {
      boolean isLost = peers.isLost(entry.id(), nowUs);
      if (!isLost && peers.isHealthy(entry.id())) {
        suspectSinceUs.remove(entry.id());
        continue;
      }
      long waitUs =
          isLost && mayEvictAtOnce(entry, nowUs)
              ? shortestWaitUs
              : LivenessTimes.UNHEALTHY_GRACE_US;
      if (nowUs - suspectSinceUs.computeIfAbsent(entry.id(), id -> nowUs) >= waitUs) {
        String reason = isLost ? "its heartbeats have stopped" : "it reports that it is unhealthy";
        decide(
            new Evict(self, entry.id(), entry.seenAt(), false),
            "evicted " + entry.id(),
            reason,
            nowUs);
      }
    }
  }

  /** If not, a silent coordinator gets the same grace as an unhealthy one. */
  private boolean mayEvictAtOnce(CoordinatorEntry entry, long nowUs) {
    return !hasNoQueries() && !peers.mayOnlyBeBusy(entry.id(), nowUs);
  }

  /** One step a beat, taken by the first active coordinator alone. */
  private void maybeRebalance(TimeFix now) {
    Catalog catalog = replica.catalog();
    long beatUs = catalog.settings().timetable().beatAtOrBefore(now.time().earliestUs());
    if (beatUs == balancedBeatUs || !isQuiet(now)) {
      return;
    }
    balancedBeatUs = beatUs;
    Roster roster = catalog.rosters().latest();
    boolean settled = catalog.rosters().at(beatUs) == roster;
    boolean first = otherActive().stream().allMatch(entry -> entry.id().compareTo(self) > 0);
    if (settled && first && catalog.placement().isUneven(roster.zones(), beatUs)) {
      decide(new Activate(self), "moved zones", "the loads were uneven", now.monotonicUs());
    }
  }

  private void tryToJoin(TimeFix now, CoordinatorEntry own) {
    long nowUs = now.monotonicUs();
    List<CoordinatorEntry> active = otherActive();
    List<CoordinatorEntry> sound =
        active.stream()
            .filter(entry -> peers.isInTouch(entry.id(), nowUs) && peers.isHealthy(entry.id()))
            .toList();
    if (sound.size() == active.size()) {
      if (active.isEmpty() || isQuiet(now) || hasNoQueries()) {
        balancedBeatUs =
            replica.catalog().settings().timetable().beatAtOrBefore(now.time().earliestUs());
        propose(new Activate(self), nowUs);
      }
    } else if (sound.isEmpty()) {
      challengeOrTakeOver(active, own, nowUs);
    }
  }

  private void challengeOrTakeOver(
      List<CoordinatorEntry> active, CoordinatorEntry own, long nowUs) {
    if (nowUs - challengedAtUs > LivenessTimes.CHALLENGE_RETRY_US) {
      challengedAtUs = nowUs;
      challengedAtRevision = replica.catalog().revision();
      propose(announcement, nowUs);
    } else if (nowUs - challengedAtUs > LivenessTimes.CHALLENGE_US
        && own.seenAt() > challengedAtRevision
        && active.stream().allMatch(entry -> entry.seenAt() <= challengedAtRevision)) {
      for (CoordinatorEntry entry : active) {
        decide(
            new Evict(self, entry.id(), entry.seenAt(), true),
            "took over from " + entry.id(),
            "no active coordinator answered a challenge",
            nowUs);
      }
    }
  }

  /**
   * With no query, no answer can be lost. That is how a new cluster starts: its coordinators should
   * all join before the zones are dealt out, and not be evicted for being slow while a whole fleet
   * enrols.
   */
  private boolean hasNoQueries() {
    return replica.catalog().queries().isEmpty();
  }

  private boolean isQuiet(TimeFix now) {
    return isQuiet(now, replica.catalog().settings().timetable());
  }

  private List<CoordinatorEntry> otherActive() {
    return replica.catalog().placement().coordinators().stream()
        .filter(entry -> entry.active() && !entry.id().equals(self))
        .toList();
  }

  private void decide(Command command, String action, String reason, long nowUs) {
    quietUntilUs = nowUs + LivenessTimes.PROPOSAL_RETRY_US;
    decisions.propose(command, action, reason);
  }

  private void propose(Command command, long nowUs) {
    quietUntilUs = nowUs + LivenessTimes.PROPOSAL_RETRY_US;
    replica.propose(command);
  }
}
