package io.leeway.protocol.profile;

/** Whether a metric that some jobs give may also be that of an input which cannot be read. */
public enum Kinship {
  /** Nothing says whether the input has the metric. The order is part of the wire format. */
  UNKNOWN,
  /** The input is of a kind that gives the metric. */
  SAME,
  /** Nothing shows the input to give the metric, so the agent goes on without the input. */
  OTHER
}
