package io.leeway.coordinator.evidence;

import io.leeway.link.Frame;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * What stands in for the last reports that went with a zone's relay. It replaces the zone's last.
 *
 * @param shares what some servers added to the old relay's tallies, by question and those servers
 */
public record LostReports(LastTallies shares) implements Frame {
  /** Returns the shares in a question of servers that are all missing. No server is in two. */
  List<Map.Entry<LastTallies.Asked, KeyedSummary>> among(long question, BitSet missing) {
    BitSet left = (BitSet) missing.clone();
    List<Map.Entry<LastTallies.Asked, KeyedSummary>> found = new ArrayList<>();
    // A narrower selector has a share of its own, which is a part of the wider one's.
    for (var share :
        shares.values().entrySet().stream()
            .filter(one -> one.getKey().question() == question)
            .sorted(Comparator.comparingInt(one -> -one.getKey().sources().size()))
            .toList()) {
      if (share.getKey().sources().allIn(left)) {
        share.getKey().sources().stream().forEach(left::clear);
        found.add(share);
      }
    }
    return found;
  }

  @Override
  public void write(WireWriter out) {
    shares.write(out);
  }

  public static LostReports read(WireReader in) {
    return new LostReports(LastTallies.read(in));
  }
}
