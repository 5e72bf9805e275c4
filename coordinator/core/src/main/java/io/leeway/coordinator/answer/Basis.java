package io.leeway.coordinator.answer;

/** Which of a result's two intervals something rests on. From the stronger to the weaker. */
public enum Basis {
  /** The interval over all the members, which holds the true value. */
  ALL,

  /** The interval over the members that reported, as the query's tolerance allows. */
  REPORTED
}
