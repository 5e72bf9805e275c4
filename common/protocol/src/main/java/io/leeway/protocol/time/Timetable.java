package io.leeway.protocol.time;

/**
 * The cluster's timetable. Beat n is at Unix time n times the beat's length.
 *
 * <p>This class holds the givens: the lease, the second within which a lapsed lease must reach
 * clients, and the longest round trip that is designed for. Every other wait of the protocol is in
 * the class of its phase, which states the inequalities that its waits must keep. Making a
 * timetable checks them all.
 *
 * <pre>
 * ms after a beat, with the default lease
 * 0   50    200          550         1,100 1,200      1,450        1,800
 * |---|------|------------|-------------|----|-----------|------------|
 * beat                    |             |    |           |            next beat
 * [===] reports           |             |    |           |
 *     [======] retries, until the leases end |           |         {@link ReportTimes}
 *                         |             |    |           |
 * [=======================] digests, partials, probes    |         {@link AnswerTimes}
 *                        due            |    |           |
 *                         [=============] waiting for what is still on its way
 *                                deadline    |           |
 *                                            the previous answers expire
 *                         [..............................] plans and moves, once the beat has closed
 *                                                last plan         {@link PlanningTimes}
 * </pre>
 *
 * <p>That is with short links. Long ones make evidence due later, and the deadline earlier.
 *
 * <p>{@link LivenessTimes}, {@link ClockTimes}, {@link CatalogTimes}, {@link NoticeTimes} and
 * {@link SharingTimes} hold the waits that run at any point of a beat.
 */
public record Timetable(long leaseUs) {
  public static final long SHORTEST_LEASE_US = 2_000_000;
  public static final long LONGEST_LEASE_US = 60_000_000;

  /** Clients must know of a silent source this long after its lease ends: 3 s in all by default. */
  public static final long FLAG_WITHIN_US = 1_000_000;

  /** The longest round trip between two sites over which answers must stay bounded. */
  public static final long LONGEST_ROUND_TRIP_US = 400_000;

  static final long LONGEST_ONE_WAY_US = LONGEST_ROUND_TRIP_US / 2;

  /** A beat is shorter than the lease by this much, which is the time to recover a lost report. */
  public static final long GRACE_US = 200_000;

  /** How long after a beat the previous beat's answers expire. It is the same for every lease. */
  public static final long PREVIOUS_EXPIRY_US = GRACE_US + FLAG_WITHIN_US;

  public static final Timetable DEFAULT = new Timetable(SHORTEST_LEASE_US);

  public Timetable {
    if (leaseUs < SHORTEST_LEASE_US || leaseUs > LONGEST_LEASE_US) {
      throw new IllegalArgumentException("the lease must be between 2 s and 60 s");
    }
    long beatUs = leaseUs - GRACE_US;
    Inequality.require(
        PREVIOUS_EXPIRY_US, beatUs, "a missed beat leaves a gap between two bounded answers");
    ReportTimes.check();
    AnswerTimes.check();
    PlanningTimes.check(beatUs);
    LivenessTimes.check();
    ClockTimes.check(beatUs);
    CatalogTimes.check(beatUs);
    NoticeTimes.check();
    SharingTimes.check();
  }

  public long beatUs() {
    return leaseUs - GRACE_US;
  }

  /** How long after a beat its answers count as current. */
  public long answerLifetimeUs() {
    return leaseUs + FLAG_WITHIN_US;
  }

  /**
   * An answer between beats expires together with the answer for the beat before it. So if a source
   * misses a beat, clients see a gap without a bounded answer, even if no coordinator answers then.
   */
  public long expiryOf(long instantUs) {
    return beatAtOrBefore(instantUs) + answerLifetimeUs();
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
   * The fewest parts of a beat that are no longer than this. It is a power of two, so that the
   * instants of a slower query are among those of a faster one.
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
