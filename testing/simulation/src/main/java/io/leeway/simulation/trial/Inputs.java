package io.leeway.simulation.trial;

/** What a trial's servers have, and so what its queries ask about. */
public enum Inputs {
  GAUGES,
  GAUGES_AND_SERIES
}
