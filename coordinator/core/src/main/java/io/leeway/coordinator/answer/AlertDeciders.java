package io.leeway.coordinator.answer;

import io.leeway.model.formula.Labels;
import io.leeway.model.query.Alert;
import io.leeway.model.roster.Grouping;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/**
 * Decides the alerts of one group of members, whose series' groups come and go. One history is kept
 * for all the groups that are not listed, and a group that appears begins with a copy of it.
 */
public final class AlertDeciders {
  /** Beyond this, all history is dropped, and the alerts are unknown for one window. */
  private static final int MAX_REMEMBERED = 10 * Grouping.MAX_GROUPS;

  /** Far more than the instants that are worked on at once can be apart. */
  private static final int OVERLAP_BEATS = 30;

  private static final class Remembered {
    final AlertDecider decider;
    long lastListedUs = Long.MIN_VALUE;

    Remembered(AlertDecider decider) {
      this.decider = decider;
    }
  }

  private final Map<Labels, Remembered> byLabels = new HashMap<>();
  private AlertDecider unlisted = new AlertDecider();

  /** The same evaluation, with its alerts decided. */
  Evaluation decide(Alert alert, Evaluation evaluation, long instantUs, Timetable timetable) {
    if (byLabels.size() > MAX_REMEMBERED) {
      byLabels.clear();
      unlisted = new AlertDecider();
    }
    BiFunction<AlertDecider, Value, Value> decide =
        (decider, value) ->
            value.withAlert(decider.decide(alert.forUs(), value.condition(), instantUs, timetable));

    Map<Labels, Remembered> gone = new HashMap<>(byLabels);
    List<Value> decided = new ArrayList<>();
    for (Value value : evaluation.values()) {
      gone.remove(value.labels());
      Remembered group =
          byLabels.computeIfAbsent(
              value.labels(), labels -> new Remembered(new AlertDecider(unlisted)));
      group.lastListedUs = Math.max(group.lastListedUs, instantUs);
      decided.add(decide.apply(group.decider, value));
    }
    Value rest = evaluation.rest();
    if (rest == null) {
      return evaluation.with(decided, null);
    }

    // A group that has gone keeps its own history for one window, because the shared history says
    // nothing of the beats at which it was listed.
    long forgetBeforeUs = instantUs - alert.forUs() - OVERLAP_BEATS * timetable.beatUs();
    List<AlertDecision> others = new ArrayList<>();
    gone.forEach(
        (labels, group) -> {
          if (alert.forUs() == 0 || group.lastListedUs < forgetBeforeUs) {
            byLabels.remove(labels);
          } else {
            others.add(decide.apply(group.decider, rest).alert());
          }
        });
    others.add(decide.apply(unlisted, rest).alert());
    return evaluation.with(decided, rest.withAlert(AlertDecision.ofGroups(others)));
  }
}
