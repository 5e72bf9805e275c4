package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The sources that were retired for their silence, and the limit on their number.
 *
 * <p>Silence may be a partition, behind which the servers still carry traffic. So a retirement
 * counts against the limit until the source comes back or an operator confirms it. Time alone
 * restores nothing, or a long partition could take a zone a few sources at a time.
 */
public final class AutomaticRetirements {
  private static final Share OF_A_ZONE = new Share(5);
  private static final Share OF_THE_FLEET = new Share(1);

  private final SortedMap<String, String> zoneBySource = new TreeMap<>();

  /** The name of the zone that each was in, by source id. */
  public SortedMap<String, String> unconfirmed() {
    return Collections.unmodifiableSortedMap(zoneBySource);
  }

  /**
   * Those of some enrolled sources that may be retired. If they are too many for a zone or for the
   * fleet, none of them there may: the cause is then unlikely to be dead servers.
   */
  List<String> permitted(List<String> sources, RosterHistory rosters) {
    List<String> permitted = new ArrayList<>();
    rosters
        .groupByZone(sources)
        .forEach(
            (zone, some) -> {
              int earlier = Collections.frequency(zoneBySource.values(), zone.name());
              if (fits(some.size(), earlier, zone.size(), OF_A_ZONE)) {
                permitted.addAll(some);
              }
            });
    return fits(permitted.size(), zoneBySource.size(), rosters.sources(), OF_THE_FLEET)
        ? permitted
        : List.of();
  }

  private static boolean fits(int more, int earlier, int size, Share share) {
    return more < size && earlier + more <= share.of(size + earlier);
  }

  void add(String source, String zone) {
    zoneBySource.put(source, zone);
  }

  void onReturned(String source) {
    zoneBySource.remove(source);
  }

  void confirmAll() {
    zoneBySource.clear();
  }

  void write(WireWriter out) {
    out.list(zoneBySource.entrySet(), (one, o) -> o.text(one.getKey()).text(one.getValue()));
  }

  void read(WireReader in) {
    for (int left = in.length(); left > 0; left--) {
      zoneBySource.put(in.text(), in.text());
    }
  }
}
