package io.leeway.agent.series;

import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/**
 * When each series of a host's boot time or uptime was last seen, and when it was last seen before
 * a change or a reset. These times are of the wall clock, so unlike a window they outlast a reboot.
 * Any thread may call.
 */
public final class BootTimes {
  public static final String METRIC = "node_boot_time_seconds";

  private static final int MOST_SERIES = 100;

  private record Seen(long valueBits, long atUs, long differedAtUs) {}

  private final Map<Labels, Seen> bySeries = new HashMap<>(0);

  public BootTimes() {}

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

  public synchronized void note(WindowCall call, Labels labels, double value, long wallUs) {
    Labels series = keyOf(call, labels);
    long bits = Double.doubleToLongBits(value);
    Seen last = bySeries.getOrDefault(series, new Seen(bits, 0, 0));
    boolean differs =
        call.function() == WindowCall.Function.RESETS
            ? value < Double.longBitsToDouble(last.valueBits())
            : bits != last.valueBits();
    bySeries.put(series, new Seen(bits, wallUs, differs ? last.atUs() : last.differedAtUs()));
    if (bySeries.size() > MOST_SERIES) {
      bySeries
          .values()
          .remove(Collections.min(bySeries.values(), Comparator.comparingLong(Seen::atUs)));
    }
  }

  /** Returns whether a series was seen between two times, and has since changed or been reset. */
  public synchronized boolean differedBetween(
      WindowCall call, Labels series, long fromUs, long untilUs) {
    Seen seen = bySeries.get(keyOf(call, series));
    return seen != null
        && Math.max(0, fromUs) < seen.differedAtUs()
        && seen.differedAtUs() <= untilUs;
  }

  /** The usual rule goes by the labels alone, as in the files of earlier releases. */
  private static Labels keyOf(WindowCall call, Labels series) {
    String metric = call.selector().metric();
    return call.function() == WindowCall.Function.CHANGES && metric.equals(METRIC)
        ? series
        : series.with("__of__", call.function() + " " + metric);
  }
}
