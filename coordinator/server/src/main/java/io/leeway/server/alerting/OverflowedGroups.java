package io.leeway.server.alerting;

import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.Episodes;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Query;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Remembers the groups of one alert that have fired here and have no episode, until they are clear.
 * An overflow does not have their labels, so nothing else could send their pages again.
 */
final class OverflowedGroups {
  /** How long the catalog is given to show what some coordinator has decided. */
  static final Duration WRITE_WAIT = Duration.ofSeconds(10);

  /** No more than this many pages of a query may be undecided in any case. */
  private static final int MAX_GROUPS = 10_000;

  /** A group, and the first and the latest instant at which it was seen to fire. */
  private record Firing(SortedMap<String, String> group, long fromUs, long untilUs) {}

  private final Map<Labels, Firing> byLabels = new TreeMap<>();

  /** Takes the groups that are firing in the alert's answer, and the state of any group in it. */
  void update(
      AlertSnapshot.Entry alert, List<Answer.Group> firing, Function<Labels, AlertState> stateOf) {
    long instantUs = alert.answer().timestampUs();
    byLabels
        .entrySet()
        .removeIf(
            known ->
                isRecordedOrOver(alert, known.getValue())
                    || stateOf.apply(known.getKey()) == AlertState.CLEAR);
    for (Answer.Group group : firing) {
      Labels labels = Labels.of(group.labels());
      Firing known = byLabels.get(labels);
      Firing next = new Firing(group.labels(), known == null ? instantUs : known.fromUs, instantUs);
      if (!isRecordedOrOver(alert, next) && (known != null || byLabels.size() < MAX_GROUPS)) {
        byLabels.put(labels, next);
      }
    }
  }

  /** Returns the episodes that the catalog's overflow is known to stand for. */
  Stream<Episode> episodes(AlertSnapshot.Entry alert) {
    Query query = alert.query().query();
    Episodes.OfQuery recorded = alert.episodes();
    Episode overflow = recorded.openOverflow();
    if (overflow == null) {
      return Stream.empty();
    }
    // An alert without labels has only one group that can have overflowed.
    Stream<Firing> firings =
        query.expression().hasLabels() || !recorded.open().isEmpty()
            ? byLabels.values().stream()
            : Stream.of(
                new Firing(Collections.emptySortedMap(), overflow.firedUs(), overflow.firedUs()));
    return firings
        .filter(firing -> recorded.overflowOf(query, firing.group()) != null)
        .map(firing -> Episode.after(null, firing.group(), firing.fromUs(), overflow.excused()));
  }

  /** A coordinator that knows better may yet undo the overflow's end, so that counts only later. */
  private static boolean isRecordedOrOver(AlertSnapshot.Entry alert, Firing firing) {
    Episodes.OfQuery recorded = alert.episodes();
    Episode own = recorded.get(Labels.of(firing.group()));
    Episode overflow = recorded.overflow();
    return (own != null && own.endedUs() > firing.untilUs())
        || (overflow != null
            && overflow.lastEndUs() > firing.untilUs()
            && overflow.lastEndUs() < alert.answer().timestampUs() - WRITE_WAIT.toNanos() / 1_000
            && recorded.overflowOf(alert.query().query(), firing.group()) == null);
  }
}
