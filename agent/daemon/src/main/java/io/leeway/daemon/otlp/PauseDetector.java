package io.leeway.daemon.otlp;

import io.leeway.protocol.time.Clock;
import io.leeway.protocol.time.TimeInterval;
import java.util.function.Consumer;

/** Notices that the process has not been running, by gaps between the ticks of a timer. */
final class PauseDetector {
  static final long TICK_US = 100_000;

  /** A shorter gap is put down to a late timer. */
  private static final long SHORTEST_PAUSE_US = 3 * TICK_US;

  private final Clock clock;
  private final Consumer<TimeInterval> onPause;
  private long tickedAtUs;

  /** The listener is given the span of each pause, before the first tick after it returns. */
  PauseDetector(Clock clock, Consumer<TimeInterval> onPause) {
    this.clock = clock;
    this.onPause = onPause;
    this.tickedAtUs = clock.monotonicUs();
  }

  /** Any thread may tick, to be sure that the listener knows of every pause so far. */
  synchronized void tick() {
    long nowUs = clock.monotonicUs();
    if (nowUs - tickedAtUs >= SHORTEST_PAUSE_US) {
      onPause.accept(new TimeInterval(tickedAtUs, nowUs));
    }
    tickedAtUs = nowUs;
  }
}
