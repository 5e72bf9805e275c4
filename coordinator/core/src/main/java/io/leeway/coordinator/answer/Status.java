package io.leeway.coordinator.answer;

/** How far an answer can be relied on. */
public enum Status {
  /** The true value is in the range, which is no wider than was asked. */
  BOUNDED,

  /** The true value is in the range, but members are missing or the range is too wide. */
  WIDENED,

  /** Nothing useful is known, and there is no range. */
  UNAVAILABLE
}
