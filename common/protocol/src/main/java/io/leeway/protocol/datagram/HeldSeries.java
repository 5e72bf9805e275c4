package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The declared metrics that an agent's inputs have had as series.
 *
 * @param listId names the {@link MetricList} that the agent last had whole, or is 0 if none
 * @param places the places of those metrics in that list. Nobody may change the set
 */
public record HeldSeries(long listId, BitSet places) {
  void write(WireWriter out) {
    out.unsigned(listId).bits(places);
  }

  static HeldSeries read(WireReader in) {
    return new HeldSeries(in.unsigned(), in.bits());
  }

  static int bytesInReport(@Nullable HeldSeries held) {
    return held == null ? 1 : new WireWriter().optional(held, HeldSeries::write).size();
  }

  static void writeInReport(@Nullable HeldSeries held, WireWriter out) {
    out.optional(held, HeldSeries::write);
  }

  static @Nullable HeldSeries readInReport(WireReader in) {
    return in.hasRemaining() ? in.optional(HeldSeries::read) : null;
  }
}
