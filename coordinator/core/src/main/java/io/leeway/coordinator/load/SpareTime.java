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
 * be had.
 */
final class SpareTime implements PutPacer.Time {
  /** Work that can wait leaves the busiest coordinator this much headroom. */
  private static final int RESERVE_PERCENT = 30;

  /** A put that is on its way is expected to cost as much as so many answers. */
  private static final int ANSWERS_PER_PUT = 20;

  private final Clock clock;
  private final LoadMeter meter;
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
    // Each of the other coordinators may have as many puts on their way.
    putUs = coordinators * Math.min(LONGEST_PUT_US, ANSWERS_PER_PUT * lastBusyUs / (queries + 1));
    nextBeatAtUs = beatAtUs + beatUs;
    isBeatClosed = false;
  }

  void onBeatClosed() {
    isBeatClosed = true;
  }

  @Override
  public long waitUsFor(int puts) {
    long nowUs = clock.monotonicUs();
    if (meter.busySinceBeatUs(nowUs) + puts * putUs <= (isBeatClosed ? inAllUs : atFirstUs)) {
      return 0;
    }
    return isBeatClosed ? Math.max(1, nextBeatAtUs - nowUs) : 1;
  }
}
