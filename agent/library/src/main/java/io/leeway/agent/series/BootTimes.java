package io.leeway.agent.series;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * When each series of a host's boot time was last seen, and when with another value. These times
 * are of the wall clock, so unlike a window they outlast a reboot. Any thread may call.
 */
public final class BootTimes {
  public static final String METRIC = "node_boot_time_seconds";

  private static final int MOST_SERIES = 100;

  private record Seen(long valueBits, long atUs, long differedAtUs) {}

  private final Map<Labels, Seen> bySeries = new HashMap<>(0);

  BootTimes() {}

  public synchronized boolean isEmpty() {
    return bySeries.isEmpty();
  }

  public synchronized byte[] save() {
    WireWriter out = new WireWriter();
    out.list(
        bySeries.entrySet(),
        (it, to) -> {
          Seen seen = it.getValue();
          it.getKey().write(to);
          to.signed(seen.valueBits()).signed(seen.atUs()).signed(seen.differedAtUs());
        });
    return out.toBytes();
  }

  /** Takes what any earlier run saved. That stays true whichever runs have followed it. */
  public synchronized void restore(byte[] saved) {
    WireReader.ofTrusted(saved)
        .list(in -> Map.entry(Labels.read(in), new Seen(in.signed(), in.signed(), in.signed())))
        .forEach(it -> bySeries.putIfAbsent(it.getKey(), it.getValue()));
  }

  synchronized void note(Labels series, double value, long wallUs) {
    long bits = Double.doubleToLongBits(value);
    Seen last = bySeries.getOrDefault(series, new Seen(bits, 0, 0));
    bySeries.put(
        series,
        new Seen(bits, wallUs, last.valueBits() == bits ? last.differedAtUs() : last.atUs()));
    if (bySeries.size() > MOST_SERIES) {
      bySeries
          .values()
          .remove(Collections.min(bySeries.values(), Comparator.comparingLong(Seen::atUs)));
    }
  }

  /** Returns whether a series had a value other than its latest between two times. */
  synchronized boolean differedBetween(Labels series, long fromUs, long untilUs) {
    Seen seen = bySeries.get(series);
    return seen != null
        && Math.max(0, fromUs) < seen.differedAtUs()
        && seen.differedAtUs() <= untilUs;
  }
}
