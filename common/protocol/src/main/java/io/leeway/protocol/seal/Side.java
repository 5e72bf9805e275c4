package io.leeway.protocol.seal;

/** Which end sealed a packet. Both have the same key, so this is what makes a reflection fail. */
enum Side {
  /** It has a session with each of its relays. */
  SOURCE(4),

  /**
   * It has one session with a source. So once an agent has restarted, nothing that its last run
   * sent counts, while a twin can still show that it is alive.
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
