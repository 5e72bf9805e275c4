package io.leeway.simulation.invariant;

/** A promise was broken. */
public final class Violation extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String invariant;

  public Violation(Object invariant, String complaint) {
    super(complaint);
    this.invariant = invariant.getClass().getSimpleName();
  }

  /** The name of the class that checks the promise. */
  public String invariant() {
    return invariant;
  }
}
