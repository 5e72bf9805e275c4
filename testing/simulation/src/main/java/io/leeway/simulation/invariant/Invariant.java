package io.leeway.simulation.invariant;

/**
 * A promise about each answer. An instance sees one coordinator's answers from its start until it
 * dies.
 */
interface Invariant {
  /** Throws a {@link Violation} if the promise is broken. */
  void check(Claim claim);

  default void require(boolean kept, String complaint, Claim claim) {
    if (!kept) {
      throw new Violation(this, complaint + claim);
    }
  }
}
