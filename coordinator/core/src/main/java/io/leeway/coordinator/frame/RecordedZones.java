package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The zones of which the sender knows that the catalog has every outlier, by their numbers.
 *
 * @param handedIn by coordinator, the revision from which the catalog has the marks of its disk
 */
public record RecordedZones(BitSet zones, SortedMap<String, Long> handedIn) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.bits(zones)
        .list(handedIn.entrySet(), (it, to) -> to.text(it.getKey()).unsigned(it.getValue()));
  }

  static RecordedZones read(WireReader in) {
    BitSet zones = in.bits();
    WireReader.require(zones.length() <= Roster.MAX_ZONES, "an unknown zone");
    SortedMap<String, Long> handedIn = new TreeMap<>();
    in.list(one -> Map.entry(one.text(), one.unsigned()))
        .forEach(it -> handedIn.put(it.getKey(), it.getValue()));
    return new RecordedZones(zones, handedIn);
  }
}
