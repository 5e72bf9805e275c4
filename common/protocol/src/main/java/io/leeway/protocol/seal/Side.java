package io.leeway.protocol.seal;

/**
 * Which end sealed a packet. Both have the same key, so this stops a packet from being replayed to
 * its own sender.
 */
enum Side {
  /** It has a session with each of its relays. */
  SOURCE(4),

  /**
   * It has one session with a source. After an agent restarts, packets of its previous run are
   * refused. A second live agent with the same id can still answer a challenge, and so is detected.
   */
  RELAY(1);

  private final int maxSessions;

  Side(int maxSessions) {
    this.maxSessions = maxSessions;
  }

  int maxSessions() {
    return maxSessions;
  }
}
