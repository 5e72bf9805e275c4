package io.leeway.simulation.invariant;

import io.leeway.simulation.truth.CatalogHistory;

/**
 * No answer is called bounded by a revision whose replacement or deletion could have been
 * acknowledged before its timestamp. That is so from when any coordinator has read the change.
 */
final class CurrentRevision implements Invariant {
  private final CatalogHistory history;

  CurrentRevision(CatalogHistory history) {
    this.history = history;
  }

  @Override
  public void check(Claim claim) {
    if (claim.isBounded()) {
      long untilUs = history.acknowledgeableUs(claim.revision().untilUs());
      require(
          claim.answer().timestampUs() <= untilUs,
          "its revision went out of force at " + untilUs,
          claim);
    }
  }
}
