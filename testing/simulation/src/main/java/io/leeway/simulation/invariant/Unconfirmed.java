package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.protocol.number.Range;

/**
 * An answer by a catalog that was not confirmed promises nothing of the true value, and gives the
 * interval over those that reported. The other invariants hold that to the roster that its
 * coordinator last knew.
 */
final class Unconfirmed implements Invariant {
  @Override
  public void check(Claim claim) {
    Result value = claim.answer().result();
    if (value.reason() != Reason.CATALOG_UNCONFIRMED) {
      return;
    }
    require(
        value.range() == null || value.range().equals(Range.ALL), "its interval has an end", claim);
    require(
        value.ranking().stream().allMatch(leader -> leader.range().equals(Range.ALL)),
        "a leader's interval has an end",
        claim);
    require(value.actOn() == null && !value.withinBound(), "it may be acted on", claim);
    require(
        value.alertDecision() == null || value.alert() == AlertState.UNKNOWN,
        "it decides an alert",
        claim);
    require(
        value.range() == null || value.missing() > 0 || value.reported() != null,
        "it gives no interval over those that reported",
        claim);
  }
}
