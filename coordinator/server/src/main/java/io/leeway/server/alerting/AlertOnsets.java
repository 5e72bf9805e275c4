package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.coordinator.answer.Notice;
import io.leeway.server.series.LabelOrder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers since when this coordinator has found each group of each alert firing or unknown. One
 * thread gives it answers, and any may ask.
 */
public final class AlertOnsets implements AnswerListener {
  /** As in Alertmanager, being unknown for a while does not restart a firing alert. */
  record Onset(@Nullable Long firingUs, @Nullable Long unknownUs) {
    static final Onset NONE = new Onset(null, null);

    Onset after(AlertState state, long timestampUs) {
      if (state == AlertState.FIRING) {
        return new Onset(firingUs == null ? timestampUs : firingUs, null);
      }
      return new Onset(firingUs, unknownUs == null ? timestampUs : unknownUs);
    }
  }

  /** By query, and then by the group's labels. */
  private final Map<String, Map<Map<String, String>, Onset>> onsets = new ConcurrentHashMap<>();

  /** Its firing and unknown groups. The whole answer stands in if no group shows its state. */
  static List<Answer.Group> groupsNotClear(Answer answer) {
    List<Answer.Group> groups =
        Stream.concat(answer.groups().stream(), answer.unlisted().gone().stream())
            .filter(group -> isActive(group.result().alert()))
            .toList();
    return groups.isEmpty() && isActive(answer.result().alert())
        ? List.of(new Answer.Group(Collections.emptySortedMap(), answer.result()))
        : groups;
  }

  @Override
  public void onAnswers(List<Answer> answers) {
    for (Answer answer : answers) {
      if (isActive(answer.result().alert())) {
        onsets.put(answer.query(), onsetsAfter(answer));
      } else {
        onsets.remove(answer.query());
      }
    }
  }

  @Override
  public void onNotice(Notice notice) {}

  @Override
  public void onDeleted(String query) {
    onsets.remove(query);
  }

  Onset of(String query, Map<String, String> group) {
    return onsets.getOrDefault(query, Map.of()).getOrDefault(group, Onset.NONE);
  }

  /** An answer without groups, as when it is unavailable, does not end those that were known. */
  private Map<Map<String, String>, Onset> onsetsAfter(Answer answer) {
    Map<Map<String, String>, Onset> next = LabelOrder.newMap();
    if (answer.groups().isEmpty()) {
      next.putAll(onsets.getOrDefault(answer.query(), Map.of()));
    }
    for (Answer.Group group : groupsNotClear(answer)) {
      Onset before = of(answer.query(), group.labels());

      next.put(
          group.labels(),
          before.after(requireNonNull(group.result().alert()), answer.timestampUs()));
    }
    return next;
  }

  private static boolean isActive(@Nullable AlertState state) {
    return state == AlertState.FIRING || state == AlertState.UNKNOWN;
  }
}
