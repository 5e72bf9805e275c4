package io.leeway.simulation.truth;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Assumption;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import io.leeway.simulation.world.Host;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out who answers say that their members are: those of the roster that counted, and any
 * others that they list as missing. That is only the product's word, which is held to the {@link
 * FleetModel}.
 */
public final class ClaimedMembers {
  private final CatalogHistory history;

  /** By instant, the rosters to which some answer has added members. */
  private final Map<Long, Set<Roster>> extendedAt = new HashMap<>();

  private final Map<List<Object>, Roster> extensions = new HashMap<>();

  ClaimedMembers(CatalogHistory history) {
    this.history = history;
  }

  /**
   * Returns each roster that an answer may go by, with the members that only the answer lists in a
   * last zone of their own.
   *
   * @param knownVersion the latest version of the roster that had reached its coordinator
   */
  public List<Roster> of(Answer answer, Query query, Host host, long knownVersion) {
    List<Member> missing = missingIn(answer);
    List<Roster> rosters = new ArrayList<>();
    for (Roster counting : history.rostersFor(answer, query, host, knownVersion)) {
      Roster roster =
          extend(counting, missing.stream().filter(one -> !lists(counting, one)).toList());
      rosters.add(roster);
      if (roster != counting && answer.reason() != Reason.CATALOG_UNCONFIRMED) {
        extendedAt
            .computeIfAbsent(answer.timestampUs(), first -> new LinkedHashSet<>())
            .add(roster);
      }
    }
    return rosters;
  }

  /** Returns each roster that counted at an instant, alone and as any answer has extended it. */
  public List<Roster> at(long instantUs) {
    List<Roster> rosters = new ArrayList<>(history.rostersAt(instantUs));
    rosters.addAll(extendedAt.getOrDefault(instantUs, Set.of()));
    return rosters;
  }

  /**
   * Returns an answer as the invariants read it, which tell servers apart by their ids. Its counts
   * include the relabelled servers that it allows for under their new labels, and a server that has
   * the id of one in another zone is named for both.
   *
   * @param own its coordinator's roster. Amended rosters may differ on which zone has an id
   */
  public Answer asModelled(Answer answer, @Nullable Roster own, FleetModel fleet) {
    UnaryOperator<Result> change = result -> asModelled(result, answer, own, fleet);
    return new Answer(
        answer.query(),
        answer.revision(),
        answer.timestampUs(),
        answer.expiresUs(),
        change.apply(answer.result()),
        answer.groups().stream()
            .map(group -> new Answer.Group(group.labels(), change.apply(group.result())))
            .toList(),
        answer.unlisted(),
        answer.unheardZones());
  }

  /** Returns the id that a server's agent has, given the name that the invariants know it by. */
  public static String idOf(String name) {
    int mark = name.indexOf('@');
    return mark < 0 ? name : name.substring(0, mark);
  }

  private Result asModelled(Result result, Answer answer, @Nullable Roster own, FleetModel fleet) {
    Coverage told = result.coverage();
    List<MissingMembers.Part> parts = told.missing().parts();
    if (parts.stream().noneMatch(part -> part.zone().isOfUnenrolled())) {
      return result;
    }
    Roster roster = history.rostersAt(answer.timestampUs()).get(0);
    // A server must have one name in the whole answer and in each of its groups.
    List<MissingMembers.Part> ofAnswer = partsOf(answer).toList();
    MissingMembers all =
        new MissingMembers(
            told.missing().count(),
            parts.stream()
                .map(part -> renamed(part, ofAnswer, roster, own, answer.timestampUs(), fleet))
                .toList());
    return result.withCoverage(
        new Coverage(told.members(), all, told.tolerated(), told.excluded()));
  }

  private MissingMembers.Part renamed(
      MissingMembers.Part part,
      List<MissingMembers.Part> all,
      Roster roster,
      @Nullable Roster ofCoordinator,
      long instantUs,
      FleetModel fleet) {
    Zone zone = part.zone();
    if (zone.number() < roster.zones().size()) {
      return part;
    }
    List<Member> members = new ArrayList<>();
    for (int position : part.sources().stream().toArray()) {
      Member one = zone.member(position);
      String greeted = zoneOf(one, fleet);
      boolean isAtHome =
          zonesOf(one, fleet)
              .anyMatch(homeOf(one.id(), zone, roster, ofCoordinator, instantUs, fleet)::equals);
      boolean isRival = fleet.wasRefused(one.id()) && isBesideInventory(one, part, all);
      String name =
          (isAtHome && !isRival) || greeted.isEmpty() ? one.id() : one.id() + "@" + greeted;
      members.add(new Member(name, one.labels(), one.limits(), one.metrics(), one.salt()));
    }
    Zone own = Zone.ofUndescribed(roster, members);
    Assumption assumed =
        new Assumption(
            part.assumed().name(),
            place -> part.assumed().rangeOf(members.indexOf(own.member(place))));
    return new MissingMembers.Part(own, Positions.of(own.occupied()), part.reason(), assumed);
  }

  /**
   * Returns the zone that has or gets the record of an id, or else the first that lists a run of
   * it.
   */
  private String homeOf(
      String id,
      Zone undescribed,
      Roster roster,
      @Nullable Roster own,
      long instantUs,
      FleetModel fleet) {
    Stream<String> ofRecords =
        Stream.of(
                Stream.ofNullable(own),
                history.amendedAt(instantUs, roster).stream(),
                history.enrolments().stream().map(CatalogHistory.Enrolment::roster))
            .flatMap(some -> some)
            .filter(later -> later.version() >= roster.version())
            .flatMap(later -> later.zones().stream())
            .filter(zone -> !zone.isOfUnenrolled() && zone.positionOf(id) >= 0)
            .map(Zone::name);
    Stream<String> ofRuns =
        undescribed.members().stream()
            .filter(one -> one.id().equals(id))
            .map(one -> zoneOf(one, fleet));
    return Stream.concat(ofRecords, ofRuns).findFirst().orElseThrow();
  }

  /** A run that was refused its id is missing beside the server that the inventory expects. */
  private static boolean isBesideInventory(
      Member run, MissingMembers.Part part, List<MissingMembers.Part> all) {
    return part.reason() == Reason.DUPLICATE_SOURCE
        && all.stream()
            .filter(
                other ->
                    other.zone().isOfUnenrolled() && other.zone().number() != part.zone().number())
            .filter(other -> other.assumed().name().equals(part.assumed().name()))
            .anyMatch(other -> other.sources().contains(other.zone().positionOf(run.id())));
  }

  private static String zoneOf(Member member, FleetModel fleet) {
    return zonesOf(member, fleet).findFirst().orElse("");
  }

  private static Stream<String> zonesOf(Member member, FleetModel fleet) {
    return fleet.runsOf(member.id()).stream()
        .filter(run -> run.labels().equals(member.labels()))
        .flatMap(run -> run.greetedUs.keySet().stream())
        .map(relay -> relay.host().zone());
  }

  /** Returns the members that an answer or any of its groups lists as missing. */
  public static List<Member> missingIn(Answer answer) {
    return partsOf(answer)
        .flatMap(part -> part.sources().stream().mapToObj(part.zone()::member))
        .distinct()
        .toList();
  }

  private static Stream<MissingMembers.Part> partsOf(Answer answer) {
    return Stream.concat(
            Stream.of(answer.result()), answer.groups().stream().map(Answer.Group::result))
        .map(result -> result.coverage().missing())
        .distinct()
        .flatMap(missing -> missing.parts().stream());
  }

  /** Returns whether a roster has a member, described in just this way. */
  public static boolean lists(Roster roster, Member member) {
    return roster.zones().stream()
        .anyMatch(
            zone -> {
              int position = zone.positionOf(member.id());
              return position >= 0 && zone.member(position).equals(member);
            });
  }

  private Roster extend(Roster counting, List<Member> others) {
    return others.isEmpty()
        ? counting
        : extensions.computeIfAbsent(
            List.of(counting, others),
            both ->
                counting.withZone(
                    counting.version(), counting.zones().size(), Zone.NOT_ENROLLED, others));
  }
}
