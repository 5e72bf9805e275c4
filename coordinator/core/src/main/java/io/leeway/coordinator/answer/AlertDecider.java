package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Episode;
import io.leeway.coordinator.answer.AlertDecision.Failure;
import io.leeway.coordinator.answer.AlertHistory.Verdict;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.protocol.time.Timetable;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Decides one value's alert, beat after beat. The interval over all the members decides it if it
 * can, since that is certain. Otherwise the interval over those that reported does, at instants
 * when the query tolerates the rest. But that clears no alert while one of the rest holds the
 * catalog's open {@link Episode}, or is among the {@link Witnesses}, which this coordinator knows
 * of before the catalog does.
 */
final class AlertDecider {
  private final AlertHistory overAll;
  private final AlertHistory overTolerated;
  private final WitnessHistory witnesses = new WitnessHistory();
  private final EpisodeHolders holders = new EpisodeHolders();
  private @Nullable Episode episode;

  /** The query's open overflow, if it stands for an episode that this value may have had. */
  private @Nullable Episode overflow;

  /** Whether the alert was clear when its condition last held, since its wait was running. */
  private boolean wasPending;

  private long firedFromUs = Witnesses.NEVER;

  /** The latest instant at which the witnesses of a firing were awaited. */
  private long awaitedUntilUs = Witnesses.NEVER;

  private Failure latestFailure = Failure.NONE;

  AlertDecider() {
    this.overAll = new AlertHistory();
    this.overTolerated = new AlertHistory();
  }

  /** Begins with the past of another, whose condition has never held. */
  AlertDecider(AlertDecider other) {
    this.overAll = other.overAll.copy();
    this.overTolerated = other.overTolerated.copy();
    this.latestFailure = other.latestFailure;
    this.overflow = other.overflow;
  }

  boolean hasHeld() {
    return witnesses.latest().heldAtUs() != Witnesses.NEVER || episode != null;
  }

  /** Whether the condition has held, and nothing has shown since that it no longer does. */
  boolean mayStillHold() {
    return witnesses.latest().areAwaited() || episode != null;
  }

  /** Takes the episode and the overflow that are open in the catalog, or null if one is not. */
  void follow(@Nullable Episode open, @Nullable Episode openOverflow) {
    if (firedUsOf(open) != firedUsOf(episode) || firedUsOf(openOverflow) != firedUsOf(overflow)) {
      holders.forgetInnocence();
    }
    episode = open;
    overflow = openOverflow;
  }

  AlertDecision decide(Query query, Value value, long instantUs, Timetable timetable) {
    long forUs = requireNonNull(query.alert()).forUs();
    Coverage coverage = value.result().coverage();
    Condition condition = value.condition() == null ? Condition.UNKNOWN : value.condition();
    boolean pauses = forUs > 0 && areAllSuspectsSilent(query, value, instantUs);
    Truth holds = condition.overTolerated();
    Verdict verdict = Verdict.of(AlertState.of(holds));
    if (holds == Truth.TRUE) {
      holders.forgetInnocence();
    } else if (holds == Truth.UNKNOWN) {
      holders.onUndecided(instantUs, timetable);
      witnesses.onUndecided(query, instantUs);
      verdict = pauses ? Verdict.PAUSED : Verdict.UNDECIDED;
    } else if (!weighFailure(query, condition, coverage, pauses, instantUs, timetable)) {
      verdict = pauses ? Verdict.PAUSED : Verdict.INTERRUPTED;
    }

    AlertState certain =
        overAll.observe(forUs, AlertState.of(condition.overAll()), instantUs, timetable);
    AlertState tolerant = overTolerated.observe(forUs, verdict, instantUs, timetable);
    if (holds == Truth.TRUE) {
      boolean fires = certain == AlertState.FIRING || tolerant == AlertState.FIRING;
      firedFromUs = fires && !witnesses.latest().hasFired() ? instantUs : firedFromUs;
      wasPending = certain == AlertState.CLEAR || tolerant == AlertState.CLEAR;
      witnesses.onHeld(query, instantUs, coverage.missing(), fires, timetable.isBeat(instantUs));
    }
    if (witnesses.asOf(instantUs).hasFired()) {
      awaitedUntilUs = Math.max(awaitedUntilUs, instantUs);
    } else if (awaitedUntilUs == instantUs) {
      awaitedUntilUs--;
    }

    if (value.condition() == null) {
      return AlertDecision.UNKNOWN;
    } else if (certain != AlertState.UNKNOWN) {
      return AlertDecision.of(certain, Basis.ALL);
    } else if (tolerant != AlertState.CLEAR) {
      return AlertDecision.of(tolerant, Basis.REPORTED);
    }
    // A failure earlier in the window says nothing of an episode that was not known then.
    return (episode == null || latestFailure.episodeVersion() == episode.version())
            && (overflow == null || latestFailure.overflowVersion() == overflow.version())
        ? new AlertDecision(tolerant, Basis.REPORTED, latestFailure)
        : AlertDecision.UNKNOWN;
  }

  /** Takes in a failure of the condition, and returns whether it lacks nobody who matters. */
  private boolean weighFailure(
      Query query,
      Condition condition,
      Coverage coverage,
      boolean pauses,
      long instantUs,
      Timetable timetable) {
    MissingMembers overlooked =
        condition.overAll() == Truth.FALSE ? MissingMembers.NONE : coverage.missing();
    long forUs = requireNonNull(query.alert()).forUs();
    // Nothing tells a silent server at fault from a silent bystander, so a wait outlasts neither.
    boolean endsAWait =
        (wasPending && !pauses) || instantUs - forUs > witnesses.asOf(instantUs).heldAtUs();
    witnesses.onFailed(query, instantUs, overlooked, endsAWait);
    Witnesses after = witnesses.asOf(instantUs);
    Episode awaited = episode == null || witnessesStandInFor(episode) ? overflow : episode;
    OptionalLong endUs =
        awaited == null
            ? OptionalLong.of(instantUs)
            : holders.endAfterFailure(
                awaited, overlooked, query.isMetByOneMember(), instantUs, timetable);
    boolean isHeld = endUs.isEmpty();
    if (condition.overAll() != Truth.FALSE && (after.areAwaited() || isHeld)) {
      return false;
    }
    latestFailure =
        new Failure(
            endUs.orElse(instantUs),
            firedFromUs,
            after.heldAtUs(),
            episode == null ? 0 : episode.version(),
            overflow == null ? 0 : overflow.version());
    return true;
  }

  private static long firedUsOf(@Nullable Episode open) {
    return open == null ? Witnesses.NEVER : open.firedUs();
  }

  /**
   * Whether the episode omits its excused, and this coordinator has seen it from its beginning, or
   * is one that could have opened it again, and has not missed its latest firing.
   */
  private boolean witnessesStandInFor(Episode open) {
    return open.omitsExcused()
        && firedFromUs != Witnesses.NEVER
        && firedFromUs <= open.firedUs()
        && open.firedAgainUs() <= witnesses.latest().heldAtUs()
        && open.firedUs() <= (open.isReopened() ? awaitedUntilUs : witnesses.latest().heldAtUs());
  }

  /**
   * Whether nobody has reported, or the value is one server's and that server has not. Once the
   * witnesses have ceased to be members, the silence of the rest is that of bystanders.
   */
  private boolean areAllSuspectsSilent(Query query, Value value, long instantUs) {
    Coverage coverage = value.result().coverage();
    if (coverage.isComplete() || !coverage.tolerated()) {
      return false;
    }
    Condition condition = value.condition();
    if (coverage.missing().count() == coverage.members()) {
      return (condition == null || condition.overReported() == Truth.UNKNOWN)
          && witnesses.asOf(instantUs - 1).mayBeAmong(coverage.missing());
    }
    return coverage.missing().sources().contains(value.labels().get(Schema.INSTANCE))
        && !query.expression().replacedLabels().contains(Schema.INSTANCE);
  }
}
