package io.leeway.simulation.world;

import io.leeway.protocol.time.Clock;

/** A host's two clocks. Both keep true time until they are told otherwise. */
public final class HostClock implements Clock {
  private static final long MILLION = 1_000_000;

  private final Timeline timeline;
  private long bornUs;
  private long monotonicAtBirthUs;
  private long monotonicDriftPpm;
  private long wallOffsetUs;
  private long wallDriftPpm;
  private long wokeAtUs = Long.MIN_VALUE;
  private long thawedAtUs = Long.MIN_VALUE;
  private long disturbedAtUs;

  HostClock(Timeline timeline, long monotonicAtBirthUs) {
    this.timeline = timeline;
    this.bornUs = timeline.nowUs();
    this.monotonicAtBirthUs = monotonicAtBirthUs;
  }

  @Override
  public long monotonicUs() {
    return monotonicAtBirthUs + ageAt(monotonicDriftPpm);
  }

  @Override
  public long wallUs() {
    return bornUs + ageAt(wallDriftPpm) + wallOffsetUs;
  }

  /** Only for a host that has just been added, since a later change would be a step. */
  public void drift(long monotonicPpm, long wallPpm) {
    monotonicDriftPpm = monotonicPpm;
    wallDriftPpm = wallPpm;
  }

  public void stepWall(long byUs) {
    wallOffsetUs += byUs;
    disturbedAtUs = timeline.nowUs();
  }

  /** The host sleeps. Returns what wakes it, with its monotonic clock where it was left. */
  public Runnable halt() {
    long haltedAtUs = monotonicUs();
    return () -> {
      restartMonotonicAt(haltedAtUs);
      wokeAtUs = timeline.nowUs();
    };
  }

  /** Returns the true time at which either clock last jumped. */
  public long disturbedAtUs() {
    return disturbedAtUs;
  }

  /** Returns whether the host has woken, from a sleep or a freeze, in the last so long. */
  public boolean hasWokenWithin(long spanUs) {
    return wokeAtUs >= timeline.nowUs() - spanUs;
  }

  /** Returns whether the host has been resumed after a freeze in the last so long. */
  public boolean hasThawedWithin(long spanUs) {
    return thawedAtUs >= timeline.nowUs() - spanUs;
  }

  /**
   * A virtual machine is paused. Returns what resumes it, with both clocks where they were left.
   */
  public Runnable freeze() {
    Runnable wake = halt();
    long frozenAtUs = wallUs();
    return () -> {
      wake.run();
      stepWall(frozenAtUs - wallUs());
      thawedAtUs = timeline.nowUs();
    };
  }

  /**
   * Both clocks run faster or slower, as while a time daemon corrects them. Returns what ends it.
   */
  public Runnable slew(long ppm) {
    changeRates(ppm);
    return () -> changeRates(-ppm);
  }

  private void changeRates(long byPpm) {
    monotonicAtBirthUs = monotonicUs();
    wallOffsetUs = wallUs() - timeline.nowUs();
    bornUs = timeline.nowUs();
    monotonicDriftPpm += byPpm;
    wallDriftPpm += byPpm;
  }

  void restartMonotonicAt(long readingUs) {
    monotonicAtBirthUs += readingUs - monotonicUs();
    disturbedAtUs = timeline.nowUs();
  }

  /** The true time by which the monotonic clock will show a reading, looking an hour ahead. */
  long trueTimeOf(long monotonicUs) {
    long nowUs = monotonicUs();
    long aheadUs = Math.max(nowUs, Math.min(monotonicUs, nowUs + 3_600 * MILLION)) - nowUs;
    long rate = MILLION + monotonicDriftPpm;
    return timeline.nowUs() + (aheadUs * MILLION + rate - 1) / rate;
  }

  private long ageAt(long driftPpm) {
    long ageUs = timeline.nowUs() - bornUs;
    return driftPpm == 0 ? ageUs : ageUs + Math.floorDiv(ageUs * driftPpm, MILLION);
  }
}
