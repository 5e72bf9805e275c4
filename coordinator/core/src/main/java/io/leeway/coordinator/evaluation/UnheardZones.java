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

/** The zones whose lists of new servers an instant's answers lack, as things stand. */
final class UnheardZones {
  /** A zone is expected to gain servers only where it has some. */
  private static final List<String> LABELS_OF_PLACE = List.of("region", "site");

  private final Roster roster;
  private final BitSet all;
  private final BitSet late;
  private final Map<Integer, Pins> places = new HashMap<>();
  private final Map<BitSet, List<String>> names = new HashMap<>();

  /** Many queries have groups of the same labels, so each set of labels is tested only once. */
  private final Map<Map<String, String>, BitSet> lateByLabels = new HashMap<>();

  /** Takes those zones, and the ones that are known to have no relay. The others are late. */
  UnheardZones(Roster roster, BitSet zones, BitSet unserved) {
    this.roster = roster;
    this.late = (BitSet) zones.clone();
    late.andNot(unserved);
    this.all = (BitSet) late.clone();
    zones.stream().filter(zone -> roster.zones().get(zone).size() > 0).forEach(all::set);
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
    return !late.isEmpty() && mayAnyGainMemberOf(query, allowing(query, catalog, late));
  }

  /**
   * Returns the same test for one of a query's groups, by those of its labels that the whole query
   * keeps apart. The group of one server gains no other.
   */
  Predicate<Map<String, String>> lateGroupsOf(LiveQuery query, Catalog catalog) {
    Expression expression = query.standing().query().expression();
    Map<String, Boolean> keptApart = new HashMap<>();
    Map<Map<String, String>, Boolean> tested = new HashMap<>();
    return ofResult -> {
      Map<String, String> labels = new HashMap<>(ofResult);
      labels.keySet().removeIf(name -> !keptApart.computeIfAbsent(name, expression::keepsApart));
      return labels.keySet().stream().noneMatch(Member::isIdLabel)
          && tested.computeIfAbsent(
              labels,
              first ->
                  mayAnyGainMemberOf(query, allowing(query, catalog, lateWith(labels, catalog))));
    };
  }

  /** Returns the late zones that may gain a server with some labels. */
  private BitSet lateWith(Map<String, String> labels, Catalog catalog) {
    return lateByLabels.computeIfAbsent(
        labels,
        first -> {
          Selector group =
              new Selector(
                  labels.entrySet().stream()
                      .map(
                          one -> new Matcher(one.getKey(), Matcher.Operator.EQUALS, one.getValue()))
                      .toList());
          Map<String, Pins> pins = catalog.fleet().runs().pins();
          BitSet zones = new BitSet();
          late.stream()
              .filter(zone -> mayGainMemberOf(group, zone))
              .filter(
                  zone ->
                      pins.getOrDefault(roster.zones().get(zone).name(), Pins.NONE)
                          .allowsMemberOf(group))
              .forEach(zones::set);
          return zones;
        });
  }

  private boolean mayAnyGainMemberOf(LiveQuery query, BitSet zones) {
    List<Term> terms = query.standing().query().expression().terms();
    for (int zone = zones.nextSetBit(0); zone >= 0; zone = zones.nextSetBit(zone + 1)) {
      for (Term term : terms) {
        if (mayGainMemberOf(term.selector(), zone)) {
          return true;
        }
      }
    }
    return false;
  }

  private boolean mayGainMemberOf(Selector selector, int zone) {
    Pins place =
        places.computeIfAbsent(
            zone, first -> Pins.toValuesIn(roster.zones().get(zone), LABELS_OF_PLACE));
    return UndescribedMembers.maySelect(selector, roster, zone, place);
  }

  private static BitSet allowing(LiveQuery query, Catalog catalog, BitSet zones) {
    BitSet allowing = (BitSet) zones.clone();
    allowing.andNot(query.pinnedOut().in(catalog));
    return allowing;
  }
}
