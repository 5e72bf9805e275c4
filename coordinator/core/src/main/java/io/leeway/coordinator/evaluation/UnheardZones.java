package io.leeway.coordinator.evaluation;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.membership.UndescribedMembers;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.model.membership.Pins;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Selector;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;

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
    return !late.isEmpty() && lateFor(query, catalog).findAny().isPresent();
  }

  /**
   * Returns the same test for one of a query's groups, by those of its labels that the whole query
   * keeps apart. The group of one server gains no other.
   */
  Predicate<Map<String, String>> lateGroupsOf(LiveQuery query, Catalog catalog) {
    List<Zone> zones = lateFor(query, catalog).mapToObj(roster.zones()::get).toList();
    Map<String, Pins> pins = catalog.fleet().runs().pins();
    Expression expression = query.standing().query().expression();
    Map<String, Boolean> keptApart = new HashMap<>();
    return ofResult -> {
      Map<String, String> labels = new HashMap<>(ofResult);
      labels.keySet().removeIf(name -> !keptApart.computeIfAbsent(name, expression::keepsApart));
      if (labels.keySet().stream().anyMatch(Member::isIdLabel)) {
        return false;
      }
      Selector group =
          new Selector(
              labels.entrySet().stream()
                  .map(
                      label ->
                          new Matcher(label.getKey(), Matcher.Operator.EQUALS, label.getValue()))
                  .toList());
      return zones.stream()
          .anyMatch(
              zone ->
                  mayGainMemberOf(group, zone.number())
                      && pins.getOrDefault(zone.name(), Pins.NONE).allowsMemberOf(group));
    };
  }

  private IntStream lateFor(LiveQuery query, Catalog catalog) {
    List<Term> terms = query.standing().query().expression().terms();
    return allowing(query, catalog, late).stream()
        .filter(zone -> terms.stream().anyMatch(term -> mayGainMemberOf(term.selector(), zone)));
  }

  private boolean mayGainMemberOf(Selector selector, int zone) {
    Pins place =
        places.computeIfAbsent(
            zone, first -> Pins.toValuesOf(roster.zones().get(zone).members(), LABELS_OF_PLACE));
    return UndescribedMembers.maySelect(selector, roster, zone, place);
  }

  private static BitSet allowing(LiveQuery query, Catalog catalog, BitSet zones) {
    BitSet allowing = (BitSet) zones.clone();
    allowing.andNot(query.pinnedOut().in(catalog));
    return allowing;
  }
}
