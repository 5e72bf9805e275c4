package io.leeway.protocol.seal;

/**
 * An encoded datagram, kept in case it is challenged. An attacker who copies a packet to another
 * relay can obtain a valid challenge for it, so a datagram is resent only while it is recent, and
 * at most twice.
 */
record SentDatagram(byte[] body, long writtenAtUs, int resends) {
  /** Far more than a round trip inside a zone, and less than a beat. */
  private static final long MAX_AGE_US = 1_000_000;

  /** The second is for when another sender uses the offered nonce first. */
  private static final int MAX_RESENDS = 2;

  boolean mayBeResent(long nowUs) {
    return resends < MAX_RESENDS && nowUs - writtenAtUs < MAX_AGE_US;
  }

  SentDatagram resent() {
    return new SentDatagram(body, writtenAtUs, resends + 1);
  }
}
