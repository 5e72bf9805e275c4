package io.leeway.protocol.seal;

/**
 * An encoded datagram, kept in case it is challenged. Whoever can copy a packet to another relay
 * can get a true challenge for it, so a letter is sent again only while it is news, and not often.
 */
record SentDatagram(byte[] body, long writtenAtUs, int resends) {
  /** Far more than a round trip inside a zone, and less than a beat. */
  private static final long NEWS_US = 1_000_000;

  /** The second is for when someone else takes up the same offer first. */
  private static final int MAX_RESENDS = 2;

  boolean mayBeResent(long nowUs) {
    return resends < MAX_RESENDS && nowUs - writtenAtUs < NEWS_US;
  }

  SentDatagram resent() {
    return new SentDatagram(body, writtenAtUs, resends + 1);
  }
}
