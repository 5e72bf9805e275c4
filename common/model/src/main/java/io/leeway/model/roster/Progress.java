package io.leeway.model.roster;

/**
 * Receives a call for each small step of work that grows with the fleet or the queries. That is how
 * a coordinator goes on sending heartbeats while it is busy, and stops when it is stuck.
 */
@FunctionalInterface
public interface Progress {
  Progress IGNORED = () -> {};

  /** It may send frames, but changes nothing that the work could see. */
  void onStep();
}
