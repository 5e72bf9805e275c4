package io.leeway.simulation.invariant;

/** A promise about each answer. An instance sees the answers of one coordinator in one life. */
interface Invariant {
  /** Throws a {@link Violation} if the promise is broken. */
  void check(Claim claim);

  default void require(boolean kept, String complaint, Claim claim) {
    if (!kept) {
      throw new Violation(this, complaint + claim);
    }
  }
}
