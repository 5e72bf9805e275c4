package io.leeway.coordinator.zone;

import io.leeway.coordinator.cluster.Decisions;
import io.leeway.link.RelayHeartbeat.Hearing;
import io.leeway.protocol.time.Backoff;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of a zone's relays is active. A change costs a new session with whole plans, so a
 * relay that hears nobody, or is late once, is replaced only by one that hears somebody.
 */
final class RelayChoice {
  /**
   * A beat of which the active relay has passed on no report.
   *
   * @param replaceAtUs when a lost packet or a large digest no longer explains it
   */
  private record SilentBeat(long atUs, long lengthUs, long replaceAtUs) {}

  /** When a standby first and last heard an agent, since the active relay last did. */
  private record Heard(long firstUs, long lastUs) {}

  private final Decisions decisions;

  /** The one that was replaced longest ago comes first. */
  private final List<RelayConnection> relays = new ArrayList<>();

  /** Each is chosen for its clock only once, since it may be the worse relay in other ways. */
  private final Set<RelayConnection> chosenForClock = new HashSet<>();

  private final Map<RelayConnection, Heard> heardByStandbys = new HashMap<>();

  private @Nullable RelayConnection active;
  private boolean everActive;
  private long activatedAtUs;
  private long sourcesHeardAtUs = Long.MIN_VALUE / 2;
  private @Nullable SilentBeat silentBeat;
  private long nobodyHeardAtUs = Long.MIN_VALUE / 2;

  /** Whether a whole beat has passed in which no relay heard anybody. */
  private boolean areSourcesGone;

  private Backoff replacements = Backoff.UNUSED;

  RelayChoice(Decisions decisions) {
    this.decisions = decisions;
  }

  List<RelayConnection> relays() {
    return relays;
  }

  @Nullable RelayConnection active() {
    return active;
  }

  void remove(RelayConnection relay) {
    relays.remove(relay);
    chosenForClock.remove(relay);
    heardByStandbys.remove(relay);
    if (relay == active) {
      active = null;
    }
  }

  long sourcesHeardAtUs() {
    return sourcesHeardAtUs;
  }

  /** Whether the active relay has passed on a report since it was made so. */
  boolean hasActiveHeardSources() {
    return sourcesHeardAtUs >= activatedAtUs;
  }

  void onSourcesHeard(long nowUs) {
    sourcesHeardAtUs = nowUs;
    silentBeat = null;
    areSourcesGone = false;
    heardByStandbys.clear();
  }

  /** The active relay has said that it hears nobody, and the standbys have been asked to try. */
  void onNobodyHeard(long nowUs) {
    nobodyHeardAtUs = nowUs;
  }

  /** Returns when an active relay last said whom it hears, even if that was nobody. */
  long lastWordUs() {
    return Math.max(sourcesHeardAtUs, nobodyHeardAtUs);
  }

  /** Such news may be a lease old, so it does not show that a silence which is new is no outage. */
  void onStandbyGreeted(RelayConnection standby, long nowUs) {
    if (areSourcesGone) {
      onStandbyHears(standby, nowUs);
    }
  }

  void onStandbyHears(RelayConnection standby, long nowUs) {
    heardByStandbys.merge(
        standby, new Heard(nowUs, nowUs), (old, next) -> new Heard(old.firstUs(), nowUs));
  }

  /** The active relay has no report to pass on yet, but it does hear agents. */
  void excuseSilence() {
    silentBeat = null;
  }

  /** At the deadline of a beat at which the active relay should have heard sources. */
  void onDeadline(long beatAtUs, long beatLengthUs, long nowUs) {
    if (active != null && sourcesHeardAtUs >= beatAtUs && active.doubtUs() > 0) {
      maybePreferAClock(active, beatAtUs, beatLengthUs, nowUs);
    }
    if (active == null || sourcesHeardAtUs >= beatAtUs) {
      return;
    }
    if (silentBeat != null) {
      if (nowUs < silentBeat.replaceAtUs()) {
        return;
      }
      heardByStandbys.values().removeIf(heard -> heard.lastUs() < beatAtUs - beatLengthUs);
      areSourcesGone |= heardByStandbys.isEmpty() && nobodyHeardAtUs >= silentBeat.atUs();
      silentBeat = null;
    }
    // One that has just taken over cannot tell a late slot from a lapsed lease, and so may count
    // nobody at its first beat. Its replacement would fare no better.
    boolean isNew = activatedAtUs >= beatAtUs - beatLengthUs && active.heardAtUs() >= beatAtUs;
    if (!isNew) {
      silentBeat = new SilentBeat(beatAtUs, beatLengthUs, nowUs + active.timeouts().lateRelayUs());
    }
  }

  /** Makes a relay active if none is, and replaces one that is stalled or cut off. */
  void choose(long nowUs) {
    if (active == null) {
      // Of two that say they are active, the one that spoke last was made so more recently.
      relays.stream()
          .filter(relay -> relay.status().active())
          .max(Comparator.comparing(RelayConnection::heardAtUs))
          .or(() -> relays.stream().filter(relay -> isEligible(relay, nowUs)).findFirst())
          .ifPresent(relay -> activate(relay, nowUs));
    } else if (silentBeat != null && nowUs >= silentBeat.replaceAtUs()) {
      maybeReplace(active, silentBeat, nowUs);
    }
  }

  /** A change of relay costs answers, so a standby whose belief comes and goes is not worth one. */
  private void maybePreferAClock(
      RelayConnection unsure, long beatAtUs, long beatLengthUs, long nowUs) {
    for (RelayConnection standby : relays) {
      if (standby.hasHadClockSince(beatAtUs - beatLengthUs)
          && standby.status().hearing() == Hearing.AGENTS
          && standby.heardAtUs() >= beatAtUs
          && chosenForClock.add(standby)) {
        replace(unsure, standby, "has no clock of its own", nowUs);
        return;
      }
    }
  }

  private void maybeReplace(RelayConnection silent, SilentBeat beat, long nowUs) {
    RelayConnection next =
        relays.stream()
            .filter(relay -> relay != silent && relay.heardAtUs() >= beat.atUs())
            .filter(relay -> mayDoBetter(relay, beat))
            .findFirst()
            .orElse(null);
    if (next == null && lastWordUs() >= beat.atUs() - beat.lengthUs()) {
      // A standby may yet find a source.
      return;
    }
    silentBeat = null;
    if (next != null && replacements.allows(nowUs)) {
      replacements = replacements.usedAt(nowUs);
      replace(silent, next, "passed on no report at the last beat", nowUs);
    }
  }

  /**
   * Any standby may do better than a relay that has sent no digest for two beats. When sources
   * return, a standby hears them first, since it does not wait for a beat. So the active relay then
   * has a beat more.
   */
  private boolean mayDoBetter(RelayConnection standby, SilentBeat beat) {
    long sinceUs = beat.atUs() - beat.lengthUs();
    Heard heard = heardByStandbys.get(standby);
    return lastWordUs() < sinceUs
        || (heard != null
            && heard.lastUs() >= beat.atUs()
            && (!areSourcesGone || heard.firstUs() < sinceUs));
  }

  private void replace(RelayConnection former, RelayConnection next, String fault, long nowUs) {
    decisions.note(
        "made relay %s active in zone %s".formatted(next.hello().relay(), next.hello().zone()),
        former.hello().relay() + " " + fault);
    relays.remove(former);
    relays.add(former);
    activate(next, nowUs);
  }

  /** A new owner waits a little for the relay that the agents already report to. */
  private boolean isEligible(RelayConnection relay, long nowUs) {
    return everActive || nowUs - relay.arrivedAtUs() > relay.timeouts().lateRelayUs();
  }

  private void activate(RelayConnection relay, long nowUs) {
    active = relay;
    activatedAtUs = nowUs;
    everActive = true;
    heardByStandbys.clear();
    silentBeat = null;
  }
}
