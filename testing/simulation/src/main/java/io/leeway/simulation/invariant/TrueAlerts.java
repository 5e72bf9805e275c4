package io.leeway.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.metric.Threshold;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.time.Timetable;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.truth.Truth;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * An alert is firing only if its condition held at every instant of its window, and clear only if
 * it failed at one. With no members it is neither. That is judged by what was so, and not by what
 * any coordinator saw. One that says it was decided over the members that reported is judged by
 * those, and must tolerate the rest. Its window may leave out beats for which the coordinator had
 * no evidence and some agent has no record, or at which a member had no value, but must then reach
 * back over as many more.
 */
final class TrueAlerts implements Invariant {
  private static final long UNBROKEN_US = 10_000_000;

  /** A pause goes by the reports of the beat before it, and this allows for a long beat. */
  private static final long LAST_REPORT_US = 10_000_000;

  private final Truth truth;

  /** By query and group, whether the last answer for each instant was evidence for the alert. */
  private final Map<List<Object>, NavigableMap<Long, Boolean>> answered = new HashMap<>();

  /** The query, group and instant of each answer that lacked a living member. */
  private final Set<List<Object>> lackedTheLiving = new HashSet<>();

  TrueAlerts(Truth truth) {
    this.truth = truth;
  }

  @Override
  public void check(Claim claim) {
    Alert alert = claim.query().alert();
    AlertState state = claim.answer().result().alert();
    require((alert == null) == (state == null), "only an alert has a state, and each has", claim);
    NavigableMap<Long, Boolean> beats =
        answered.computeIfAbsent(
            List.of(claim.answer().query(), claim.labels()), key -> new TreeMap<>());
    if (alert != null && claim.answer().members() > 0) {
      beats.put(claim.answer().timestampUs(), isEvidence(claim, alert));
      if (lacksALivingMember(claim.answer())) {
        lackedTheLiving.add(keyOf(claim, claim.answer().timestampUs()));
      }
    }
    if (alert == null || state == AlertState.UNKNOWN) {
      return;
    }
    require(claim.answer().range() != null, "it is unavailable, yet decided", claim);
    long timestampUs = claim.answer().timestampUs();
    Query whole = claim.revision().standing().query();
    require(
        truth.claimedMembers().at(timestampUs).stream()
            .anyMatch(roster -> TrueValue.hasMembers(whole, roster)),
        "it has no members, yet is decided",
        claim);
    boolean firing = state == AlertState.FIRING;
    boolean overReported =
        requireNonNull(claim.answer().result().alertDecision()).basis() == Basis.REPORTED;
    // With `for`, some instants of the window may have been decided over all.
    boolean mayBeOverAll = !overReported || alert.forUs() > 0;
    LongPredicate bearsOut =
        instantUs ->
            (mayBeOverAll && isCertain(claim, alert, instantUs, firing))
                || (overReported && isSoOverReported(claim, alert, instantUs, firing))
                || (!firing && instantUs < timestampUs && didNotExist(claim, instantUs));
    require(
        isBorneOut(truth, alert, timestampUs, requireNonNull(state), bearsOut)
            || (firing
                && overReported
                && hasHeldAroundGaps(
                    truth,
                    alert,
                    claim.revision().standing().sinceUs(),
                    timestampUs,
                    bearsOut,
                    atUs -> beats.getOrDefault(atUs, false) || canBeRecalled(claim, atUs),
                    atUs -> wasUnsampled(claim, alert, atUs))),
        "it is wrongly " + state,
        claim);
  }

  /** Firing must be borne out at every instant of the window, and clear at one. */
  static boolean isBorneOut(
      Truth truth, Alert alert, long timestampUs, AlertState state, LongPredicate bearsOut) {
    boolean firing = state == AlertState.FIRING;
    return truth.catalogHistory().timetablesSince(timestampUs).stream()
        .map(timetable -> window(alert, timestampUs, timetable))
        .anyMatch(window -> firing ? window.allMatch(bearsOut) : window.anyMatch(bearsOut));
  }

  /** Returns whether a wait may not leave out this beat, as it may one that lacks evidence. */
  private static boolean isEvidence(Claim claim, Alert alert) {
    Answer answer = claim.answer();
    Threshold threshold = requireNonNull(alert.threshold());
    Predicate<@Nullable Range> fails =
        range -> range != null && !threshold.passes(range.lo()) && !threshold.passes(range.hi());
    return answer.status() == Status.BOUNDED
        || (answer.reason() != null
            && (answer.reason().isOfWidth() || answer.reason() == Reason.SOURCE_LATE)
            && answer.missing() == 0)
        || fails.test(answer.range())
        || (answer.result().actOn() == Basis.REPORTED && fails.test(answer.reported()));
  }

  /**
   * Returns whether it held at a window's worth of beats, between which it was never seen to fail.
   * No pause may be longer than the window. Of the beats that were not unsampled, at most one
   * window's worth may be left out, and none of the last 10 s for which it held.
   */
  static boolean hasHeldAroundGaps(
      Truth truth,
      Alert alert,
      long sinceUs,
      long timestampUs,
      LongPredicate holds,
      LongPredicate wasSeen,
      LongPredicate wasUnsampled) {
    for (Timetable timetable : truth.catalogHistory().timetablesSince(timestampUs)) {
      long beats = window(alert, timestampUs, timetable).count();
      long unbrokenFromUs =
          timetable.beatAtOrBefore(timestampUs - Math.min(alert.forUs(), UNBROKEN_US));
      long unbroken = 1 - Math.floorDiv(unbrokenFromUs - timestampUs, timetable.beatUs());
      long held = 0;
      long leftOut = 0;
      long pause = 0;
      long atUs = timestampUs;
      for (; held < beats && atUs >= sinceUs; atUs = timetable.beatAtOrBefore(atUs - 1)) {
        if (holds.test(atUs)) {
          held++;
          pause = 0;
        } else if (wasSeen.test(atUs)
            || ++pause == beats
            || (!wasUnsampled.test(atUs) && (held < unbroken || ++leftOut == beats))) {
          break;
        }
      }
      if (held == beats) {
        return true;
      }
    }
    return false;
  }

  static boolean lacksALivingMember(Answer answer) {
    return !answer.result().coverage().missing().living().isEmpty();
  }

  /**
   * Returns whether some members had no sample at a beat, and the condition holds with them as they
   * last were.
   */
  private boolean wasUnsampled(Claim claim, Alert alert, long beatUs) {
    Threshold threshold = requireNonNull(alert.threshold());
    TimeInterval lately = ofLastReports(alert, beatUs);
    return lackedTheLiving.contains(keyOf(claim, beatUs))
        && claim.momentsAt(truth, beatUs).stream()
            .filter(moment -> moment.unknown() > 0)
            .flatMap(
                moment ->
                    truth
                        .asLastHeld(moment, lately)
                        .flatMap(
                            last ->
                                last.leavingOutUpTo(claim.mostTolerated(moment.members().size()))))
            .anyMatch(last -> last.isCertainly(value -> TrueValue.passes(value, threshold)));
  }

  /** No pause is longer than the window, so a report that excuses a beat is from this time. */
  static TimeInterval ofLastReports(Alert alert, long beatUs) {
    return new TimeInterval(beatUs - alert.forUs() - LAST_REPORT_US, beatUs);
  }

  private static List<Object> keyOf(Claim claim, long instantUs) {
    return List.of(claim.answer().query(), claim.labels(), instantUs);
  }

  private boolean canBeRecalled(Claim claim, long beatUs) {
    return claim.momentsAt(truth, beatUs).stream().allMatch(moment -> moment.unknown() == 0)
        && canAllRecall(truth, claim, beatUs);
  }

  /** Returns whether the agent of each server that a query of gauges selects remembers a beat. */
  static boolean canAllRecall(Truth truth, Claim claim, long beatUs) {
    return truth
        .fleet()
        .canAllRecall(
            run -> claim.query().expression().terms().stream().anyMatch(run::isSelectedBy),
            beatUs,
            claim.answer().timestampUs());
  }

  /** A condition fails of a group that does not exist, as it does of an absent series. */
  private boolean didNotExist(Claim claim, long instantUs) {
    List<Roster> rosters = claim.rostersAt(truth, instantUs);
    return !claim.labels().isEmpty()
        && rosters.stream().anyMatch(roster -> !TrueValue.hasMembers(claim.query(), roster));
  }

  /** Who was missing at an earlier instant is not known here, so anyone may have been. */
  private boolean isCertain(Claim claim, Alert alert, long instantUs, boolean holds) {
    Predicate<BigDecimal> agrees =
        value -> TrueValue.passes(value, requireNonNull(alert.threshold())) == holds;
    boolean aloneDecides = alert.forUs() == 0;
    return claim.momentsAt(truth, instantUs).stream()
        .flatMap(
            moment ->
                aloneDecides ? claim.assuming(moment) : moment.assumingRangeOf(source -> true))
        .anyMatch(moment -> moment.isCertainly(agrees));
  }

  /** Here too, at an earlier instant anyone may have been missing. */
  private boolean isSoOverReported(Claim claim, Alert alert, long instantUs, boolean holds) {
    Predicate<BigDecimal> agrees =
        value -> TrueValue.passes(value, requireNonNull(alert.threshold())) == holds;
    Answer answer = claim.answer();
    if (alert.forUs() == 0 && claim.namesAllMissing()) {
      return answer.missing() <= claim.mostTolerated(answer.members())
          && claim.matching().map(claim::overReported).anyMatch(rest -> rest.isCertainly(agrees));
    }
    return claim.momentsAt(truth, instantUs).stream()
        .flatMap(moment -> moment.leavingOutUpTo(claim.mostTolerated(moment.members().size())))
        .anyMatch(moment -> moment.isCertainly(agrees));
  }

  /** The instant, and then beat after beat until the whole duration has been covered. */
  private static LongStream window(Alert alert, long timestampUs, Timetable timetable) {
    LongStream.Builder instants = LongStream.builder().add(timestampUs);
    for (long atUs = timestampUs; timestampUs - atUs < alert.forUs(); instants.add(atUs)) {
      atUs = timetable.beatAtOrBefore(atUs - 1);
    }
    return instants.build();
  }
}
