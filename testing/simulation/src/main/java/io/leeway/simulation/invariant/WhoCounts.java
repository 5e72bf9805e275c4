package io.leeway.simulation.invariant;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.simulation.truth.Biography;
import io.leeway.simulation.truth.CatalogHistory;
import io.leeway.simulation.truth.ClaimedMembers;
import io.leeway.simulation.truth.FleetModel;
import io.leeway.simulation.truth.TrueValue;
import io.leeway.simulation.truth.Truth;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An answer has every member that the {@link FleetModel} requires, and none that it rules out. */
final class WhoCounts {
  private final FleetModel fleet;
  private final CatalogHistory history;

  WhoCounts(Truth truth) {
    this.fleet = truth.fleet();
    this.history = truth.catalogHistory();
  }

  /**
   * Checks an answer that promises anything.
   *
   * @param rosters who the answer says that its members are. The other invariants hold it to that
   */
  void check(Answer answer, Query query, List<Roster> rosters) {
    if (answer.status() == Status.UNAVAILABLE || answer.reason() == Reason.CATALOG_UNCONFIRMED) {
      return;
    }
    List<String> complaints = new ArrayList<>();
    for (Roster roster : rosters) {
      Optional<String> complaint = complaints(answer, query, roster).findFirst();
      if (complaint.isEmpty()) {
        return;
      }
      complaints.add(complaint.get());
    }
    throw new Violation(this, query + ": " + complaints + "\n  answer: " + answer);
  }

  private Stream<String> complaints(Answer answer, Query query, Roster roster) {
    Expression expression = query.expression();
    long instantUs = answer.timestampUs();
    long beatUs =
        history.timetablesSince(instantUs).stream()
            .mapToLong(timetable -> timetable.beatAtOrBefore(instantUs))
            .min()
            .orElseThrow();
    Set<String> missing =
        ClaimedMembers.missingIn(answer).stream().map(Member::id).collect(Collectors.toSet());
    // A missing server whose series may have any labels is missing from every term and group.
    Set<String> missingEverywhere =
        ClaimedMembers.missingIn(answer).stream()
            .filter(
                member -> expression.isOfGauges() && TrueValue.mayHaveSeries(member, query, fleet))
            .map(member -> ClaimedMembers.idOf(member.id()))
            .collect(Collectors.toSet());
    boolean listsAll = answer.result().coverage().missing().areAllListed();
    List<String> identity = Stream.concat(Stream.of("id"), expression.by().stream()).toList();
    Stream.Builder<String> complaints = Stream.builder();
    for (Term term : expression.terms()) {
      List<Member> members = TrueValue.withMetric(term, roster).toList();
      // A term of leases counts a silent server too, as TrueDeadHosts checks.
      boolean vouches = listsAll && !Liveness.isOfLeases(term);
      List<Member> counted =
          members.stream().filter(member -> vouches && !missing.contains(member.id())).toList();
      Set<String> evident = zonesOf(counted, roster);
      List<List<Biography>> unexcused =
          fleet.requiredAt(instantUs, beatUs, evident, unheardZonesOf(answer));
      List<List<Biography>> ofBoundedGroups =
          unheardZonesOf(answer).isEmpty()
              ? List.of()
              : fleet.requiredAt(instantUs, beatUs, evident, Set.of()).stream()
                  .filter(
                      runs ->
                          runs.stream().allMatch(run -> hasBoundedGroup(run, answer, expression)))
                  .toList();
      Stream.concat(unexcused.stream(), ofBoundedGroups.stream())
          .filter(
              runs ->
                  runs.stream()
                      .noneMatch(
                          run ->
                              missing.contains(run.id()) && lacksGroupOf(run, answer, expression)))
          .filter(runs -> !missingEverywhere.contains(runs.get(0).id()))
          .filter(runs -> !isInMaintenance(runs.get(0), roster, instantUs))
          .filter(
              runs ->
                  runs.stream()
                      .allMatch(
                          run ->
                              run.belongsTo(term)
                                  && members.stream()
                                      .noneMatch(member -> agree(run, member, identity))))
          .forEach(runs -> complaints.add("it leaves out " + runs.get(0)));
      members.stream()
          .filter(
              member -> !fleet.allows(ClaimedMembers.idOf(member.id()), member.labels(), instantUs))
          .forEach(member -> complaints.add("it should not have " + describe(member)));
      counted.stream()
          .filter(
              member ->
                  fleet
                      .aliveAt(member.id(), instantUs)
                      .noneMatch(run -> run.isSelectedBy(term) && agree(run, member, identity)))
          .forEach(member -> complaints.add("no living run is the counted " + describe(member)));
    }
    return complaints.build();
  }

  /** {@link MaintenanceEnds} checks that a roster keeps nobody out for too long. */
  private boolean isInMaintenance(Biography run, Roster roster, long instantUs) {
    List<Zone> homes =
        roster.zones().stream().filter(zone -> zone.positionOf(run.id()) >= 0).toList();
    return fleet.mayBeInMaintenance(run.id(), instantUs)
        && homes.stream().allMatch(zone -> zone.maintenance().containsKey(run.id()));
  }

  /** A server whose labels are changing makes no new group while it is missing from its old one. */
  private static boolean lacksGroupOf(Biography run, Answer answer, Expression expression) {
    return expression.isGrouped()
        && answer.groups().stream().noneMatch(group -> isIn(run, group, expression));
  }

  /** A widened answer may have bounded groups, and no unheard zone excuses those. */
  private static boolean hasBoundedGroup(Biography run, Answer answer, Expression expression) {
    return expression.isGrouped()
        && answer.groups().stream()
            .anyMatch(
                group -> group.result().status() == Status.BOUNDED && isIn(run, group, expression));
  }

  private static boolean isIn(Biography run, Answer.Group group, Expression expression) {
    return expression.by().stream()
        .allMatch(label -> run.label(label).equals(group.labels().getOrDefault(label, "")));
  }

  private static boolean agree(Biography run, Member member, List<String> labels) {
    return labels.stream()
        .allMatch(label -> run.label(label).equals(ClaimedMembers.idOf(member.label(label))));
  }

  private static Set<String> zonesOf(List<Member> members, Roster roster) {
    return roster.zones().stream()
        .filter(zone -> members.stream().anyMatch(member -> zone.positionOf(member.id()) >= 0))
        .map(Zone::name)
        .collect(Collectors.toSet());
  }

  /** A bounded answer has no excuse. */
  private static Set<String> unheardZonesOf(Answer answer) {
    return answer.status() == Status.BOUNDED ? Set.of() : Set.copyOf(answer.unheardZones());
  }

  private String describe(Member member) {
    return member.id()
        + member.labels()
        + ", whose runs are "
        + fleet.runsOf(ClaimedMembers.idOf(member.id()));
  }
}
