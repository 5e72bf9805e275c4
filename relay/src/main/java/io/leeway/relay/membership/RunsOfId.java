package io.leeway.relay.membership;

import io.leeway.model.membership.RunId;
import io.leeway.model.membership.RunState;
import io.leeway.model.roster.Member;
import io.leeway.protocol.join.SourceStatus;
import io.leeway.protocol.time.RunTimes;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The runs that have one id, and which of them its record names. It decides which succeeds which.
 */
final class RunsOfId {
  /** So many agents with one id are told apart, so that no one key can fill a zone's list. */
  private static final int MAX_RUNS = 64;

  private final String id;

  /** In the order in which they became known. */
  private final List<Run> runs = new ArrayList<>(1);

  private long recorded = RunId.UNKNOWN;

  /** When there was last no room for a living run whose description no other has. */
  private long crowdedAtUs = Run.NEVER;

  RunsOfId(String id) {
    this.id = id;
  }

  String id() {
    return id;
  }

  List<Run> runs() {
    return runs;
  }

  @Nullable Run find(long number) {
    for (int index = 0; index < runs.size(); index++) {
      if (runs.get(index).number == number) {
        return runs.get(index);
      }
    }
    return null;
  }

  /**
   * Returns the agent with no key that has a member's labels, which alone tell such agents apart.
   */
  @Nullable Run findKeyless(Member like) {
    return runs.stream()
        .filter(run -> !run.hasKey() && run.hasLabelsOf(like))
        .findAny()
        .orElse(null);
  }

  /** Adds a run. One with a key takes the place of the agent that was waiting for that. */
  void add(Run run, Timetable timetable) {
    Run keyless = findKeyless(run.member);
    if (keyless != null) {
      run.followOn(keyless);
      runs.remove(keyless);
    }
    runs.add(run);
    if (runs.size() > MAX_RUNS) {
      Run quietest =
          runs.stream()
              .filter(one -> one != run && !isRecorded(one))
              .min(Comparator.comparingLong(one -> one.heardAtUs))
              .orElseThrow();
      runs.remove(quietest);
      if (quietest.isAlive(run.heardAtUs, timetable)
          && runs.stream().noneMatch(one -> one.fingerprint.equals(quietest.fingerprint))) {
        crowdedAtUs = run.heardAtUs;
      }
    }
  }

  boolean isCrowded(long nowUs, Timetable timetable) {
    return nowUs - crowdedAtUs < RunTimes.successionUs(timetable);
  }

  /** Returns whether a run is known here or to the catalog, so that nothing need stand for it. */
  boolean accountsFor(long number) {
    return number == RunId.UNKNOWN || number == recorded || find(number) != null;
  }

  boolean isRecorded(Run run) {
    return run.hasKey() && run.number == recorded;
  }

  /** A run is ready once its record names it, and a beat has passed whose roster describes it. */
  boolean isReady(Run run, long nowUs) {
    return run.inheritsReadiness
        ? isRecorded(run) || run.predecessor == recorded
        : isRecorded(run) && nowUs >= run.describedFromUs;
  }

  /** Called by the active relay, which alone can tell that the id has no record. */
  void noteUnrecorded() {
    if (!hasRecord()) {
      runs.forEach(run -> run.wasUnrecorded |= !run.isDescribed());
    }
  }

  /**
   * Takes the run that the record names now, and returns the one that this ends, if it is known.
   */
  @Nullable Run onRecord(long number, long nowUs) {
    if (number == recorded) {
      return null;
    }
    Run ended = recorded == RunId.UNKNOWN ? null : find(recorded);
    Run next = number == RunId.UNKNOWN ? null : find(number);
    runs.forEach(run -> run.hasMetARecord |= hasRecord());
    if (next != null) {
      // A claim must name the run that it replaces, so any earlier record would be known here.
      next.isFirst = next.wasUnrecorded && !next.hasMetARecord;
    }
    if (ended != null) {
      if (next != null && !ended.leaving) {
        next.followOn(ended);
      }
      ended.end(nowUs + 1);
      ended.inheritsReadiness = false;
    }
    recorded = number;
    runs.stream().filter(this::isRecorded).forEach(Run::onRecorded);
    return ended;
  }

  /** Returns whether a run has a living twin that only a standby hears, or no reply reaches. */
  boolean hasUnservedTwin(Run run, long nowUs, Timetable timetable) {
    return runs.size() > 1
        && Stream.concat(
                others(run).filter(other -> !other.isServed),
                runs.stream().filter(other -> other.keepsGreetingInVain(timetable)))
            .anyMatch(
                other -> !other.leaving && other.isAlive(nowUs, timetable) && other.overlaps(run));
  }

  /** Returns the state of a run that the roster does not describe. */
  RunState stateOf(Run run, long servingSinceUs, long nowUs, Timetable timetable) {
    // An agent with no key never reports, so only the list can show that it is a second server.
    if (!run.hasKey()
        && others(run)
            .anyMatch(
                one ->
                    one.isAlive(nowUs, timetable)
                        && !one.mayHaveAskedAs(run)
                        && (run.obstacle == RunState.TOKEN_REFUSED || run.overlaps(one)))) {
      return RunState.ID_TAKEN;
    } else if (run.obstacle != null && run.obstacle != RunState.TWIN) {
      return run.obstacle;
    }
    // Another relay may have heard the recorded run after this one began. A living run is taken for
    // a restart all the same, since it widens the same answers, and soon succeeds the other or
    // meets it.
    boolean mayOverlapRecord =
        recorded != RunId.UNKNOWN
            && run.replaces != recorded
            && !run.isAlive(nowUs, timetable)
            && run.firstHeardAtUs < servingSinceUs;
    return mayOverlapRecord || others(run).anyMatch(run::overlaps)
        ? RunState.TWIN
        : RunState.JOINING;
  }

  /** Forgets and returns the runs that are not recorded, and have ended in any way. */
  List<Run> dropEnded(long nowUs, Timetable timetable) {
    List<Run> ended =
        runs.stream().filter(run -> !isRecorded(run) && isOver(run, nowUs, timetable)).toList();
    for (Run run : ended) {
      others(run)
          .filter(next -> !run.hasEnded() && succeeds(next, run, nowUs, timetable))
          .forEach(next -> next.followOn(run));
    }
    runs.removeAll(ended);
    return ended;
  }

  private boolean isOver(Run run, long nowUs, Timetable timetable) {
    long silentUs = nowUs - run.heardAtUs;
    if (run.hasEnded()) {
      return silentUs >= RunTimes.keptUs(timetable);
    }
    return ((run.isRefused() || !run.hasKey()) && silentUs >= RunTimes.successionUs(timetable))
        || others(run).anyMatch(other -> succeeds(other, run, nowUs, timetable));
  }

  private boolean succeeds(Run next, Run run, long nowUs, Timetable timetable) {
    return (isRecorded(next) || SourceStatus.admits(run.member.salt(), next.member.salt()))
        && (next.predecessor == run.number || next.outlasts(run.heardAtUs, nowUs, timetable));
  }

  /**
   * Finds the runs that have succeeded the recorded one. Only the active relay can tell, and only
   * by what it has heard since it began to serve.
   */
  void findSuccessors(long servingSinceUs, long nowUs, Timetable timetable) {
    Run holder = recorded == RunId.UNKNOWN ? null : find(recorded);
    for (Run run : runs) {
      if (run == holder || !run.hasKey()) {
        continue;
      }
      // A record that names no run may be that of any other.
      long rivalHeardAtUs =
          others(run)
              .filter(other -> other == holder || recorded == RunId.UNKNOWN)
              .mapToLong(other -> other.heardAtUs)
              .max()
              .orElse(Run.NEVER);
      boolean isHandedOver = run.predecessor == recorded || (holder != null && holder.leaving);
      // A run that has left is not heard again, so it is enough that this relay heard both runs.
      boolean hasOutlasted =
          (run.heardAtUs >= servingSinceUs || (run.leaving && holder != null))
              && nowUs - servingSinceUs >= RunTimes.successionUs(timetable)
              && run.outlasts(rivalHeardAtUs, nowUs, timetable);
      if (isHandedOver || hasOutlasted) {
        run.replacedHeardAtUs = rivalHeardAtUs;
      }
      if ((isHandedOver || hasOutlasted) && run.replaces != recorded) {
        run.replaces = recorded;
        run.toldAtUs = Run.NEVER;
      } else if (!isHandedOver && !hasOutlasted && nowUs - rivalHeardAtUs <= timetable.leaseUs()) {
        run.replaces = run.number;
      }
    }
  }

  /**
   * Returns whether the catalog has yet to record or end a run. A goodbye waits while the run may
   * turn out to have succeeded another, whose record it then ends too.
   */
  boolean hasClaim(Run run) {
    if (!run.hasKey() || run.hasEnded() || (!run.leaving && isSucceeded(run))) {
      return false;
    } else if (!run.leaving) {
      return !isRecorded(run) || !run.isDescribed();
    }
    return others(run)
        .noneMatch(
            other ->
                !other.leaving
                    && other.heardAtUs < run.firstHeardAtUs
                    && other.number != run.replaces);
  }

  /**
   * Returns whether a run is the recorded one, and another stands for its server. An amended roster
   * may describe that other for as long as the catalog is away.
   */
  boolean isSucceeded(Run run) {
    return runs.size() > 1
        && isRecorded(run)
        && others(run)
            .anyMatch(
                next -> next.replaces == run.number && run.heardAtUs <= next.replacedHeardAtUs);
  }

  /** Returns whether there is nothing to list, claim or forget. */
  boolean isSettled(long nowUs, Timetable timetable) {
    if (runs.size() != 1) {
      return runs.isEmpty();
    }
    Run only = runs.get(0);
    return isRecorded(only) && !only.leaving && only.describedFromUs <= nowUs - timetable.leaseUs();
  }

  boolean hasRecord() {
    return recorded != RunId.UNKNOWN;
  }

  boolean isUnused() {
    return runs.isEmpty() && recorded == RunId.UNKNOWN;
  }

  private Stream<Run> others(Run run) {
    return runs.stream().filter(other -> other != run && other.hasKey() && !other.hasEnded());
  }
}
