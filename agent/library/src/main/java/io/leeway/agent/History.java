package io.leeway.agent;

import io.leeway.protocol.time.Clock;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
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
  private static final int READ_ATTEMPTS = 500_000;

  /**
   * On a busy host a yield costs a time slice, so it is only for a writer that seems descheduled.
   */
  private static final int ATTEMPTS_PER_YIELD = 500;

  private static final AtomicLongFieldUpdater<History> SEQUENCE =
      AtomicLongFieldUpdater.newUpdater(History.class, "sequence");
  private static final long NAN_BITS = Double.doubleToRawLongBits(Double.NaN);

  private static final int FIRST_US = 0;
  private static final int LAST_US = 1;
  private static final int MIN = 2;
  private static final int MAX = 3;
  private static final int LAST = 4;
  private static final int ALL_KNOWN = 5;
  private static final int FIELDS = 6;

  /**
   * The values set from one reading of the monotonic clock to another. The least and greatest are
   * of the known ones, so that an unknown value cannot hide a spike beside it.
   */
  record Slot(
      long number,
      long firstUs,
      long lastUs,
      double minBeforeLast,
      double maxBeforeLast,
      double last,
      boolean allKnown) {
    double min() {
      return Double.isFinite(last) ? Math.min(minBeforeLast, last) : minBeforeLast;
    }

    double max() {
      return Double.isFinite(last) ? Math.max(maxBeforeLast, last) : maxBeforeLast;
    }
  }

  /** The least and greatest of some values. */
  record Hull(double lo, double hi) {}

  private final Clock clock;
  private final int slots;
  private final long windowUs;
  private final long[] ring;

  /** Odd while a writer is at work. */
  private volatile long sequence;

  private volatile long newest = -1;

  History(Clock clock, int slots) {
    this.clock = clock;
    this.slots = slots;
    this.windowUs = HORIZON_US / slots;
    this.ring = new long[slots * FIELDS];
  }

  /** Of two calls that overlap, one may be dropped, as if the other had overwritten it at once. */
  void add(double value) {
    long unlocked = sequence;
    if (unlocked % 2 != 0 || !SEQUENCE.compareAndSet(this, unlocked, unlocked + 1)) {
      return;
    }
    try {
      write(value);
      SEQUENCE.lazySet(this, unlocked + 2);
    } catch (RuntimeException | Error e) {
      // The caller's stack may have overflowed, so no method can be called here.
      if (newest >= 0) {
        int at = (int) (newest % slots) * FIELDS;
        ring[at + ALL_KNOWN] = 0;
        ring[at + LAST] = NAN_BITS;
      }
      sequence = unlocked + 2;
      throw e;
    }
  }

  private void write(double value) {
    long nowUs = clock.monotonicUs();
    if (newest < 0 || nowUs - ring[offset(newest) + FIRST_US] >= windowUs) {
      openSlot(nowUs);
    } else {
      keepLastAsEarlier(offset(newest));
    }
    int at = offset(newest);
    ring[at + LAST_US] = nowUs;
    if (!Double.isFinite(value)) {
      ring[at + ALL_KNOWN] = 0;
    }
    store(at + LAST, value);
  }

  private void keepLastAsEarlier(int at) {
    double last = load(at + LAST);
    if (Double.isFinite(last)) {
      store(at + MIN, Math.min(last, load(at + MIN)));
      store(at + MAX, Math.max(last, load(at + MAX)));
    }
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
      boolean settledBefore = slot.lastUs() < fromUs;
      boolean known = settledBefore ? Double.isFinite(slot.last()) : slot.allKnown();
      if (!known || heldUntilUs - slot.lastUs() > maxAgeUs) {
        return null;
      }
      if (!settledBefore) {
        lo = Math.min(lo, slot.minBeforeLast());
        hi = Math.max(hi, slot.maxBeforeLast());
      }
      if (slot.lastUs() <= untilUs) {
        lo = Math.min(lo, slot.last());
        hi = Math.max(hi, slot.last());
      }
      if (slot.firstUs() < fromUs) {
        return new Hull(lo, hi);
      }
      heldUntilUs = slot.firstUs();
    }
    return null;
  }

  /**
   * Returns how long the value that was held at a time had been held, or less. A gauge that has
   * never been set has always been unknown.
   */
  long steadyUs(long atUs) {
    if (newest < 0) {
      return Long.MAX_VALUE;
    }
    Slot slot = newest();
    while (slot != null && slot.firstUs() >= atUs) {
      slot = before(slot);
    }
    return slot == null ? 0 : Math.max(0, atUs - slot.lastUs() - 1);
  }

  /** Returns whether a value was set by itself, and not in a burst, between two times. */
  boolean hasStepBetween(long fromUs, long untilUs) {
    Slot slot = newest();
    while (slot != null && slot.firstUs() > untilUs) {
      slot = before(slot);
    }
    return slot != null && slot.firstUs() >= fromUs && slot.firstUs() == slot.lastUs();
  }

  /** The value last set; NaN if there is none, or it is older than {@code maxAgeUs}. */
  double latest(long nowUs, long maxAgeUs) {
    Slot slot = newest();
    return slot == null || nowUs - slot.lastUs() > maxAgeUs ? Double.NaN : slot.last();
  }

  /** The slots written to since a time, newest first. */
  List<Slot> since(long fromUs) {
    List<Slot> recent = new ArrayList<>();
    for (Slot slot = newest(); slot != null && slot.lastUs() >= fromUs; slot = before(slot)) {
      recent.add(slot);
    }
    return recent;
  }

  private void openSlot(long nowUs) {
    newest++;
    // A reader of the old slot in this place must see that it is overwritten before it is.
    VarHandle.storeStoreFence();
    int at = offset(newest);
    ring[at + FIRST_US] = nowUs;
    ring[at + ALL_KNOWN] = 1;
    store(at + MIN, Double.POSITIVE_INFINITY);
    store(at + MAX, Double.NEGATIVE_INFINITY);
  }

  /** Null if nothing has been set, or a writer is holding the slot. */
  @Nullable Slot newest() {
    for (int attempt = 1; attempt <= READ_ATTEMPTS; attempt++) {
      long before = sequence;
      long number = newest;
      Slot slot = number < 0 ? null : copy(number);
      if (before % 2 == 0 && sequence == before) {
        return slot;
      }
      if (attempt % ATTEMPTS_PER_YIELD == 0) {
        Thread.yield();
      }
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
            load(at + LAST),
            ring[at + ALL_KNOWN] != 0);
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
