package io.leeway.coordinator.episode;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Query;
import io.leeway.protocol.time.CatalogTimes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out how each answer changes the episodes of one alert's groups.
 *
 * <pre>
 * the episode   the answer's group        the episode becomes
 * none, ended   firing                    open, and excuses the members that are missing
 * none, ended   clear or unknown          the same
 * open          firing or unknown         open, and no longer excuses those that reported
 * open          clear                     ended. No group is clear while a member holds its episode
 * open          has no members left       ended
 * any           hidden, or not answered   the same
 * ended         not clear                 open, if the end did not know of a firing seen here
 * </pre>
 */
final class QueryEpisodes {
  /** With more missing than this, a list of them would be too large to keep. */
  private static final int MAX_EXCUSED = 3_000;

  /**
   * This coordinator has seen a group fire, and not yet seen it clear. That is remembered because a
   * write may be lost, and because another coordinator may end the episode without knowing of it.
   *
   * @param firedUs the latest instant at which it fired
   * @param firingSinceUs since when it has fired in every answer, or {@link Episode#NEVER}
   * @param excusedThen the members that had been missing all along by that instant
   * @param excused those of them that have been missing since too
   * @param omitsExcused whether they were too many to list
   * @param wasRecorded whether the catalog has been seen to have an episode of the group
   */
  private record Sighting(
      SortedMap<String, String> group,
      long firedUs,
      long firingSinceUs,
      Map<String, Set<String>> excusedThen,
      Map<String, Set<String>> excused,
      boolean omitsExcused,
      boolean wasRecorded) {
    Sighting recorded(long atUs) {
      return new Sighting(group, atUs, firingSinceUs, excusedThen, excused, omitsExcused, true);
    }

    Sighting after(Query query, Result result, boolean fires, long instantUs) {
      Map<String, Set<String>> fewer = stillMissing(query, excused, result);
      long latestUs = fires ? Math.max(instantUs, firedUs) : firedUs;
      long sinceUs = firingSinceUs == Episode.NEVER ? instantUs : firingSinceUs;
      return new Sighting(
          group,
          latestUs,
          fires ? sinceUs : Episode.NEVER,
          fires ? fewer : excusedThen,
          fewer,
          omitsExcused,
          wasRecorded);
    }

    Episode begin(@Nullable Episode ended) {
      Episode episode = Episode.after(ended, group, firedUs, excused);
      return omitsExcused ? episode.omittingExcused() : episode;
    }
  }

  private final long sinceUs;
  private final Map<Labels, Sighting> sightings = new TreeMap<>();

  QueryEpisodes(long sinceUs) {
    this.sinceUs = sinceUs;
  }

  long sinceUs() {
    return sinceUs;
  }

  /** Another coordinator has shown that the firing of an episode which had no room is over. */
  void forget(Episode refused) {
    sightings.remove(refused.labels());
  }

  /** Returns the episodes that should replace the recorded ones. */
  List<Episode> changes(Query query, Answer answer, Episodes.OfQuery recorded) {
    if (sightings.isEmpty()
        && recorded.open().isEmpty()
        && answer.result().alert() == AlertState.CLEAR) {
      return List.of();
    }
    long instantUs = answer.timestampUs();
    Map<Labels, Answer.Group> groups = groupsOf(query, answer);
    Set<Labels> concerned = new HashSet<>(sightings.keySet());
    concerned.addAll(recorded.open().keySet());
    groups.forEach(
        (labels, group) -> {
          if (group.result().alert() == AlertState.FIRING) {
            concerned.add(labels);
          }
        });

    List<Episode> changes = new ArrayList<>();
    for (Labels labels : concerned) {
      Episode episode = recorded.get(labels);
      Answer.Group group = groups.get(labels);
      sightings.computeIfPresent(
          labels, (same, seen) -> unlessEnded(seen, episode, group, instantUs));
      Episode next;
      if (group == null
          ? hasNoMembers(labels, answer)
          : group.result().alert() == AlertState.CLEAR) {
        sightings.remove(labels);
        next = end(episode, group == null ? null : group.result(), instantUs);
      } else {
        if (group != null) {
          see(query, group, episode, recorded.overflowOf(query, group.labels()), instantUs);
        }
        next = keepOpen(query, episode, sightings.get(labels), group, instantUs);
      }
      if (next != null) {
        changes.add(next);
      }
    }
    // The shared history of unlisted groups keeps no group apart, so these would never be cleared.
    if (!hidesGroups(answer)) {
      sightings.keySet().retainAll(groups.keySet());
    }
    // Without the catalog, it cannot tell what other coordinators have ended meanwhile.
    return answer.reason() == Reason.CATALOG_UNCONFIRMED ? List.of() : changes;
  }

  /**
   * Null if another coordinator has shown that the firing is over. An end shows that only if it is
   * later, and overlooks no member that this coordinator heard while the group fired. If the end
   * does not say whom it overlooked, this coordinator waits for an answer of its own to lack none
   * of those.
   */
  private static @Nullable Sighting unlessEnded(
      Sighting seen, @Nullable Episode episode, Answer.@Nullable Group group, long nowUs) {
    if (episode == null) {
      return seen.wasRecorded() ? null : seen;
    }
    long firedUs = seen.firedUs();
    if (!isBefore(episode.lastEndUs(), firedUs + 1, nowUs)) {
      if (episode.isOpen()) {
        return null;
      } else if (!episode.omitsExcused()) {
        if (isWithin(episode.excused(), seen.excusedThen())) {
          return null;
        }
      } else if (group == null || nowUs < episode.endedUs()) {
        return seen.recorded(firedUs);
      } else if (group.result().coverage().missing().besides(seen.excused()).findAny().isEmpty()) {
        return null;
      }
      firedUs = episode.endedUs();
    }
    return seen.recorded(firedUs);
  }

  private void see(
      Query query,
      Answer.Group group,
      @Nullable Episode episode,
      @Nullable Episode overflow,
      long instantUs) {
    Labels labels = Labels.of(group.labels());
    Result result = group.result();
    Sighting seen = sightings.get(labels);
    // An answer that is older than an end may still be looked at, and has no news.
    boolean fires =
        result.alert() == AlertState.FIRING
            && (episode == null || isBefore(episode.lastEndUs(), instantUs + 1, instantUs));
    if (seen != null) {
      sightings.put(labels, seen.after(query, result, fires, instantUs));
    } else if (fires) {
      MissingMembers missing =
          query.tolerance().isNone() ? MissingMembers.NONE : result.coverage().missing();
      boolean omits = missing.count() > MAX_EXCUSED;
      Map<String, Set<String>> excused = omits ? Map.of() : missing.excusable(query.expression());
      if (overflow != null && (episode == null || !episode.isOpen())) {
        // The group may have fired before, through a member that has been missing since.
        excused = inBoth(excused, overflow.excused());
      }
      sightings.put(
          labels,
          new Sighting(
              group.labels(), instantUs, instantUs, excused, excused, omits, episode != null));
    }
  }

  private static @Nullable Episode keepOpen(
      Query query,
      @Nullable Episode episode,
      @Nullable Sighting seen,
      Answer.@Nullable Group group,
      long instantUs) {
    if (episode == null || !episode.isOpen()) {
      return seen != null
              && (episode == null || isBefore(episode.endedUs(), seen.firedUs() + 1, instantUs))
          ? seen.begin(episode)
          : null;
    }
    Map<String, Set<String>> excused = episode.excused();
    if (group != null && isBefore(episode.firedUs(), instantUs + 1, instantUs)) {
      excused = stillMissing(query, excused, group.result());
    }
    if (seen != null) {
      excused = inBoth(excused, seen.excused());
      if (isNewsOfFiring(query, episode, seen.firedUs(), instantUs)
          || isNewsOfFiring(query, episode, seen.firingSinceUs())) {
        return episode.firedAgainAt(seen.firedUs(), excused);
      }
    }
    return excused.equals(episode.excused()) ? null : episode.excusing(excused);
  }

  /**
   * Whether an open episode must record a firing. Another coordinator may have found a member
   * innocent, and not heard it at fault since. That is written as the firing begins and once it has
   * stopped, and not at every beat.
   */
  static boolean isNewsOfFiring(Query query, Episode open, long firedUs, long instantUs) {
    return firedUs < instantUs && isNewsOfFiring(query, open, firedUs);
  }

  private static boolean isNewsOfFiring(Query query, Episode open, long firedUs) {
    return query.isMetByOneMember() && !query.tolerance().isNone() && firedUs > open.lastFiredUs();
  }

  /** Takes no result for a group that has no members left. */
  private static @Nullable Episode end(
      @Nullable Episode episode, @Nullable Result result, long instantUs) {
    if (episode == null || !episode.isOpen()) {
      return null;
    }
    AlertDecision.Failure failure =
        result == null ? null : requireNonNull(result.alertDecision()).failure();
    if (failure == null) {
      return isBefore(episode.lastFiredUs(), instantUs, instantUs)
          ? episode.endedAt(instantUs)
          : null;
    }
    return failure.episodeVersion() == episode.version()
            && isBefore(episode.lastFiredUs(), failure.atUs(), instantUs)
        ? episode.endedAt(failure.atUs(), episode.excused())
        : null;
  }

  /** A time that a wrong clock has recorded must not stop an alert from starting or ending. */
  static boolean isBefore(long recordedUs, long instantUs, long nowUs) {
    return recordedUs < instantUs || recordedUs > nowUs + CatalogTimes.WRONG_EPISODE_US;
  }

  static Map<Labels, Answer.Group> groupsOf(Query query, Answer answer) {
    Map<Labels, Answer.Group> groups = new TreeMap<>();
    if (!query.expression().hasLabels() && answer.hasSubject(query.expression())) {
      groups.put(Labels.NONE, new Answer.Group(Collections.emptySortedMap(), answer.result()));
    }
    answer.unlisted().gone().forEach(group -> groups.put(Labels.of(group.labels()), group));
    answer.groups().forEach(group -> groups.put(Labels.of(group.labels()), group));
    return groups;
  }

  static boolean hidesGroups(Answer answer) {
    return answer.status() == Status.UNAVAILABLE || answer.reason() == Reason.CATALOG_UNCONFIRMED;
  }

  /** Of a group that the answer does not have. */
  static boolean hasNoMembers(Labels labels, Answer answer) {
    if (hidesGroups(answer)) {
      return answer.members() == 0
          && (answer.reason() == Reason.NO_MEMBERS || answer.reason() == Reason.NO_SERIES);
    }
    return answer.unlisted().others().stream()
        .noneMatch(
            members ->
                members.labels().entrySet().stream()
                    .allMatch(label -> labels.get(label.getKey()).equals(label.getValue())));
  }

  /** A result without members, as of a suspended query, says nothing of who has reported. */
  static Map<String, Set<String>> stillMissing(
      Query query, Map<String, Set<String>> excused, Result result) {
    return excused.isEmpty() || result.members() == 0
        ? excused
        : inBoth(excused, result.coverage().missing().excusable(query.expression()));
  }

  private static boolean isWithin(Map<String, Set<String>> some, Map<String, Set<String>> others) {
    return some.entrySet().stream()
        .allMatch(
            lacking ->
                others.getOrDefault(lacking.getKey(), Set.of()).containsAll(lacking.getValue()));
  }

  private static Map<String, Set<String>> inBoth(
      Map<String, Set<String>> some, Map<String, Set<String>> others) {
    if (isWithin(some, others)) {
      return some;
    }
    Map<String, Set<String>> both = new TreeMap<>();
    some.forEach(
        (value, members) -> {
          Set<String> common = new HashSet<>(members);
          common.retainAll(others.getOrDefault(value, Set.of()));
          if (!common.isEmpty()) {
            both.put(value, common);
          }
        });
    return both;
  }
}
