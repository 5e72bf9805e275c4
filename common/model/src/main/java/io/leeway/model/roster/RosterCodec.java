package io.leeway.model.roster;

import io.leeway.model.metric.Metric;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Encodes rosters for the catalog's snapshots. Any thread may use it. */
public final class RosterCodec {
  private RosterCodec() {}

  public static void write(Roster roster, WireWriter out) {
    out.unsigned(roster.version()).list(roster.metrics(), Metric::write);
    out.list(roster.zones(), Zone::write);
  }

  public static Roster read(WireReader in) {
    long version = in.unsigned();
    List<Metric> metrics = in.list(Metric::read);
    MemberReader members = new MemberReader();
    Zone[] zones = new Zone[in.length()];
    for (int number = 0; number < zones.length; number++) {
      zones[number] = Zone.read(in, members);
      WireReader.require(zones[number].number() == number, "a zone is out of place");
    }
    return new Roster(version, metrics, ZoneList.EMPTY.with(List.of(zones)));
  }

  /** Writes only the zones that differ from those of an earlier version. */
  public static void writeChanges(Roster earlier, Roster roster, WireWriter out) {
    out.unsigned(roster.version()).list(roster.metrics(), Metric::write);
    List<Zone> changed =
        roster.zones().stream().filter(zone -> zone != earlier.zone(zone.number())).toList();
    out.list(changed, Zone::write);
  }

  /** Reads what {@link #writeChanges} wrote. The result shares the other zones with the earlier. */
  public static Roster readChanges(Roster earlier, WireReader in) {
    long version = in.unsigned();
    List<Metric> metrics = in.list(Metric::read);
    MemberReader members = new MemberReader();
    List<Zone> zones = new ArrayList<>(earlier.zones());
    for (int left = in.length(); left > 0; left--) {
      Zone zone = Zone.read(in, members);
      WireReader.require(zone.number() <= zones.size(), "a zone is out of place");
      if (zone.number() == zones.size()) {
        zones.add(zone);
      } else {
        zones.set(zone.number(), zone);
      }
    }
    return new Roster(version, metrics, ZoneList.EMPTY.with(zones));
  }
}
