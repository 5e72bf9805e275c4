package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.model.roster.Roster;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/**
 * A server that may not count yet, as its relay has compared it with its assumed ranges.
 *
 * @param fingerprint of the description whose limits it was compared with
 * @param above the metrics in which it was last heard above its range
 * @param below the metrics in which it was last heard below its range
 */
public record Newcomer(String id, long fingerprint, BitSet above, BitSet below) {
  /** The most that are told of in one zone. No range is assumed of the others. */
  public static final int MAX_IN_ZONE = 100;

  /** What may be assumed of it in a metric: nothing, on a side where it was outside. */
  public Range widen(int metric, Range range) {
    return new Range(
        below.get(metric) ? Range.ALL.lo() : range.lo(),
        above.get(metric) ? Range.ALL.hi() : range.hi());
  }

  /** Version 5 tells of none. */
  public static void writeAll(List<Newcomer> all, WireWriter out) {
    out.list(all, Newcomer::write);
  }

  public static List<Newcomer> readAll(WireReader in) {
    return in.list(MAX_IN_ZONE, Newcomer::read);
  }

  private void write(WireWriter out) {
    out.text(id).unsigned(fingerprint);
    Runs.write(above, out);
    Runs.write(below, out);
  }

  private static Newcomer read(WireReader in) {
    String id = in.text();
    require(id.length() <= Names.MAX_LENGTH, "a newcomer's id is too long");
    return new Newcomer(
        id, in.unsigned(), Runs.read(in, Roster.MAX_METRICS), Runs.read(in, Roster.MAX_METRICS));
  }
}
