package io.leeway.protocol.time;

/**
 * Protocol logic with no thread, socket or clock of its own. Its host hands it events through its
 * {@code on...} methods and then polls it, all on one thread and never from inside a call that the
 * machine has made.
 */
public interface StateMachine {
  /**
   * Does whatever is due. The host calls this after each batch of events, and at the time returned.
   * Between two polls it hands over whatever the network had brought before the first.
   *
   * @return the {@link Clock#monotonicUs()} by which it must be called again
   */
  long poll();
}
