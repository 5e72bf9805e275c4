package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Silence;
import io.leeway.link.evidence.LastValue;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Roster;
import io.leeway.model.roster.Zone;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Says what the missing members of one alert count for, when it is asked whether a page may end.
 */
final class Absentees {
  /**
   * The losses after some answer, which never change.
   *
   * @param roster that of the answer
   */
  private record Followed(LostServers lost, Roster roster) {}

  /**
   * The steps that alerts have taken at the latest instant. Hundreds may read one shared term, and
   * so lack the very same members beat after beat. Only the first of them need follow those.
   */
  static final class Steps {
    private record Step(@Nullable Followed from, Followed to) {}

    private final Map<MissingMembers, Step> byMissing = new IdentityHashMap<>();
    private long instantUs;

    /** The ids that a roster was found to lack, which takes a search of every zone. */
    private final Set<String> unrecorded = new HashSet<>();

    private Roster searched = Roster.EMPTY;

    private @Nullable Zone zoneOf(String server, Roster roster, Catalog catalog) {
      if (roster != searched) {
        searched = roster;
        unrecorded.clear();
      }
      Zone zone = unrecorded.contains(server) ? null : Absentees.zoneOf(server, roster, catalog);
      if (zone == null) {
        unrecorded.add(server);
      }
      return zone;
    }
  }

  private final Steps steps;

  /** It is null unless the alert has pages, and may go further back than they do. */
  private @Nullable Followed followed;

  /** The number of the first answer that this alert followed. It knows nothing from before. */
  private long firstAnswer;

  Absentees(Steps steps) {
    this.steps = steps;
  }

  /** Takes each answer while the alert has pages. */
  void follow(Answer answer, Catalog catalog) {
    if (answer.members() == 0) {
      return;
    } else if (steps.instantUs != answer.timestampUs()) {
      steps.instantUs = answer.timestampUs();
      steps.byMissing.clear();
      steps.unrecorded.clear();
    }
    MissingMembers missing = answer.result().coverage().missing();
    Roster roster = catalog.rosters().inForceAt(answer.timestampUs());
    Steps.Step step = steps.byMissing.get(missing);
    boolean isTaken =
        step != null
            && step.to().roster() == roster
            && (followed == null || followed == step.from() || followed == step.to());
    Followed next = isTaken ? requireNonNull(step).to() : after(missing, roster);
    if (step == null && missing.count() > 0) {
      steps.byMissing.put(missing, new Steps.Step(followed, next));
    }
    firstAnswer = followed == null ? next.lost().answers() : firstAnswer;
    followed = next;
  }

  private Followed after(MissingMembers members, @Nullable Roster roster) {
    List<MissingMembers.Part> parts = members.parts();
    Map<Zone, Positions> missing = new LinkedHashMap<>(2 * parts.size());
    for (MissingMembers.Part part : parts) {
      if (!part.zone().isOfUnenrolled()) {
        missing.merge(part.zone(), part.sources(), Positions::with);
      }
    }
    LostServers lost = followed == null ? new LostServers() : followed.lost().copy();
    Roster before = followed == null ? Roster.EMPTY : followed.roster();
    lost.follow(
        missing,
        requireNonNullElse(roster, Roster.EMPTY)::zone,
        zone -> requireNonNullElse(before.zone(zone.number()), zone));
    return new Followed(lost, requireNonNullElse(roster, before));
  }

  void stopFollowing() {
    followed = null;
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
    Zone home = steps.zoneOf(server, roster, catalog);
    if (home == null || home.isOfUnenrolled()) {
      return followed == null || followed.lost().find(server, null) != null
          ? null
          : LastValue.NOTHING;
    }
    Function<Zone, Question> question = origin.question();
    long key = question.apply(home).key();
    LostServers.Loss known = followed == null ? null : followed.lost().find(server, home);
    Zone then = known == null || known.answer() <= firstAnswer ? null : known.before();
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
    Zone latest = catalog.rosters().homeOf(server);
    Zone likely = latest == null ? null : roster.versionOf(latest);
    if (likely != null && likely.positionOf(server) >= 0) {
      return likely;
    }
    return roster.zones().stream()
        .filter(zone -> zone.positionOf(server) >= 0)
        .findFirst()
        .orElse(null);
  }
}
