package io.leeway.coordinator.cluster;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.Activate;
import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Command.Evict;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.cluster.Peer.State;
import io.leeway.protocol.time.LivenessTimes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when this coordinator joins, and when it evicts another. It can be eager, because a wrong
 * decision costs only a reconfirmation: the catalog's log settles races, and answers never depend
 * on who is thought to own a zone.
 *
 * <p>A peer that is silent or unhealthy is evicted after a grace period. A silent one goes sooner,
 * by what the other active coordinators say of it:
 *
 * <ul>
 *   <li>At once, if at least half of them have lost touch with it too, which one lossy path cannot
 *       bring about. Likewise if there are no others, since waiting would bring no second opinion.
 *   <li>When it is lost, if none of them says that it hears the peer. If it is this coordinator
 *       that is cut off, the others have evicted it by then.
 * </ul>
 */
public final class Failover {
  /**
   * An inactive coordinator that hears no active one writes to the log, and sees if any writes
   * back.
   *
   * @param revision of the catalog before it wrote
   * @param endsAtUs by when an answer would have shown
   */
  private record Challenge(long revision, long endsAtUs) {}

  private final Announce announcement;
  private final String self;
  private final CatalogReplica replica;
  private final Peers peers;
  private final Health health;
  private final Decisions decisions;

  /** Stops this coordinator, for a reason. */
  private final Consumer<String> stop;

  /** For each active peer that is out of touch or unhealthy. */
  private final Map<String, Long> troubledSinceUs = new HashMap<>();

  private boolean announced;
  private boolean hasStopped;

  /** Since when the catalog has listed another process under this id. */
  private long replacedAtUs = Long.MAX_VALUE;

  private int proposalsInFlight;
  private long proposeAtUs = Long.MIN_VALUE;
  private long polledAtUs;

  /** When this coordinator last knew itself to be active. */
  private long activeAtUs = Long.MIN_VALUE;

  private @Nullable Challenge challenge;

  public Failover(
      Announce announcement,
      CatalogReplica replica,
      Peers peers,
      Health health,
      Decisions decisions,
      Consumer<String> stop) {
    this.announcement = announcement;
    this.self = announcement.coordinator();
    this.replica = replica;
    this.peers = peers;
    this.health = health;
    this.decisions = decisions;
    this.stop = stop;
  }

  /** Answers the challenge of an inactive coordinator that cannot hear us. */
  public void onAnnounced(String other, long nowUs) {
    Placement placement = replica.catalog().placement();
    if (health.mayWrite()
        && !health.isListedElsewhere()
        && placement.isActive(self)
        && !placement.isActive(other)
        && !peers.isInTouch(other, nowUs)) {
      replica.propose(announcement);
    }
  }

  /** The peers' heartbeats keep this being called often enough. */
  public void poll(long nowUs) {
    polledAtUs = nowUs;
    if (replica.catalog().placement().isActive(self)) {
      activeAtUs = nowUs;
    }
    CoordinatorEntry own = replica.catalog().placement().coordinator(self);
    if (announced && own != null && !own.address().equals(announcement.address())) {
      yieldTo(own, nowUs);
      return;
    }
    replacedAtUs = Long.MAX_VALUE;
    if (!health.isLoaded() || proposalsInFlight > 0 || nowUs < proposeAtUs) {
      return;
    }
    if (hasNoQueries()) {
      peers.expectStrainUntil(nowUs + LivenessTimes.FIRST_QUERIES_US);
    }
    if (own == null || !announced) {
      propose(announcement, () -> announced = true);
    } else if (!health.mayWrite()) {
      troubledSinceUs.clear();
    } else if (mustAdmitNewcomers()) {
      propose(new Command.Admit(replica.catalog().revision()), () -> {});
    } else if (own.active()) {
      evictFailed(nowUs);
    } else {
      troubledSinceUs.clear();
      tryToJoin(nowUs);
    }
  }

  /** Two processes that both run would take the id from each other again and again. */
  private void yieldTo(CoordinatorEntry namesake, long nowUs) {
    // Only a current copy can show that the namesake has gone.
    replacedAtUs = health.mayWrite() ? Math.min(replacedAtUs, nowUs) : nowUs;
    String name = CoordinatorEntry.nameOfProcess(self, announcement.address());
    if (proposalsInFlight == 0
        && nowUs >= proposeAtUs
        && replica.catalog().placement().formerProcesses().contains(name)) {
      // This process has fallen silent, so its namesake need not wait for it.
      propose(new Command.Forget(name, /* force= */ true), () -> {});
    }
    if (hasStopped || nowUs - replacedAtUs < LivenessTimes.NAMESAKE_US) {
      return;
    } else if (namesake.active()) {
      hasStopped = true;
      stop.accept(
          "another coordinator has started under the id %s, at %s. Give each its own id."
              .formatted(self, namesake.address()));
    } else {
      announced = false;
    }
  }

  private boolean mustAdmitNewcomers() {
    Placement placement = replica.catalog().placement();
    return !placement.newcomers().isEmpty() && placement.isEstablished(self);
  }

  private void evictFailed(long nowUs) {
    if (peers.areActiveSound(replica.catalog().placement(), nowUs)) {
      troubledSinceUs.clear();
      return;
    }
    List<CoordinatorEntry> others = otherActive();
    List<String> ids = others.stream().map(CoordinatorEntry::id).toList();
    troubledSinceUs.keySet().retainAll(ids);
    for (CoordinatorEntry other : others) {
      String id = other.id();
      if (hasFailed(id, ids, nowUs)) {
        String reason =
            peers.isInTouch(id, nowUs)
                ? "it reports that it is unhealthy"
                : "its heartbeats have stopped";
        propose(
            new Evict(self, id, other.seenAt(), /* takeover= */ false),
            () -> decisions.note("evicted " + id, reason));
      }
    }
  }

  private boolean hasFailed(String id, List<String> others, long nowUs) {
    State state = peers.state(id, nowUs);
    if (state == State.CONNECTING || (state == State.IN_TOUCH && peers.isHealthy(id))) {
      troubledSinceUs.remove(id);
      return false;
    }
    long troubledUs = nowUs - troubledSinceUs.computeIfAbsent(id, first -> nowUs);
    return troubledUs >= peers.timeouts(id).unhealthyGraceUs()
        || (state != State.IN_TOUCH && isSilenceConclusive(id, others, nowUs));
  }

  private boolean isSilenceConclusive(String id, List<String> others, long nowUs) {
    if (hasNoQueries() || peers.mayOnlyBeBusy(id, nowUs)) {
      return false;
    }
    long inTouch = others.stream().filter(other -> peers.isInTouch(other, nowUs)).count();
    long agreeing = others.stream().filter(other -> peers.findsSilent(other, id, nowUs)).count();
    boolean confirmed = 2 * agreeing >= others.size() - 1;
    boolean undisputed = agreeing == inTouch;
    return confirmed || (undisputed && peers.state(id, nowUs) == State.LOST);
  }

  /**
   * A coordinator that reaches only some of the active ones stays out. After an eviction each must
   * show anew that it hears this one, since heartbeats from before it may still be arriving.
   */
  private void tryToJoin(long nowUs) {
    List<CoordinatorEntry> active = otherActive();
    long sound =
        active.stream()
            .filter(other -> peers.isInTouch(other.id(), nowUs) && peers.isHealthy(other.id()))
            .count();
    if (sound == active.size()
        && active.stream().allMatch(other -> peers.hasHeardSince(other.id(), activeAtUs))) {
      challenge = null;
      propose(new Activate(self), () -> activeAtUs = polledAtUs);
    } else if (sound > 0) {
      challenge = null;
    } else if (challenge == null) {
      long revision = replica.catalog().revision();
      propose(announcement, () -> challenge = new Challenge(revision, challengeEndsAtUs(nowUs)));
    } else if (nowUs >= challenge.endsAtUs()) {
      takeOverIfUnanswered(challenge, active, nowUs);
    }
  }

  /** An answer takes about as long to be read and written as the challenge took. */
  private long challengeEndsAtUs(long proposedAtUs) {
    return polledAtUs + new LivenessTimes(polledAtUs - proposedAtUs).challengeUs();
  }

  private void takeOverIfUnanswered(Challenge made, List<CoordinatorEntry> active, long nowUs) {
    if (nowUs - made.endsAtUs() > LivenessTimes.CHALLENGE_RETRY_US) {
      challenge = null;
    } else if (active.stream()
        .allMatch(
            other ->
                other.seenAt() <= made.revision()
                    && !(peers.isLate(nowUs) && peers.mayOnlyBeBusy(other.id(), nowUs)))) {
      for (CoordinatorEntry other : active) {
        propose(
            new Evict(self, other.id(), other.seenAt(), /* takeover= */ true),
            () -> decisions.note("took over from " + other.id(), "it did not answer a challenge"));
      }
    }
  }

  /** That is how a new cluster starts. No answer can be lost, and a whole fleet is enrolling. */
  private boolean hasNoQueries() {
    return replica.catalog().queries().isEmpty();
  }

  private List<CoordinatorEntry> otherActive() {
    return replica.catalog().placement().coordinators().stream()
        .filter(entry -> entry.active() && !entry.id().equals(self))
        .toList();
  }

  /** Nothing more is decided until the outcome is known. */
  private void propose(Command command, Runnable ifAccepted) {
    proposalsInFlight++;
    replica.submit(
        "",
        command,
        outcome -> {
          proposalsInFlight--;
          if (outcome.kind() == Outcome.Kind.DONE) {
            ifAccepted.run();
          } else {
            proposeAtUs = polledAtUs + LivenessTimes.RETRY_US;
          }
        });
  }
}
