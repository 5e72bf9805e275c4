package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Silence;
import io.leeway.link.evidence.LastValue;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what the missing members of one alert count for, when it is asked whether a page may end.
 */
final class Absentees {
  private final LostServers lost = new LostServers();
  private boolean isFollowing;

  /** The roster of the last answer that was followed. */
  private Roster before = Roster.EMPTY;

  /** Takes each answer while the alert has pages. */
  void follow(Answer answer, Catalog catalog) {
    if (answer.members() == 0) {
      return;
    }
    Map<Zone, BitSet> missing = new LinkedHashMap<>();
    for (MissingMembers.Part part : answer.result().coverage().missing().parts()) {
      if (!part.zone().isOfUnenrolled()) {
        part.sources().addTo(missing.computeIfAbsent(part.zone(), first -> new BitSet()));
      }
    }
    Roster roster = catalog.rosters().inForceAt(answer.timestampUs());
    lost.follow(missing, requireNonNullElse(roster, Roster.EMPTY)::zone, this::asItWas);
    isFollowing = true;
    before = requireNonNullElse(roster, before);
  }

  private @Nullable Zone asItWas(Zone zone) {
    return isFollowing ? requireNonNullElse(before.zone(zone.number()), zone) : null;
  }

  void stopFollowing() {
    if (isFollowing) {
      isFollowing = false;
      lost.clear();
      before = Roster.EMPTY;
    }
  }

  /**
   * Returns a missing server's last values: none if it has no record or has given none yet, and
   * null if they are not known. A server that is new to its zone may have been heard in another.
   */
  @Nullable LastValue valueOf(
      String server, Silence.Origin origin, Answer answer, Catalog catalog) {
    Roster roster = catalog.rosters().inForceAt(answer.timestampUs());
    if (roster == null) {
      return null;
    }
    Zone home = zoneOf(server, roster, catalog);
    if (home == null || home.isOfUnenrolled()) {
      return !isFollowing || lost.find(server, null) != null ? null : LastValue.NOTHING;
    }
    Function<Zone, Question> question = origin.question();
    long key = question.apply(home).key();
    LostServers.Loss known = lost.find(server, home);
    Zone then = known == null ? null : known.before();
    boolean mayHaveMoved = then == null || then.number() != home.number();
    if (!mayHaveMoved && then != home && question.apply(then).key() != key) {
      // The relay's question follows the labels of the zone's members, and its values went with it.
      return null;
    }
    LastValue last = origin.lastValues().valueOf(home, server);
    return last == null || (last.isNothing() && mayHaveMoved) ? null : last;
  }

  /**
   * Returns a server's zone in an instant's roster, which lacks the latest joins and retirements.
   */
  static @Nullable Zone zoneOf(String server, Roster roster, Catalog catalog) {
    Stream<Zone> likely =
        Stream.ofNullable(catalog.rosters().zoneOf(server)).map(roster::versionOf);
    return Stream.concat(likely, roster.zones().stream())
        .filter(zone -> zone.positionOf(server) >= 0)
        .findFirst()
        .orElse(null);
  }
}
