package io.leeway.agent;

import io.leeway.protocol.time.Clock;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The values that a gauge held over the last few seconds, in fixed memory however often it is set.
 *
 * <p>A ring of slots, each summarising the values set within a short window. Any thread may write,
 * and never waits; one thread reads. Only the newest slot changes, so only it is read under the
 * sequence lock, and a busy writer cannot starve the reader.
 */
final class History {
  private static final long HORIZON_US = 3_000_000;

  /** A writer holds the lock for nanoseconds unless it is descheduled. */
  private static final int READ_ATTEMPTS = 10_000;

  private static final int FIRST_US = 0;
  private static final int LAST_US = 1;
  private static final int MIN = 2;
  private static final int MAX = 3;
  private static final int LAST = 4;
  private static final int FIELDS = 5;

  /** The values set from one reading of the monotonic clock to another. NaN if any was unknown. */
  record Slot(long number, long firstUs, long lastUs, double min, double max, double last) {}

  /** The least and greatest of some values. */
  record Hull(double lo, double hi) {}

  private final Clock clock;
  private final int slots;
  private final long windowUs;
  private final long[] ring;

  /** Odd while a writer is at work. */
  private final AtomicLong sequence = new AtomicLong();

  private volatile long newest = -1;

  History(Clock clock, int slots) {
    this.clock = clock;
    this.slots = slots;
    this.windowUs = HORIZON_US / slots;
    this.ring = new long[slots * FIELDS];
  }

  /** Of two calls that overlap, one may be dropped, as if the other had overwritten it at once. */
  void add(double value) {
    long unlocked = sequence.get();
    if (unlocked % 2 != 0 || !sequence.compareAndSet(unlocked, unlocked + 1)) {
      return;
    }
    long nowUs = clock.monotonicUs();
    boolean opens = newest < 0 || nowUs - ring[offset(newest) + FIRST_US] >= windowUs;
    if (opens) {
      newest++;
      VarHandle.storeStoreFence();
      ring[offset(newest) + FIRST_US] = nowUs;
    }
    int at = offset(newest);
    ring[at + LAST_US] = nowUs;
    store(at + MIN, opens ? value : Math.min(value, load(at + MIN)));
    store(at + MAX, opens ? value : Math.max(value, load(at + MAX)));
    store(at + LAST, value);
    sequence.setRelease(unlocked + 2);
  }

  /** All values held between two times, or null if any was unknown, too old or is forgotten. */
  @Nullable Hull between(long fromUs, long untilUs, long maxAgeUs) {
    double lo = Double.POSITIVE_INFINITY;
    double hi = Double.NEGATIVE_INFINITY;
    long heldUntilUs = untilUs;
    for (Slot slot = newest(); slot != null; slot = before(slot)) {
      if (slot.firstUs() > untilUs) {
        continue;
      }
      if (heldUntilUs - slot.lastUs() > maxAgeUs) {
        return null;
      }
      boolean settledBefore = slot.lastUs() < fromUs;
      lo = Math.min(lo, settledBefore ? slot.last() : slot.min());
      hi = Math.max(hi, settledBefore ? slot.last() : slot.max());
      if (slot.firstUs() < fromUs) {
        return Double.isFinite(lo) && Double.isFinite(hi) ? new Hull(lo, hi) : null;
      }
      heldUntilUs = slot.firstUs();
    }
    return null;
  }

  /** The slots written to since a time, newest first. */
  List<Slot> since(long fromUs) {
    List<Slot> recent = new ArrayList<>();
    for (Slot slot = newest(); slot != null && slot.lastUs() >= fromUs; slot = before(slot)) {
      recent.add(slot);
    }
    return recent;
  }

  private @Nullable Slot newest() {
    for (int attempt = 0; attempt < READ_ATTEMPTS; attempt++) {
      long before = sequence.get();
      long number = newest;
      Slot slot = number < 0 ? null : copy(number);
      if (before % 2 == 0 && sequence.get() == before) {
        return slot;
      }
      Thread.yield();
    }
    return null;
  }

  private @Nullable Slot before(Slot later) {
    if (later.number() == 0) {
      return null;
    }
    Slot slot = copy(later.number() - 1);
    boolean overwritten = newest - slot.number() >= slots;
    return overwritten ? null : slot;
  }

  private Slot copy(long number) {
    int at = offset(number);
    Slot slot =
        new Slot(
            number,
            ring[at + FIRST_US],
            ring[at + LAST_US],
            load(at + MIN),
            load(at + MAX),
            load(at + LAST));
    // The caller checks for a writer next, and these reads must not drift past that check.
    VarHandle.acquireFence();
    return slot;
  }

  private int offset(long number) {
    return (int) (number % slots) * FIELDS;
  }

  private double load(int index) {
    return Double.longBitsToDouble(ring[index]);
  }

  private void store(int index, double value) {
    ring[index] = Double.doubleToRawLongBits(value);
  }
}
