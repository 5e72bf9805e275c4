package io.leeway.simulation.invariant;

import io.leeway.simulation.truth.Truth;
import java.util.HashMap;
import java.util.Map;

/** A query's timestamps never decrease. None is in the future, where it would block later ones. */
final class Order implements Invariant {
  private final Truth truth;
  private final Map<String, Long> latestUs = new HashMap<>();

  Order(Truth truth) {
    this.truth = truth;
  }

  @Override
  public void check(Claim claim) {
    long timestampUs = claim.answer().timestampUs();
    long previousUs = latestUs.getOrDefault(claim.answer().query(), Long.MIN_VALUE);
    require(timestampUs >= previousUs, "it follows one stamped " + previousUs, claim);
    require(timestampUs <= truth.nowUs(), "it is stamped in the future", claim);
    latestUs.put(claim.answer().query(), timestampUs);
  }
}
