package io.leeway.link.evidence;

import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/** The sources of one zone that have told of series of a declared metric which the roster lacks. */
public record NewSeries(int metric, BitSet sources) {
  /** Writes nothing in version 5. */
  public static void writeAll(List<NewSeries> all, WireWriter out) {
    out.list(all, (some, to) -> Runs.write(some.sources, to.unsigned(some.metric)));
  }

  public static List<NewSeries> readAll(WireReader in) {
    return in.list(Roster.MAX_METRICS, NewSeries::read);
  }

  /** Whether a zone with so many metrics and sources has them all. */
  public boolean areAmong(int metrics, int size) {
    return metric < metrics && sources.length() <= size;
  }

  private static NewSeries read(WireReader in) {
    return new NewSeries(in.index(), Runs.read(in, Zone.MAX_SLOTS));
  }
}
