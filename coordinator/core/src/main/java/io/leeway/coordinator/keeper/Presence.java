package io.leeway.coordinator.keeper;

/** What there is at a step's time. The sides of a share count it as the last that any has. */
enum Presence {
  STEP,
  GAP,
  UNLOADED,
  LOST,
  /** It is from before the steps were owed. */
  EARLY;

  Presence orWorse(Presence other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
