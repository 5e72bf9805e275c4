package io.leeway.coordinator.thread;

/** The way to a state machine on another thread. Any thread may use it. */
@FunctionalInterface
public interface Mailbox {
  /**
   * Has an event run on that thread, after all that the caller has posted before. The event may
   * hold only what never changes, or what the caller no longer uses.
   */
  void post(Runnable event);
}
