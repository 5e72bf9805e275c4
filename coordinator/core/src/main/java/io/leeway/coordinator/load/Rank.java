package io.leeway.coordinator.load;

/** How much a query matters in an overload. The last is shed first. */
public enum Rank {
  /** An alert, or a query of a token that is marked as a controller. */
  CRITICAL,

  /** A client of any coordinator watches it, or has lately read it. */
  WATCHED,
  UNWATCHED,
  QUESTION
}
