package io.leeway.protocol.time;

/**
 * The cluster's timetable, all of which follows from the lease. Beat n is at Unix time n times the
 * beat's length.
 *
 * <pre>
 * beat    reports sent   lease runs out   verdict      orders for the next beat    next beat
 *  0 ms    0 to 50 ms      about 200 ms    550 ms           from 550 ms            1,800 ms
 * </pre>
 */
public record Timetable(long leaseUs) {
  public static final Timetable DEFAULT = new Timetable(2_000_000);

  /**
   * Sources usually spread their reports over this long, so that a relay's socket is not overrun.
   */
  public static final long SPREAD_US = 50_000;

  /** A fleet that shares its processors may be given longer, but must still make the verdict. */
  public static final long WIDEST_SPREAD_US = 350_000;

  /** An instant that has no bounded answer this long afterwards gets a widened one. */
  public static final long DEADLINE_US = 550_000;

  private static final long SHORTEST_LEASE_US = 2_000_000;
  private static final long LONGEST_LEASE_US = 60_000_000;

  /** The part of a lease that is left for asking again for a lost report. */
  private static final long GRACE_US = 200_000;

  /** How long after its lease a silent source may go unnoticed by a client. */
  private static final long NOTICE_US = 1_000_000;

  public Timetable {
    if (leaseUs < SHORTEST_LEASE_US || leaseUs > LONGEST_LEASE_US) {
      throw new IllegalArgumentException("the lease must be between 2 s and 60 s");
    }
  }

  public long beatUs() {
    return leaseUs - GRACE_US;
  }

  /** How long after a beat its answers count as current. */
  public long shelfLifeUs() {
    return leaseUs + NOTICE_US;
  }

  /**
   * An answer between beats expires with its beat's. So a source that misses a whole beat leaves a
   * gap that clients must notice, whoever else has failed meanwhile.
   */
  public long expiryOf(long instantUs) {
    return beatAtOrBefore(instantUs) + shelfLifeUs();
  }

  public long beatAtOrBefore(long instantUs) {
    return instantUs - Math.floorMod(instantUs, beatUs());
  }

  public long beatAfter(long instantUs) {
    return beatAtOrBefore(instantUs) + beatUs();
  }

  /** The first instant after this one at which the beat divides into so many equal parts. */
  public long subBeatAfter(long instantUs, int parts) {
    long beatStartUs = beatAtOrBefore(instantUs);
    long part = ((instantUs - beatStartUs + 1) * parts - 1) / beatUs() + 1;
    return beatStartUs + part * beatUs() / parts;
  }

  /**
   * The fewest parts no longer than this. A power of two, so that slower rhythms fit faster ones.
   */
  public int partsNoLongerThan(long lengthUs) {
    int parts = 1;
    while (beatUs() / parts > lengthUs) {
      parts *= 2;
    }
    return parts;
  }

  public boolean isBeat(long instantUs) {
    return beatAtOrBefore(instantUs) == instantUs;
  }
}
