package io.leeway.coordinator.step;

/**
 * Names one sequence of steps. Step number n is for the time n times {@code stepUs}.
 *
 * @param name any text that is the same for all the sequence's readers, and outlasts their edits
 */
public record StepKey(String name, long stepUs) {
  public StepKey {
    if (stepUs <= 0) {
      throw new IllegalArgumentException("a step must be longer than zero");
    }
  }

  /** Returns the number of the first step whose time is not before an instant. */
  public long firstFrom(long instantUs) {
    return -Math.floorDiv(-instantUs, stepUs);
  }
}
