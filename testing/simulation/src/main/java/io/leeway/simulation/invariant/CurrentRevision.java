package io.leeway.simulation.invariant;

/** No answer is called bounded by a revision that was replaced or deleted before its timestamp. */
final class CurrentRevision implements Invariant {
  @Override
  public void check(Claim claim) {
    if (claim.isBounded()) {
      require(
          claim.answer().timestampUs() <= claim.revision().untilUs(),
          "its revision went out of force at " + claim.revision().untilUs(),
          claim);
    }
  }
}
