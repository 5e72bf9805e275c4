package io.leeway.coordinator.load;

import static io.leeway.protocol.time.LivenessTimes.LONGEST_PUT_US;

import io.leeway.coordinator.admission.PutPacer;
import io.leeway.protocol.time.AnswerTimes;
import io.leeway.protocol.time.Clock;

/**
 * The time that the present beat leaves for work that can wait.
 *
 * <p>Every coordinator applies every put, so this one's own busy time shows within the beat what
 * all are admitting. The beat may take as long as the last one did, and the cluster's spare
 * headroom besides. Until its answers are out, only the spare share of the wait for evidence is to
 * be had. A put that has no part of that time may still have some {@link PutCredit}.
 */
final class SpareTime implements PutPacer.Time {
  /** Work that can wait leaves the busiest coordinator this much headroom. */
  private static final int RESERVE_PERCENT = 30;

  /** A put that is on its way is expected to cost as much as so many answers. */
  private static final int ANSWERS_PER_PUT = 20;

  /** With fewer queries most of a beat's work is not theirs, and says nothing of a put's cost. */
  private static final int FEWEST_QUERIES = 1_000;

  private final Clock clock;
  private final LoadMeter meter;
  private final PutCredit credit = new PutCredit();
  private int coordinators;
  private long landingUs;
  private long atFirstUs = Long.MAX_VALUE;
  private long inAllUs = Long.MAX_VALUE;
  private long putUs;
  private long nextBeatAtUs;
  private boolean isBeatClosed;

  SpareTime(Clock clock, LoadMeter meter) {
    this.clock = clock;
    this.meter = meter;
  }

  /** Begins a beat, given the cluster's headroom at the last one. */
  void onBeat(int headroomPercent, int queries, int coordinators, long beatAtUs, long beatUs) {
    int sparePercent = headroomPercent - RESERVE_PERCENT;
    long lastBusyUs = Math.min(beatUs, meter.lastBusyUs());
    atFirstUs = sparePercent * AnswerTimes.LOCAL_DUE_US / 100;
    inAllUs = lastBusyUs + sparePercent * beatUs / 100;
    putUs = ANSWERS_PER_PUT * lastBusyUs / Math.max(queries, FEWEST_QUERIES);
    credit.onBeat(headroomPercent, putUs, beatUs);
    this.coordinators = coordinators;
    nextBeatAtUs = beatAtUs + beatUs;
    isBeatClosed = false;
  }

  /** Takes the count of all the changes of queries so far. */
  void onPoll(long queryChanges, long nowUs) {
    credit.update(queryChanges, nowUs);
  }

  /** A put may need two round trips to the catalog: one to be checked, and one to be written. */
  void onBeatClosed(long catalogRoundTripUs) {
    isBeatClosed = true;
    landingUs = 2 * catalogRoundTripUs;
  }

  /** Returns whether this beat has time left. */
  boolean isLeft() {
    return fits(0, clock.monotonicUs());
  }

  @Override
  public long waitUsFor(int puts) {
    long nowUs = clock.monotonicUs();
    // Each of the other coordinators may have as many puts on their way.
    int inAll = puts * coordinators;
    long workUs = inAll * Math.min(LONGEST_PUT_US, putUs);
    boolean endsInThisBeat = nowUs + landingUs + inAll * putUs < nextBeatAtUs;
    if ((endsInThisBeat && fits(workUs, nowUs)) || credit.covers(inAll)) {
      return 0;
    }
    return isBeatClosed ? Math.max(1, nextBeatAtUs - nowUs) : 1;
  }

  private boolean fits(long workUs, long nowUs) {
    return meter.busySinceBeatUs(nowUs) + workUs <= (isBeatClosed ? inAllUs : atFirstUs);
  }
}
