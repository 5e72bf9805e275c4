package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.FiringMark;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.roster.Grouping;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides the alerts of one group of members, whose series' groups come and go. One history is kept
 * for all the groups that are not listed, and a group that appears begins with a copy of it.
 */
public final class AlertDeciders {
  /** Of the groups that are not listed, no more are remembered. A large one counts as several. */
  private static final int MAX_REMEMBERED = 10 * Grouping.MAX_GROUPS;

  private static final int CHARACTERS_PER_GROUP = 100;

  /** Far more than the instants that are worked on at once can be apart. */
  private static final int OVERLAP_BEATS = 30;

  private static final class Remembered {
    final AlertDecider decider;
    final int weight;

    /** The latest instant at which the group was listed, or its condition may still have held. */
    long neededAtUs = Long.MIN_VALUE;

    Remembered(Labels labels, AlertDecider decider) {
      this.decider = decider;
      this.weight = 1 + labels.toString().length() / CHARACTERS_PER_GROUP;
    }
  }

  /** The oldest first. */
  private final Map<Labels, Remembered> byLabels = new LinkedHashMap<>();

  private AlertDecider unlisted = new AlertDecider();

  /** The catalog's open episodes, by the labels of their series. */
  private Map<Labels, Episode> episodes = Map.of();

  /** The same for those that only a page shows. */
  private final Map<Labels, Episode> recalled = new TreeMap<>();

  private @Nullable Episode overflow;

  /** Whether a {@link FiringMark} stands for these members. */
  private boolean isMarked;

  /**
   * Takes in an episode that only a page shows, or lets it go, if it is of these members.
   *
   * @param shared the server labels that the members share
   */
  public void recall(Map<String, String> shared, Episode episode, boolean isShown) {
    if (episode.group().entrySet().containsAll(shared.entrySet())) {
      SortedMap<String, String> ofSeries = new TreeMap<>(episode.group());
      ofSeries.keySet().removeAll(shared.keySet());
      recalled.compute(Labels.of(ofSeries), (labels, old) -> isShown ? episode : null);
    }
  }

  /**
   * Takes the open episodes of these members, and the overflow if it stands for them. Each episode
   * has a group in every evaluation from now on.
   */
  void follow(Map<Labels, Episode> open, @Nullable Episode openOverflow) {
    episodes = open;
    if (!recalled.isEmpty()) {
      episodes = new TreeMap<>(recalled);
      episodes.putAll(open);
    }
    overflow = openOverflow;
  }

  void setMarked(boolean isMarked) {
    this.isMarked = isMarked;
  }

  /** The same evaluation, with its alerts decided. */
  Evaluation decide(Query query, Evaluation evaluation, long instantUs, Timetable timetable) {
    BiFunction<AlertDecider, Value, Value> decide =
        (decider, value) ->
            value.withAlert(unlessMarked(decider.decide(query, value, instantUs, timetable)));

    unlisted.follow(null, overflow);
    for (Labels labels : episodes.keySet()) {
      byLabels.computeIfAbsent(
          labels, absent -> new Remembered(labels, new AlertDecider(unlisted)));
    }
    byLabels.forEach((labels, group) -> group.decider.follow(episodes.get(labels), overflow));
    Map<Labels, Remembered> notListed = new LinkedHashMap<>(byLabels);
    List<Value> listed = new ArrayList<>();
    for (Value value : evaluation.values()) {
      notListed.remove(value.labels());
      Remembered group =
          byLabels.computeIfAbsent(
              value.labels(), labels -> new Remembered(labels, new AlertDecider(unlisted)));
      group.neededAtUs = Math.max(group.neededAtUs, instantUs);
      listed.add(decide.apply(group.decider, value));
    }
    Value rest = evaluation.rest();
    if (rest == null) {
      // Nothing can be said of these members, if they have groups of series at all.
      Result unknown = evaluation.result().withAlert(AlertDecision.UNKNOWN);
      List<Value> hidden =
          episodes.keySet().stream()
              .filter(notListed::containsKey)
              .map(labels -> new Value(labels, unknown, null))
              .toList();
      return evaluation.decided(listed, hidden, null);
    }

    if (notListed.entrySet().stream()
            .filter(group -> !episodes.containsKey(group.getKey()))
            .mapToInt(group -> group.getValue().weight)
            .sum()
        > MAX_REMEMBERED) {
      forgetTheNewest(notListed);
    }

    // A group that has gone keeps its own history for one window, because the shared history says
    // nothing of the beats at which it was listed.
    long forUs = requireNonNull(query.alert()).forUs();
    long forgetBeforeUs = instantUs - forUs - OVERLAP_BEATS * timetable.beatUs();
    boolean onlyOfMissing = areOnlyOfMissing(query.expression(), rest);
    List<Value> gone = new ArrayList<>();
    notListed.forEach(
        (labels, group) -> {
          if (group.decider.mayStillHold()) {
            group.neededAtUs = Math.max(group.neededAtUs, instantUs);
          }
          if (group.neededAtUs < forgetBeforeUs || (forUs == 0 && !group.decider.hasHeld())) {
            byLabels.remove(labels);
          } else {
            gone.add(decide.apply(group.decider, valueOfGone(labels, rest, onlyOfMissing)));
          }
        });
    return evaluation.decided(listed, gone, decide.apply(unlisted, rest));
  }

  private AlertDecision unlessMarked(AlertDecision decision) {
    return isMarked && decision.state() == AlertState.CLEAR && decision.basis() == Basis.REPORTED
        ? AlertDecision.UNKNOWN
        : decision;
  }

  /**
   * A flood of new groups must not make older alerts forgotten. The shared history starts again,
   * since it says nothing of the beats at which the forgotten groups were listed.
   */
  private void forgetTheNewest(Map<Labels, Remembered> notListed) {
    int weight = 0;
    for (Labels labels : List.copyOf(notListed.keySet())) {
      weight += requireNonNull(notListed.get(labels)).weight;
      if (weight > MAX_REMEMBERED / 2 && !episodes.containsKey(labels)) {
        notListed.remove(labels);
        byLabels.remove(labels);
      }
    }
    unlisted = new AlertDecider();
    unlisted.follow(null, overflow);
  }

  /** Whether each group is one server's, and the condition fails of all that reported. */
  static boolean areOnlyOfMissing(Expression expression, Value rest) {
    return rest.condition() != null
        && rest.condition().overReported() == Truth.FALSE
        && expression.formula().parts().filter(Formula.Leaf.class::isInstance).count() == 1
        && !expression.replacedLabels().contains(Schema.INSTANCE);
  }

  /** A server that has reported speaks for its own groups, however many others are missing. */
  private static Value valueOfGone(Labels labels, Value rest, boolean onlyOfMissing) {
    String server = labels.toMap().get(Schema.INSTANCE);
    boolean isShownGone =
        onlyOfMissing && server != null && !rest.result().coverage().missing().mayInclude(server);
    return new Value(labels, rest.result(), isShownGone ? Condition.FALSE : rest.condition());
  }
}
