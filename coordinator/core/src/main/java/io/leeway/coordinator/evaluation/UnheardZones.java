package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.membership.UndescribedMembers;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.model.membership.Pins;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The zones whose lists of new servers an instant's answers lack, as things stand. */
final class UnheardZones {
  /** A zone is expected to gain servers only where it has some. */
  private static final List<String> LABELS_OF_PLACE = List.of("region", "site");

  private final Roster roster;
  private final BitSet all;
  private final BitSet late;
  private final Map<Integer, Pins> places = new HashMap<>();
  private final Map<BitSet, List<String>> names = new HashMap<>();

  /** Takes those zones, and the ones that are known to have no relay. The others are late. */
  UnheardZones(Roster roster, BitSet zones, BitSet unserved) {
    this.roster = roster;
    this.late = (BitSet) zones.clone();
    late.andNot(unserved);
    this.all = (BitSet) late.clone();
    zones.stream().filter(zone -> !roster.zones().get(zone).occupied().isEmpty()).forEach(all::set);
  }

  /** Returns the names of those whose pins allow a query a member. */
  List<String> namesFor(LiveQuery query, Catalog catalog) {
    return all.isEmpty()
        ? List.of()
        : names.computeIfAbsent(
            allowing(query, catalog, all),
            zones ->
                zones.stream().mapToObj(roster.zones()::get).map(Zone::name).sorted().toList());
  }

  /** Returns whether a zone is late that is in a place where a query may have members. */
  boolean isAnyLateFor(LiveQuery query, Catalog catalog) {
    List<Term> terms = query.standing().query().expression().terms();
    return !late.isEmpty()
        && allowing(query, catalog, late).stream()
            .anyMatch(zone -> terms.stream().anyMatch(term -> mayGainMemberOf(term, zone)));
  }

  private boolean mayGainMemberOf(Term term, int zone) {
    Pins place =
        places.computeIfAbsent(
            zone, first -> Pins.toValuesOf(roster.zones().get(zone).members(), LABELS_OF_PLACE));
    return UndescribedMembers.maySelect(term.selector(), roster, zone, place);
  }

  private static BitSet allowing(LiveQuery query, Catalog catalog, BitSet zones) {
    BitSet allowing = (BitSet) zones.clone();
    allowing.andNot(query.pinnedOut().in(catalog));
    return allowing;
  }
}
