package io.leeway.simulation.invariant;

import io.leeway.simulation.truth.CatalogHistory;

/**
 * No answer is called bounded by a revision whose replacement or deletion was acknowledged to a
 * client before its timestamp. Nor is one once every living coordinator has read the change, or any
 * coordinator has in a cluster without witnesses.
 */
final class CurrentRevision implements Invariant {
  private final CatalogHistory history;

  CurrentRevision(CatalogHistory history) {
    this.history = history;
  }

  @Override
  public void check(Claim claim) {
    if (claim.isBounded()) {
      long untilUs = history.inForceUntilUs(claim.revision());
      require(
          claim.answer().timestampUs() <= untilUs,
          "its revision went out of force at " + untilUs,
          claim);
    }
  }
}
