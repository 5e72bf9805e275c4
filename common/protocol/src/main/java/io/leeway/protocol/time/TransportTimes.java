package io.leeway.protocol.time;

/** The waits of a link's transport: connecting, and choosing between datagrams and the stream. */
public final class TransportTimes {
  /** A dial that has had no answer for this long sends a second SYN, in case one was lost. */
  public static final long SECOND_SYN_US = 200_000;

  /** The least time allowed for a reply, beyond the round trip. */
  public static final long REPLY_MARGIN_US = 30_000;

  /** The same for an acknowledgement, which waits while a coordinator makes a partial. */
  public static final long ACK_MARGIN_US = 60_000;

  /** A dial fails when its second SYN has had time to be answered on the longest path. */
  public static final long DIAL_TIMEOUT_US =
      SECOND_SYN_US + Timetable.LONGEST_ROUND_TRIP_US + REPLY_MARGIN_US;

  /** A path this short is inside one site, where loss is rare and slow start is quick. */
  public static final long LOCAL_ROUND_TRIP_US = 5_000;

  /** Up to this round trip, sending a lost frame again costs too little to be worth parity. */
  public static final long QUICK_RESEND_ROUND_TRIP_US = 30_000;

  /** A frame is sent again after this at the latest, however slow acknowledgements have been. */
  public static final long LONGEST_ACK_WAIT_US = Timetable.LONGEST_ROUND_TRIP_US + 100_000;

  /** With no acknowledgement for this long, datagrams are taken to be blocked. */
  public static final long BLOCKED_AFTER_US = 3_000_000;

  /** Blocked or congested datagrams are tried again after this long. */
  public static final long DATAGRAM_SUSPENSION_US = 30_000_000;

  private TransportTimes() {}
}
