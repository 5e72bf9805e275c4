package io.leeway.coordinator.membership;

import io.leeway.catalog.state.Catalog;
import io.leeway.model.membership.UndescribedRuns;
import io.leeway.model.query.Expression;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.SortedMap;
import java.util.function.Predicate;

/**
 * The undescribed runs that one instant's answers must allow for. Members change only at a beat, so
 * an instant between beats has the members of the beat before it.
 *
 * @param members the runs that are missing members
 * @param sinceBeat those of them that no list of the last beat had
 */
public record InstantRuns(
    UndescribedMembers members, UndescribedMembers sinceBeat, boolean isBeat) {
  public static final InstantRuns NONE =
      new InstantRuns(UndescribedMembers.NONE, UndescribedMembers.NONE, true);

  public static InstantRuns at(long instantUs, Roster roster, ZoneLists lists, Catalog catalog) {
    long beatUs = catalog.settings().timetable().beatAtOrBefore(instantUs);
    Predicate<String> isResting = id -> catalog.fleet().maintenance().holds(id, instantUs);
    SortedMap<Integer, UndescribedRuns> ofBeat = listsAt(beatUs, lists, catalog);
    addUnopened(ofBeat, beatUs, lists, catalog);
    UndescribedMembers atBeat = UndescribedMembers.of(ofBeat, roster, isResting);
    if (instantUs == beatUs) {
      return new InstantRuns(atBeat, UndescribedMembers.NONE, true);
    }
    SortedMap<Integer, UndescribedRuns> both = listsAt(instantUs, lists, catalog);
    ofBeat.forEach((zone, list) -> both.merge(zone, list, UndescribedRuns::and));
    UndescribedMembers members = UndescribedMembers.of(both, roster, isResting);
    return new InstantRuns(members, members.since(atBeat), false);
  }

  private static SortedMap<Integer, UndescribedRuns> listsAt(
      long instantUs, ZoneLists lists, Catalog catalog) {
    SortedMap<Integer, UndescribedRuns> inForce = lists.at(instantUs);
    inForce.replaceAll(
        (zone, list) -> withoutLeavers(list, lists.givenUs(zone), instantUs, catalog));
    return inForce;
  }

  /**
   * Adds the lists that relays gave while the catalog lacked their zones, under numbers that no
   * zone has. Once a zone has a number, its list stays in force until it has given a whole one.
   */
  private static void addUnopened(
      SortedMap<Integer, UndescribedRuns> inForce, long beatUs, ZoneLists lists, Catalog catalog) {
    int spareNumber = Roster.MAX_ZONES;
    for (var named : lists.unopened().at(beatUs).entrySet()) {
      Zone zone = catalog.rosters().zoneNamed(named.getKey());
      if (zone == null || !lists.hasGivenWhole(zone.number())) {
        inForce.merge(
            zone == null ? spareNumber++ : zone.number(),
            withoutLeavers(named.getValue(), beatUs, beatUs, catalog),
            UndescribedRuns::and);
      }
    }
  }

  /** An earlier list may stay in force, but not for a server that has left since. */
  private static UndescribedRuns withoutLeavers(
      UndescribedRuns list, long givenUs, long instantUs, Catalog catalog) {
    long lifetimeUs = catalog.settings().timetable().answerLifetimeUs();
    return list.besides(
        run -> {
          long listedUs = Math.min(run.listedUs(), givenUs);
          return listedUs < instantUs
              && catalog.fleet().runs().leftAtUs(run.member().id(), instantUs)
                  > listedUs + lifetimeUs;
        });
  }

  /**
   * Returns whether an expression's members are changing between two beats. It has gained a run, or
   * has a server by a label that the roster which the relay may already hold no longer gives it.
   */
  public boolean changeMembersOf(Expression expression) {
    return !isBeat && (sinceBeat.areMissedBy(expression) || members.areRelabelledIn(expression));
  }
}
