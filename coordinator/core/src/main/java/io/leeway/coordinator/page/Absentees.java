package io.leeway.coordinator.page;

import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.link.evidence.Recall;
import io.leeway.link.evidence.Recalled;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says what the missing members of one alert count for, when it is asked whether a page may end.
 */
final class Absentees {
  private final Recalls recalls;

  /**
   * Each missing server's zone as it was before the server went missing, if that is known. It is
   * null while they are not followed.
   */
  private @Nullable Map<String, Optional<Zone>> lostIn;

  /** The roster of the last answer that was followed. */
  private Roster before = Roster.EMPTY;

  private MissingMembers followed = MissingMembers.NONE;

  Absentees(Recalls recalls) {
    this.recalls = recalls;
  }

  /** Takes each answer while the alert has pages. */
  void follow(Answer answer, Catalog catalog) {
    if (answer.members() == 0) {
      return;
    }
    MissingMembers missing = answer.result().coverage().missing();
    Roster previous = before;
    before = requireNonNullElse(catalog.rosters().at(answer.timestampUs()), previous);
    if (lostIn != null && missing.areListedAs(followed)) {
      return;
    }
    followed = missing;
    Map<String, Optional<Zone>> next = new HashMap<>(2 * missing.count());
    for (MissingMembers.Part part : missing.parts()) {
      Optional<Zone> asItWas =
          Optional.of(requireNonNullElse(previous.zone(part.zone().number()), part.zone()));
      for (int member = 0;
          member < part.sources().size() && !part.zone().isOfUnenrolled();
          member++) {
        String server = part.id(member);
        next.put(server, lostIn == null ? Optional.empty() : lostIn.getOrDefault(server, asItWas));
      }
    }
    lostIn = next;
  }

  void stopFollowing() {
    followed = MissingMembers.NONE;
    lostIn = null;
    before = Roster.EMPTY;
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
      return lostIn == null || lostIn.containsKey(server) ? null : nothingOf(server);
    }
    long key = question.apply(home).key();
    Zone then = lostIn == null ? null : lostIn.getOrDefault(server, Optional.empty()).orElse(null);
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
