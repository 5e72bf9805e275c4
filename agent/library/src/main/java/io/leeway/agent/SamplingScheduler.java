package io.leeway.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.protocol.time.Clock;
import java.time.Duration;
import java.util.function.Supplier;

/**
 * Keeps a thread that polls for values away from beats. A gauge that changes while the agent is
 * unsure whether the beat has come is reported as both its values, which spends the query's bound.
 *
 * <pre>{@code
 * while (true) {
 *   scheduler.awaitSample();
 *   double value = readSomething();
 *   scheduler.awaitClearOfBeat();
 *   gauge.set(value);
 * }
 * }</pre>
 */
public final class SamplingScheduler {
  private static final Duration SHORTEST_INTERVAL = Duration.ofMillis(100);

  private final Supplier<BeatPhase> beatPhase;
  private final long intervalUs;

  SamplingScheduler(Supplier<BeatPhase> beatPhase, Duration interval) {
    if (interval.compareTo(SHORTEST_INTERVAL) < 0) {
      throw new IllegalArgumentException("sample at an interval of 100 ms or more");
    }
    this.beatPhase = beatPhase;
    this.intervalUs = MICROSECONDS.convert(interval);
  }

  /** Waits for at most the interval. One sample in each beat comes shortly before it. */
  public void awaitSample() throws InterruptedException {
    sleepUntil(beatPhase.get().sampleAfter(Clock.SYSTEM.monotonicUs(), intervalUs));
  }

  /** Waits for at most 0.1 s, and only if the sample took so long that a beat is now at hand. */
  public void awaitClearOfBeat() throws InterruptedException {
    sleepUntil(beatPhase.get().clearOfBeatAt(Clock.SYSTEM.monotonicUs()));
  }

  private static void sleepUntil(long monotonicUs) throws InterruptedException {
    // A sleep may be rounded down to the millisecond, and waking early would take a sample twice.
    while (Clock.SYSTEM.monotonicUs() < monotonicUs) {
      MICROSECONDS.sleep(monotonicUs - Clock.SYSTEM.monotonicUs());
    }
  }
}
