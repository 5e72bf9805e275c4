package io.leeway.coordinator.membership;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Catalog;
import io.leeway.model.membership.Pins;
import io.leeway.model.query.Expression;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the zones whose witnesses can confirm a query. It needs each zone whose pins allow it a
 * member. Every query needs a zone that has a record which its pins do not allow, as one may after
 * they are narrowed.
 */
public final class NeededZones {
  /** The version of a zone, and the pins, that its records were last compared with. */
  private record Compared(Zone zone, Pins pins) {}

  private final ZonePins zonePins = new ZonePins();
  private final Map<Integer, Compared> compared = new HashMap<>();
  private final BitSet enrolled = new BitSet();
  private final BitSet beyondTheirPins = new BitSet();
  private @Nullable Roster roster;
  private @Nullable Map<String, Pins> pins;

  /** Returns whether the pins allow a query some zone, and all that it needs are among these. */
  public boolean areAllAmong(BitSet zones, Expression expression, Catalog catalog) {
    follow(catalog);
    BitSet needed = (BitSet) enrolled.clone();
    needed.andNot(new PinnedOutZones(expression, zonePins).in(catalog));
    if (needed.isEmpty()) {
      return false;
    }
    needed.or(beyondTheirPins);
    needed.andNot(zones);
    return needed.isEmpty();
  }

  /** Returns the zones that have a record which their pins do not allow. */
  public BitSet beyondTheirPins(Catalog catalog) {
    follow(catalog);
    return (BitSet) beyondTheirPins.clone();
  }

  @SuppressWarnings("ReferenceEquality") // The catalog replaces what it changes.
  private void follow(Catalog catalog) {
    Roster latest = catalog.rosters().latest();
    if (latest == roster && catalog.fleet().runs().pins() == pins) {
      return;
    }
    Roster before = roster == null || catalog.fleet().runs().pins() != pins ? Roster.EMPTY : roster;
    roster = latest;
    pins = catalog.fleet().runs().pins();
    for (int number : latest.zonesUnlike(before)) {
      Zone zone = latest.zone(number);
      if (zone == null) {
        continue;
      }
      enrolled.set(zone.number(), !zone.isOfUnenrolled());
      Pins ofZone = catalog.fleet().runs().pinsOf(zone.name());
      Compared last = compared.put(zone.number(), new Compared(zone, ofZone));
      if (last == null || last.zone() != zone || !last.pins().equals(ofZone)) {
        boolean wasWithin =
            last != null
                && last.pins().equals(ofZone)
                && !beyondTheirPins.get(zone.number())
                && !last.zone().isOfUnenrolled();
        Stream<Member> unchecked =
            wasWithin
                ? zone.positionsUnlike(requireNonNull(last).zone()).stream()
                    .mapToObj(zone::occupant)
                    .filter(Objects::nonNull)
                : zone.members().stream();
        beyondTheirPins.set(
            zone.number(), ofZone.limitAnyLabel() && !unchecked.allMatch(ofZone::allows));
      }
    }
    if (compared.size() > latest.zones().size()) {
      enrolled.clear(latest.zones().size(), compared.size());
      compared.keySet().removeIf(zone -> zone >= latest.zones().size());
    }
    beyondTheirPins.and(enrolled);
  }
}
