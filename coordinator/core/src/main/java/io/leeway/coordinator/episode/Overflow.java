package io.leeway.coordinator.episode;

import static io.leeway.coordinator.episode.QueryEpisodes.isBefore;
import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Query;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Works out how an answer changes a query's overflow, the one episode of all its groups that fired
 * and found no room for their own. Nothing says which they were, so it stands for every group that
 * has no open episode, and ends when all of those are clear at once.
 */
final class Overflow {
  private Overflow() {}

  /**
   * Returns the overflow that should replace the recorded one, or null if that should stay.
   *
   * @param refused the episodes that this coordinator would begin, if there were room
   */
  static @Nullable Episode next(
      Query query, Answer answer, Episodes.OfQuery recorded, List<Episode> refused) {
    Episode open = recorded.openOverflow();
    if ((open == null && refused.isEmpty()) || answer.reason() == Reason.CATALOG_UNCONFIRMED) {
      return null;
    }
    Map<Labels, Answer.Group> groups = QueryEpisodes.groupsOf(query, answer);
    Set<String> holders = new HashSet<>();
    for (Episode episode : refused) {
      Answer.Group group = groups.get(episode.labels());
      Result result = group == null ? answer.result() : group.result();
      result.coverage().missing().besides(episode.excused()).forEach(holders::add);
    }
    if (open == null) {
      return begin(recorded.overflow(), refused, holders, answer);
    }
    Episode ended = refused.isEmpty() ? end(open, recorded, groups, answer) : null;
    return ended == null ? narrow(open, holders, answer) : ended;
  }

  private static @Nullable Episode begin(
      @Nullable Episode ended, List<Episode> refused, Set<String> holders, Answer answer) {
    long instantUs = answer.timestampUs();
    // An end has shown that a firing is over if it is later, and overlooked none of its holders.
    if (ended != null
        && refused.stream().noneMatch(it -> isBefore(ended.endedUs(), it.firedUs() + 1, instantUs))
        && ended.excused().values().stream().allMatch(ids -> Collections.disjoint(ids, holders))) {
      return null;
    }
    MissingMembers missing = answer.result().coverage().missing();
    Map<String, Set<String>> excused =
        missing.count() > QueryEpisodes.MAX_EXCUSED
            ? Map.of()
            : without(holders, missing.byValue());
    return Episode.after(ended, Collections.emptySortedMap(), instantUs, excused);
  }

  private static @Nullable Episode narrow(Episode open, Set<String> holders, Answer answer) {
    long instantUs = answer.timestampUs();
    Map<String, Set<String>> excused = without(holders, open.excused());
    if (isBefore(open.firedUs(), instantUs + 1, instantUs)) {
      excused = QueryEpisodes.stillMissing(excused, answer.result());
    }
    return excused.equals(open.excused()) ? null : open.excusing(excused);
  }

  private static @Nullable Episode end(
      Episode open, Episodes.OfQuery recorded, Map<Labels, Answer.Group> groups, Answer answer) {
    if (QueryEpisodes.hidesGroups(answer) && !QueryEpisodes.hasNoMembers(Labels.NONE, answer)) {
      return null;
    }
    List<Result> results = new ArrayList<>();
    answer.unlisted().others().forEach(others -> results.add(others.result()));
    groups.forEach(
        (labels, group) -> {
          if (standsFor(open, recorded.open().get(labels))) {
            results.add(group.result());
          }
        });
    long endUs = answer.timestampUs();
    Map<String, Set<String>> overlooked = Map.of();
    for (Result result : results) {
      if (result.alert() != AlertState.CLEAR) {
        return null;
      }
      AlertDecision.Failure failure = requireNonNull(result.alertDecision()).failure();
      if (failure != null) {
        if (failure.overflowVersion() != open.version()) {
          return null;
        }
        endUs = Math.min(endUs, failure.atUs());
        overlooked = open.excused();
      }
    }
    return isBefore(open.firedUs(), endUs, answer.timestampUs())
        ? open.endedAt(endUs, overlooked)
        : null;
  }

  /** A group's own episode takes over from the overflow, unless it had to leave out its list. */
  private static boolean standsFor(Episode overflow, @Nullable Episode own) {
    return own == null || (own.omitsExcused() && own.firedUs() >= overflow.firedUs());
  }

  private static Map<String, Set<String>> without(
      Set<String> holders, Map<String, Set<String>> excused) {
    Map<String, Set<String>> rest = new TreeMap<>();
    excused.forEach(
        (value, members) -> {
          Set<String> others = new HashSet<>(members);
          others.removeAll(holders);
          if (!others.isEmpty()) {
            rest.put(value, others);
          }
        });
    return rest;
  }
}
