package io.leeway.coordinator.share;

/** Which queries a coordinator answers while its cluster is large. */
public enum Answering {
  /** Its share, and those that its clients ask for. */
  SHARE,
  /** All, so that it has the history of each. */
  ALL
}
