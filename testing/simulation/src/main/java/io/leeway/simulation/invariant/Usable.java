package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Bound;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.Truth;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An answer says that it may be acted on if and only if the query tolerates its missing members and
 * one of its intervals meets the bound. It says that it is within the bound if and only if it is.
 */
final class Usable implements Invariant {
  /** An interval that fits only to within rounding may be said to or not. */
  private static final double CLEARLY = 1 - 1e-9;

  private final Truth truth;

  Usable(Truth truth) {
    this.truth = truth;
  }

  @Override
  public void check(Claim claim) {
    Result value = claim.answer().result();
    require(
        !value.withinBound() || meets(value.range(), 1, claim),
        "it is not within the bound",
        claim);
    require(
        value.withinBound() || !meets(value.range(), CLEARLY, claim),
        "it does not say that it is within the bound",
        claim);
    if (value.actOn() != null) {
      checkMayBeActedOn(claim);
    } else if (value.reason() != Reason.CATALOG_UNCONFIRMED
        && claim.namesAllMissing()
        && !mayLackAMemberThatItNeeds(claim)) {
      boolean sharp = value.withinBound() || meets(value.reported(), CLEARLY, claim);
      require(
          !sharp || !claim.matching().allMatch(moment -> isTolerated(moment, claim)),
          "it does not say that it may be acted on",
          claim);
    }
  }

  private static boolean mayLackAMemberThatItNeeds(Claim claim) {
    return claim.answer().reason() == Reason.ZONE_SILENT
        && !claim.answer().unheardZones().isEmpty()
        && claim.query().tolerance().isNone();
  }

  private void checkMayBeActedOn(Claim claim) {
    Answer answer = claim.answer();
    Range interval = answer.result().actOn() == Basis.ALL ? answer.range() : answer.reported();
    require(meets(interval, 1, claim), "the interval to act on misses the bound", claim);
    require(
        answer.timestampUs() <= truth.catalogHistory().inForceUntilUs(claim.revision()),
        "its revision was out of force",
        claim);
    require(
        claim.matching().anyMatch(moment -> isTolerated(moment, claim)),
        "more are missing than it tolerates",
        claim);
    require(
        claim
            .matching()
            .anyMatch(moment -> unheard(moment, answer.timestampUs()) <= answer.missing()),
        "it vouches for a source that has not been heard since its timestamp",
        claim);
  }

  /** A share must hold for each sum of a ratio too. */
  private static boolean isTolerated(MemberValues moment, Claim claim) {
    return claim.answer().missing() <= claim.mostTolerated(claim.answer().members())
        && moment
            .sums()
            .allMatch(
                sum -> {
                  Set<String> missing = new HashSet<>(claim.missingOf(sum.metric().name()));
                  missing.retainAll(sum.values().keySet());
                  return missing.size() <= claim.mostTolerated(sum.values().size());
                });
  }

  private long unheard(MemberValues moment, long instantUs) {
    return moment.members().stream()
        .filter(id -> !truth.hearing().heardSince(id, instantUs))
        .count();
  }

  /** Whether a range, and each of a ranking, takes at most this share of the width allowed. */
  private static boolean meets(@Nullable Range range, double share, Claim claim) {
    Bound bound = claim.query().bound();
    return range != null
        && Stream.concat(
                Stream.of(range), claim.answer().result().ranking().stream().map(Ranked::range))
            .allMatch(
                each ->
                    !each.isOpen() && each.hi() - each.lo() <= share * Width.allowed(bound, each));
  }
}
