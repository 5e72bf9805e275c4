package io.leeway.coordinator.page;

import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what the missing members of one alert count for, when it is asked whether a page may end.
 */
final class Absentees {
  /** Some missing members of one version of a zone. Few of these change from beat to beat. */
  private record Listed(Zone zone, Positions sources) {
    Stream<String> ids() {
      return sources.stream().mapToObj(position -> zone.member(position).id());
    }
  }

  /**
   * One missing server.
   *
   * @param zone as it was before the server went missing, if that is known
   * @param lists how many of the lists have it
   */
  private record Lost(@Nullable Zone zone, int lists) {
    @Nullable Lost inMoreLists(int more) {
      return lists + more == 0 ? null : new Lost(zone, lists + more);
    }
  }

  private final Recalls recalls;
  private final Map<String, Lost> lost = new HashMap<>();
  private Set<Listed> followed = Set.of();
  private boolean isFollowing;

  /** The roster of the last answer that was followed. */
  private Roster before = Roster.EMPTY;

  Absentees(Recalls recalls) {
    this.recalls = recalls;
  }

  /** Takes each answer while the alert has pages. */
  void follow(Answer answer, Catalog catalog) {
    if (answer.members() == 0) {
      return;
    }
    Set<Listed> next = new HashSet<>();
    for (MissingMembers.Part part : answer.result().coverage().missing().parts()) {
      Listed listed = new Listed(part.zone(), part.sources());
      if (!part.zone().isOfUnenrolled() && next.add(listed) && !followed.contains(listed)) {
        Zone asItWas = requireNonNullElse(before.zone(part.zone().number()), part.zone());
        Lost first = new Lost(isFollowing ? asItWas : null, 1);
        listed.ids().forEach(id -> lost.merge(id, first, (known, unused) -> known.inMoreLists(1)));
      }
    }
    for (Listed listed : followed) {
      if (!next.contains(listed)) {
        listed.ids().forEach(id -> lost.computeIfPresent(id, (same, it) -> it.inMoreLists(-1)));
      }
    }
    followed = next;
    isFollowing = true;
    before = requireNonNullElse(catalog.rosters().at(answer.timestampUs()), before);
  }

  void stopFollowing() {
    if (isFollowing) {
      isFollowing = false;
      followed = Set.of();
      lost.clear();
      before = Roster.EMPTY;
    }
  }

  /**
   * Returns a missing server's last values: none if it has no record or has given none yet, and
   * null if they are not known. A server that is new to its zone may have been heard in another.
   */
  Recalled.@Nullable LastValue valueOf(
      String server, Function<Zone, Question> question, Answer answer, Catalog catalog) {
    Roster roster = catalog.rosters().at(answer.timestampUs());
    if (roster == null) {
      return null;
    }
    Zone home = zoneOf(server, roster, catalog);
    if (home == null || home.isOfUnenrolled()) {
      return !isFollowing || lost.containsKey(server) ? null : nothingOf(server);
    }
    long key = question.apply(home).key();
    Lost known = lost.get(server);
    Zone then = known == null ? null : known.zone();
    boolean mayHaveMoved = then == null || then.number() != home.number();
    if (!mayHaveMoved && then != home && question.apply(then).key() != key) {
      // The relay's question follows the labels of the zone's members, and its values went with it.
      return null;
    }
    Recalled.LastValue last =
        recalls.find(
            answer.query(), answer.timestampUs(), home.number(), new Recall.Item(server, key));
    return last == null || (last.count() == 0 && mayHaveMoved) ? null : last;
  }

  /**
   * Returns a server's zone in an instant's roster, which lacks the latest joins and retirements.
   */
  private static @Nullable Zone zoneOf(String server, Roster roster, Catalog catalog) {
    Stream<Zone> likely =
        Stream.ofNullable(catalog.rosters().zoneOf(server)).map(roster::versionOf);
    return Stream.concat(likely, roster.zones().stream())
        .filter(zone -> zone.positionOf(server) >= 0)
        .findFirst()
        .orElse(null);
  }

  static Recalled.LastValue nothingOf(String server) {
    return Recalled.LastValue.nothingOf(new Recall.Item(server, 0));
  }
}
