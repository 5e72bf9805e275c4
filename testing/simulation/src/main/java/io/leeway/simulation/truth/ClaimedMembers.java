package io.leeway.simulation.truth;

import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Coverage;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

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
  public List<Roster> of(Answer answer, long knownVersion) {
    List<Member> missing = missingIn(answer);
    List<Roster> rosters = new ArrayList<>();
    for (Roster counting : history.rostersFor(answer, knownVersion)) {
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
   * Returns an answer whose counts include the relabelled servers that it allows for under new
   * labels.
   */
  public static Answer countingAll(Answer answer) {
    return new Answer(
        answer.query(),
        answer.revision(),
        answer.timestampUs(),
        answer.expiresUs(),
        countingAll(answer.result()),
        answer.groups().stream()
            .map(group -> new Answer.Group(group.labels(), countingAll(group.result())))
            .toList(),
        answer.unlisted());
  }

  private static Result countingAll(Result result) {
    Coverage told = result.coverage();
    if (result.missing() == told.missing().count()) {
      return result;
    }
    MissingMembers all = new MissingMembers(told.missing().count(), told.missing().parts());
    return result.withCoverage(
        new Coverage(told.members(), all, told.tolerated(), told.excluded()));
  }

  /** Returns the members that an answer or any of its groups lists as missing. */
  public static List<Member> missingIn(Answer answer) {
    return Stream.concat(
            Stream.of(answer.result()), answer.groups().stream().map(Answer.Group::result))
        .map(result -> result.coverage().missing())
        .distinct()
        .flatMap(missing -> missing.parts().stream())
        .flatMap(part -> part.sources().stream().mapToObj(part.zone()::member))
        .distinct()
        .toList();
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
