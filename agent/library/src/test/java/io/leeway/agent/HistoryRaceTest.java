package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.History.Hull;
import io.leeway.agent.History.Slot;
import io.leeway.protocol.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Writers race each other and the reader round a tiny ring. Each write's value is its own time, so
 * a slot that was torn or overwritten while it was read shows for what it is.
 */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HistoryRaceTest {
  private static final int SLOTS = 4;
  private static final long TICK_US = 250_000;
  private static final int CHECKS = 100_000;

  private final AtomicLong latestUs = new AtomicLong();
  private final ThreadLocal<long[]> ownUs = ThreadLocal.withInitial(() -> new long[1]);
  private final History history = new History(new WritersClock(), SLOTS);
  private final List<Thread> writers = new ArrayList<>();
  private volatile boolean running = true;

  @AfterEach
  void stopWriters() throws InterruptedException {
    running = false;
    for (Thread writer : writers) {
      writer.join();
    }
  }

  @Test
  void oneWriterNeverMakesTheReaderWrong() {
    startWriters(1);
    for (int known = 0; known < CHECKS; ) {
      long setAtUs = latestUs.get() - (1 + known % 9) * TICK_US;
      Hull hull = history.between(setAtUs + 1, setAtUs + 1, Long.MAX_VALUE);
      if (hull != null) {
        assertThat((double) setAtUs).isBetween(hull.lo(), hull.hi());
        assertThat(hull.hi() - hull.lo()).isLessThan(3 * TICK_US);
        known++;
      }
    }
  }

  @Test
  void manyWritersNeverTearASlot() {
    startWriters(3);
    for (int seen = 0; seen < CHECKS; ) {
      for (Slot slot : history.since(0)) {
        assertThat(slot.last()).isEqualTo(slot.lastUs()).isBetween(slot.min(), slot.max());
        assertThat((double) slot.firstUs()).isBetween(slot.min(), slot.max());
        seen++;
      }
    }
  }

  private void startWriters(int count) {
    for (int i = 0; i < count; i++) {
      Thread writer = new Thread(this::write);
      writers.add(writer);
      writer.start();
    }
  }

  private void write() {
    long[] own = ownUs.get();
    while (running) {
      own[0] = latestUs.addAndGet(TICK_US);
      history.add(own[0]);
    }
  }

  private final class WritersClock implements Clock {
    @Override
    public long monotonicUs() {
      return ownUs.get()[0];
    }

    @Override
    public long wallUs() {
      throw new UnsupportedOperationException();
    }
  }
}
