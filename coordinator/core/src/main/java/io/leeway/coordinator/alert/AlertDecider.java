package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.Excused;
import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Condition;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.Value;
import io.leeway.model.formula.Truth;
import io.leeway.model.formula.WindowGaps;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Timetable;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides one value's alert, beat after beat. The interval over all the members decides it if it
 * can, since that is certain. Otherwise the interval over those that reported does, at instants
 * when the query tolerates the rest. The group's page may yet make either verdict unknown.
 */
final class AlertDecider {
  private static final long NEVER = Long.MIN_VALUE;

  private final AlertHistory overAll;
  private final AlertHistory overTolerated;

  /** The latest instant at which the condition held. */
  private long heldAtUs = NEVER;

  /** The members that it then held without, while its wait runs. They can excuse no failure. */
  private MissingMembers missingWhenHeld = MissingMembers.NONE;

  AlertDecider() {
    this.overAll = new AlertHistory();
    this.overTolerated = new AlertHistory();
  }

  /** Begins with the past of another, whose condition has never held. */
  AlertDecider(AlertDecider other) {
    this.overAll = other.overAll.copy();
    this.overTolerated = other.overTolerated.copy();
  }

  boolean hasHeld() {
    return heldAtUs != NEVER;
  }

  /** Takes back what a tolerance has found since an instant, by passing over the value's server. */
  void doubtFailuresFrom(long instantUs) {
    overTolerated.doubtFailuresFrom(instantUs);
  }

  /** Returns the value's alert. It takes the group's row, if the catalog has one. */
  AlertDecision decide(
      Query query,
      Value value,
      @Nullable Page row,
      UnseenBeats unseen,
      @Nullable Silence silence,
      long instantUs,
      Timetable timetable) {
    long forUs = requireNonNull(query.alert()).forUs();
    Condition condition = requireNonNullElse(value.condition(), Condition.UNKNOWN);
    if (!hasHeld() && value.holds() && Gap.isSeenByOneAgent(query)) {
      overTolerated.askAgentOfGaps();
    }
    if (!hasHeld() && (value.holds() || row != null) && isReplayed(query)) {
      overTolerated.replayGaps(unseen, value.labels());
    }
    if (!hasHeld()
        && value.holds()
        && !isReplayed(query)
        && !Gap.isSeenByOneAgent(query)
        && !readsThePast(query)) {
      overTolerated.loseGaps();
    }
    if (value.holds() && mayHoldBySilence(query, value)) {
      overTolerated.askNothingUpTo(instantUs);
    }
    if (value.holds()) {
      heldAtUs = instantUs;
      missingWhenHeld = value.result().coverage().missing();
    }
    overTolerated.follow(row);
    // A wait that has run out of pauses has not been seen to fail.
    boolean isWaiting =
        forUs > 0
            && (overTolerated.isWaiting()
                || (heldAtUs > overTolerated.restartedUs() && heldAtUs > instantUs - forUs));
    AlertState certain =
        overAll.observe(forUs, AlertState.of(condition.overAll()), instantUs, timetable);
    AlertState tolerant =
        overTolerated.observe(
            forUs,
            verdictOn(query, value, condition, row, silence, isWaiting),
            instantUs,
            timetable);
    if (forUs == 0 || (!isWaiting && !value.holds())) {
      missingWhenHeld = MissingMembers.NONE;
    }
    if (value.condition() == null) {
      return AlertDecision.UNKNOWN;
    }
    return certain == AlertState.UNKNOWN
        ? AlertDecision.of(tolerant, Basis.REPORTED)
        : AlertDecision.of(certain, Basis.ALL);
  }

  /** Returns the finding that goes with the latest decision. */
  Finding findingOn(Value value, boolean keepsEvidence, @Nullable Silence silence) {
    Condition condition = requireNonNullElse(value.condition(), Condition.UNKNOWN);
    return new Finding(
        condition.overTolerated(),
        condition.overAll(),
        overTolerated.waited(),
        overTolerated.restartedUs(),
        value.labels(),
        silence != null && overlooks(value, condition, silence) ? silence : null,
        value.holds() && !keepsEvidence ? null : silence,
        overTolerated.gap(),
        overTolerated.replays(),
        condition.failsButLacksData());
  }

  /** Returns whether only the missing keep a condition from failing, and their reports may tell. */
  private static boolean overlooks(Value value, Condition condition, Silence silence) {
    if (condition.overAll() != Truth.UNKNOWN || condition.overTolerated() != Truth.UNKNOWN) {
      return condition.overAll() != Truth.FALSE && condition.overTolerated() == Truth.FALSE;
    }
    return !value.result().coverage().tolerated()
        && (condition.overReported() == Truth.FALSE || silence.isAnyTermBlank())
        && silence.mayEndPageOf(value.labels());
  }

  private AlertHistory.Verdict verdictOn(
      Query query,
      Value value,
      Condition condition,
      @Nullable Page row,
      @Nullable Silence silence,
      boolean isWaiting) {
    Coverage coverage = value.result().coverage();
    boolean isInDoubt =
        condition.overAll() == Truth.UNKNOWN
            && condition.overTolerated() != Truth.TRUE
            && !coverage.isComplete()
            && !excusesAll(row, coverage);
    if (isInDoubt
        && isWaiting
        && !lacksItsOwnServer(query, value)
        && hasLostAZone(coverage.missing(), row, silence)) {
      return AlertHistory.Verdict.PAUSED;
    } else if (condition.overTolerated() == Truth.UNKNOWN && lacksMostSteps(value.result())) {
      return AlertHistory.Verdict.PAUSED;
    }
    boolean lacksEvidence =
        isInDoubt
            && switch (condition.overTolerated()) {
              case TRUE -> false;
              case FALSE -> isWaiting && lacksItsOwnServer(query, value);
              case UNKNOWN ->
                  coverage.tolerated()
                      ? value.result().reported() == null
                      : condition.overReported() != Truth.FALSE
                          || lacksTooMany(query, coverage)
                          || lacksItsOwnServer(query, value);
            };
    if (!lacksEvidence
        && condition.overTolerated() == Truth.UNKNOWN
        && !coverage.tolerated()
        && row != null
        && row.phase() != Page.Phase.CLOSING
        && !excusesAll(row, coverage)
        && isReplayed(query)) {
      return AlertHistory.Verdict.DOUBTED;
    }
    if (!lacksEvidence && isWaiting && overlooksAFault(query, value, condition, row, silence)) {
      return AlertHistory.Verdict.OVERLOOKED;
    } else if (!lacksEvidence) {
      return AlertHistory.Verdict.of(AlertState.of(condition.overTolerated()));
    }
    return isWaiting
            && lacksOnlySamples(query, value)
            && !failsAsLastReported(query, value, silence)
        ? AlertHistory.Verdict.UNSAMPLED
        : AlertHistory.Verdict.PAUSED;
  }

  /**
   * Returns whether a zone is unheard that was heard when the condition last held. It is unheard if
   * it is silent, or if all of its members are awaited, as when its coordinator is late. After a
   * restart, the waiting row says which were silent.
   */
  private boolean hasLostAZone(
      MissingMembers missing, @Nullable Page row, @Nullable Silence silence) {
    Set<String> ofSilentZones =
        !hasHeld() && row != null && row.phase() == Page.Phase.WAITING
            ? row.excused().ids()
            : Set.of();
    return Stream.concat(
            missing.parts().stream().filter(part -> part.reason() == Reason.ZONE_SILENT),
            silence == null ? Stream.empty() : silence.awaitedZones())
        .filter(zone -> ofSilentZones.isEmpty() || zone.ids().noneMatch(ofSilentZones::contains))
        .anyMatch(zone -> !zone.ids().allMatch(missingWhenHeld.sources()::contains));
  }

  /**
   * Returns whether a tolerance finds the condition to fail only because servers have gone unheard
   * since it held. A server that says it has no sample is not one of those.
   */
  private boolean overlooksAFault(
      Query query,
      Value value,
      Condition condition,
      @Nullable Page row,
      @Nullable Silence silence) {
    if (condition.overAll() != Truth.UNKNOWN
        || condition.overTolerated() != Truth.FALSE
        || silence == null
        || hasPage(row)
        || !isReplayed(query)) {
      return false;
    }
    Set<String> excused = new HashSet<>(missingWhenHeld.sources());
    value.result().coverage().missing().living().stream()
        .flatMap(MissingMembers.Part::ids)
        .forEach(excused::add);
    return silence.asLastReported(Excused.of(excused)).of(value.labels()) == Truth.TRUE;
  }

  /** A window that lacks most of its steps shows no more than a beat that lacks most members. */
  private static boolean lacksMostSteps(Result result) {
    WindowGaps gaps = result.coverage().gaps();
    return gaps.leaveDoubt()
        && result.reported() == null
        && 2 * gaps.missingUs() > gaps.lengthUs() - gaps.earlyUs();
  }

  private static boolean excusesAll(@Nullable Page row, Coverage coverage) {
    return row != null && row.isActive() && coverage.missing().areAllAmong(row.excused());
  }

  private static boolean hasPage(@Nullable Page row) {
    return row != null && row.isActive();
  }

  /**
   * Returns whether a series' own server has said that it has no sample. For an aggregate, some
   * member must have, and the query must tolerate the missing that have not.
   */
  private static boolean lacksOnlySamples(Query query, Value value) {
    Coverage coverage = value.result().coverage();
    Stream<String> unsampled =
        coverage.missing().living().stream().flatMap(MissingMembers.Part::ids);
    if (lacksItsOwnServer(query, value)) {
      return unsampled.anyMatch(value.labels().get(Schema.INSTANCE)::equals);
    }
    int count = (int) unsampled.distinct().count();
    return count > 0
        && coverage.missing().reason() != Reason.ZONE_SILENT
        && query.tolerance().allows(coverage.missing().count() - count, coverage.members());
  }

  /**
   * Returns whether an aggregate has stopped holding through the members that reported. The samples
   * that the others lack then excuse nothing, or one server's spikes would add up to a wait.
   */
  private boolean failsAsLastReported(Query query, Value value, @Nullable Silence silence) {
    return silence != null
        && !lacksItsOwnServer(query, value)
        && silence.byKnownReportsWithout(missingWhenHeld).of(value.labels()) == Truth.FALSE;
  }

  /** A short wait leaves out no beat, and no agent knows whether it was heard. */
  private static boolean isReplayed(Query query) {
    Alert alert = requireNonNull(query.alert());
    return alert.forUs() >= AnswerTimes.UNBROKEN_WAIT_US
        && !alert.countsSilence()
        && !readsThePast(query)
        && !Gap.isSeenByOneAgent(query)
        && !query.expression().readsLeases();
  }

  /** No agent can tell what a window over answers was, so its wait pauses over unseen beats. */
  private static boolean readsThePast(Query query) {
    return !query.expression().lookups().isEmpty();
  }

  /** Some server is always missing, so without a tolerance only a whole zone is too many. */
  private static boolean lacksTooMany(Query query, Coverage coverage) {
    return !query.tolerance().isNone() || coverage.missing().reason() == Reason.ZONE_SILENT;
  }

  private static boolean mayHoldBySilence(Query query, Value value) {
    return requireNonNull(query.alert()).countsSilence()
        && value.result().coverage().missing().mayInclude(value.labels().get(Schema.INSTANCE));
  }

  private static boolean lacksItsOwnServer(Query query, Value value) {
    return value.result().coverage().missing().includes(value.labels().get(Schema.INSTANCE))
        && !query.expression().replacedLabels().contains(Schema.INSTANCE);
  }
}
