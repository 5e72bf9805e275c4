package io.leeway.simulation.invariant;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Bound;
import io.leeway.protocol.number.Range;

/**
 * A bounded answer is no wider than its revision asks, and any other says why it is not bounded.
 */
final class Width implements Invariant {
  @Override
  public void check(Claim claim) {
    Answer answer = claim.answer();
    require(claim.isBounded() == (answer.reason() == null), "reason and status disagree", claim);
    require(
        (answer.status() == Status.UNAVAILABLE) == (answer.range() == null),
        "range and status disagree",
        claim);
    if (claim.isBounded()) {
      checkWidth(requireNonNull(answer.range()), claim);
      answer.result().ranking().forEach(ranked -> checkWidth(ranked.range(), claim));
    }
  }

  /** The width that a bound allows a range, worked out apart from the system. */
  static double allowed(Bound bound, Range range) {
    boolean spansZero = range.lo() <= 0 && range.hi() >= 0;
    double magnitude = spansZero ? 0 : Math.min(Math.abs(range.lo()), Math.abs(range.hi()));
    return 2 * Math.max(bound.absolute(), bound.relative() * magnitude);
  }

  private void checkWidth(Range range, Claim claim) {
    double allowed = allowed(claim.query().bound(), range);
    require(range.hi() - range.lo() <= allowed, "it is wider than " + allowed, claim);
  }
}
