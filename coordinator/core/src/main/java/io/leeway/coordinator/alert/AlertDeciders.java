package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.answer.AlertDecision;
import io.leeway.coordinator.answer.Condition;
import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.Measurement;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.OwnGroups;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Silence;
import io.leeway.coordinator.answer.Value;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.SetOperation;
import io.leeway.model.formula.Truth;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.GroupOwners;
import io.leeway.model.roster.Grouping;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.Timetable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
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

    /** The last of the {@link #passes} that listed the group. */
    long listedIn;

    Remembered(Labels labels, AlertDecider decider) {
      this.decider = decider;
      this.weight = 1 + labels.toString().length() / CHARACTERS_PER_GROUP;
    }
  }

  /** The oldest first. */
  private final Map<Labels, Remembered> byLabels = new LinkedHashMap<>();

  private AlertDecider unlisted = new AlertDecider();

  private final UnseenBeats unseen = new UnseenBeats();
  private final SilenceOnsets silences = new SilenceOnsets();
  private @Nullable GroupOwners owners;
  private long passes;

  /**
   * Forgets the past of each group that has passed between these members and others. While others
   * answer for a group it is not listed here, which does not show that its condition fails.
   *
   * @param own the server labels that these members share
   */
  void follow(GroupOwners latest, SortedMap<String, String> own) {
    GroupOwners former = owners;
    owners = latest;
    if (former == null || former.hasTheGroupsOf(latest)) {
      return;
    }
    unlisted = new AlertDecider();
    byLabels
        .keySet()
        .removeIf(
            series -> {
              SortedMap<String, String> group = series.toMap();
              group.putAll(own);
              return !Objects.equals(former.ownerOf(group), latest.ownerOf(group));
            });
  }

  /**
   * Returns the same evaluation, with its alerts decided.
   *
   * @param rows the catalog's rows of these members, by the labels of their series. Each has a
   *     group in the result
   * @param hasOverflowed whether any group may have fired without a row of its own
   */
  Evaluation decide(
      Query query,
      Evaluation evaluation,
      Map<Labels, Page> rows,
      boolean hasOverflowed,
      long instantUs,
      Timetable timetable) {
    unseen.follow(evaluation.silence(), instantUs, timetable);
    Evaluation decided = decideEach(query, evaluation, rows, hasOverflowed, instantUs, timetable);
    unseen.release();
    Value rest = evaluation.rest();
    if (rest != null
        && requireNonNull(query.alert()).forUs() > 0
        && Liveness.looksForTheDead(query)) {
      silences.follow(rest.result().coverage().missing(), instantUs);
    }
    return decided;
  }

  private Evaluation decideEach(
      Query query,
      Evaluation evaluation,
      Map<Labels, Page> rows,
      boolean hasOverflowed,
      long instantUs,
      Timetable timetable) {
    boolean seeksHolders = LastHolders.areSoughtFor(query);
    UnaryOperator<Value> byOwnServer = byOwnServers(evaluation);
    BiFunction<AlertDecider, Value, Value> decide =
        (decider, given) -> {
          Page row = decider == unlisted ? null : rows.get(given.labels());
          Value value =
              given.holds() && awaitsMaintenance(row)
                  ? new Value(given.labels(), given.result(), Condition.UNKNOWN)
                  : decider.hasHeld() || rows.containsKey(given.labels())
                      ? byOwnServer.apply(given)
                      : given;
          Long silentUs = silences.onsetUsOf(value.labels().get(Schema.INSTANCE));
          if (silentUs != null && value.holds()) {
            decider.doubtFailuresFrom(silentUs);
          }
          AlertDecision decision =
              decider.decide(query, value, row, unseen, evaluation.silence(), instantUs, timetable);
          return value.withAlert(
              row != null || hasOverflowed || value.holds() || seeksHolders
                  ? new AlertDecision(
                      decision.state(),
                      decision.basis(),
                      decider.findingOn(
                          value,
                          seeksHolders || (row != null && row.isActive()),
                          evaluation.silence()))
                  : decision);
        };
    if (!rows.isEmpty()) {
      rows.forEach((labels, row) -> remember(labels));
    }
    passes++;
    UnaryOperator<Value> decideGiven =
        value -> {
          Remembered group = remember(value.labels());
          group.listedIn = passes;
          group.neededAtUs = Math.max(group.neededAtUs, instantUs);
          return decide.apply(group.decider, value);
        };
    List<Value> listed = new ArrayList<>(evaluation.values().size());
    for (Value value : evaluation.values()) {
      listed.add(decideGiven.apply(value));
    }
    List<Value> gone = new ArrayList<>(evaluation.gone().size());
    for (Value value : evaluation.gone()) {
      gone.add(decideGiven.apply(value));
    }
    Value rest = evaluation.rest();
    Map<Labels, Remembered> notListed = findNotListed();
    if (notListed.isEmpty()) {
      return rest == null
          ? evaluation.decided(listed, List.of(), null)
          : evaluation.decided(listed, gone, decide.apply(unlisted, rest));
    } else if (rest == null) {
      // Nothing can be said of these members, if they have groups of series at all.
      Result unknown = evaluation.result().withAlert(AlertDecision.UNKNOWN);
      List<Value> hidden =
          rows.keySet().stream()
              .filter(notListed::containsKey)
              .map(labels -> new Value(labels, unknown, null))
              .toList();
      return evaluation.decided(listed, hidden, null);
    }

    if (notListed.entrySet().stream()
            .filter(group -> !rows.containsKey(group.getKey()))
            .mapToInt(group -> group.getValue().weight)
            .sum()
        > MAX_REMEMBERED) {
      forgetTheNewest(notListed, rows);
    }

    MissingMembers missing = rest.result().coverage().missing();
    boolean countsSilence = requireNonNull(query.alert()).countsSilence() && !notListed.isEmpty();
    Set<String> silent = countsSilence ? Silence.silentAmong(missing).keySet() : Set.of();

    // A group that has gone keeps its own history for one window, because the shared history says
    // nothing of the beats at which it was listed.
    long forUs = requireNonNull(query.alert()).forUs();
    long forgetBeforeUs = instantUs - forUs - OVERLAP_BEATS * timetable.beatUs();
    Predicate<String> mayBeHidden =
        notListed.isEmpty()
            ? any -> true
            : instancesThatMayHold(query.expression(), rest, evaluation.silence());
    notListed.forEach(
        (labels, group) -> {
          if (rows.containsKey(labels)) {
            group.neededAtUs = Math.max(group.neededAtUs, instantUs);
          }
          if (group.neededAtUs < forgetBeforeUs
              || (forUs == 0 && !group.decider.hasHeld() && !rows.containsKey(labels))) {
            byLabels.remove(labels);
          } else if (countsSilence && !Liveness.maySelect(query, labels)) {
            gone.add(
                decide.apply(group.decider, new Value(labels, rest.result(), Condition.FALSE)));
          } else if (countsSilence
              && rows.containsKey(labels)
              && missing.mayInclude(labels.get(Schema.INSTANCE))) {
            Value target = valueOfMissing(query, labels, rest, silent);
            (listed.size() < TopK.MAX_K ? listed : gone).add(decide.apply(group.decider, target));
          } else if (silent.contains(labels.get(Schema.INSTANCE))) {
            // Until it has a row, it is not known whether the silent server still had this target.
            gone.add(
                decide.apply(group.decider, new Value(labels, rest.result(), Condition.UNKNOWN)));
          } else {
            gone.add(decide.apply(group.decider, valueOfGone(labels, rest, mayBeHidden)));
          }
        });
    return evaluation.decided(listed, gone, decide.apply(unlisted, rest));
  }

  private Remembered remember(Labels labels) {
    Remembered group = byLabels.get(labels);
    if (group == null) {
      group = new Remembered(labels, new AlertDecider(unlisted));
      byLabels.put(labels, group);
    }
    return group;
  }

  private Map<Labels, Remembered> findNotListed() {
    Map<Labels, Remembered> found = Map.of();
    for (Map.Entry<Labels, Remembered> group : byLabels.entrySet()) {
      if (group.getValue().listedIn != passes) {
        found = found.isEmpty() ? new LinkedHashMap<>() : found;
        found.put(group.getKey(), group.getValue());
      }
    }
    return found;
  }

  /** The waiting rows that come here name servers only while those are in maintenance. */
  private static boolean awaitsMaintenance(@Nullable Page row) {
    return row != null && row.phase() == Page.Phase.WAITING && !row.servers().isEmpty();
  }

  /**
   * A flood of new groups must not make older alerts forgotten. The shared history starts again,
   * since it says nothing of the beats at which the forgotten groups were listed.
   */
  private void forgetTheNewest(Map<Labels, Remembered> notListed, Map<Labels, Page> rows) {
    int weight = 0;
    for (Labels labels : List.copyOf(notListed.keySet())) {
      weight += requireNonNull(notListed.get(labels)).weight;
      if (weight > MAX_REMEMBERED / 2 && !rows.containsKey(labels)) {
        notListed.remove(labels);
        byLabels.remove(labels);
      }
    }
    unlisted = new AlertDecider();
  }

  /**
   * Returns a function that decides a group which only other servers' absence leaves unknown. Last
   * values cannot end its page if they are lost, or while a term has no member left.
   */
  private static UnaryOperator<Value> byOwnServers(Evaluation evaluation) {
    Silence silence = evaluation.silence();
    if (silence == null || evaluation.rest() == null || evaluation.coverage().isComplete()) {
      return UnaryOperator.identity();
    }
    OwnGroups own = silence.ownGroups(evaluation.coverage().missing());
    return value -> {
      Condition condition = value.condition();
      boolean isHeldUp =
          condition != null
              && condition.overAll() == Truth.UNKNOWN
              && switch (condition.overTolerated()) {
                case TRUE -> false;
                case FALSE -> true;
                case UNKNOWN -> silence.isAnyTermBlank() || condition.overReported() == Truth.FALSE;
              };
      return isHeldUp && own.certainlyFails(value.labels())
          ? new Value(value.labels(), value.result(), Condition.FALSE)
          : value;
    };
  }

  /** Those are the missing, if each group is one server's, and it fails of all that reported. */
  private static Predicate<String> instancesThatMayHold(
      Expression expression, Value rest, @Nullable Silence silence) {
    MissingMembers missing = rest.result().coverage().missing();
    Set<String> unheard = silence == null ? null : silence.unheard();
    if (unheard != null && expression.formula() instanceof Formula.Leaf leaf && leaf.term() == 0) {
      return server -> unheard.contains(server) || missing.mayInclude(server);
    } else if (expression.replacedLabels().contains(Schema.INSTANCE)
        || rest.condition() == null
        || rest.condition().overReported() != Truth.FALSE
        || !(leavesOf(expression.formula()).size() == 1
            || (silence != null && listsAllThatReported(expression.formula(), silence)))) {
      return any -> true;
    }
    return missing::mayInclude;
  }

  /**
   * Returns whether each group with an instance comes from one term, whose list is whole. The right
   * side of {@code and} or {@code unless} adds no groups.
   */
  private static boolean listsAllThatReported(Formula formula, Silence silence) {
    if (!OwnGroups.mayNameInstances(formula)) {
      return true;
    } else if (formula instanceof SetOperation set) {
      return listsAllThatReported(set.left(), silence)
          && (set.operator() != Operator.OR || listsAllThatReported(set.right(), silence));
    }
    List<Formula.Leaf> leaves = leavesOf(formula);
    return leaves.size() == 1 && silence.hasShortListOf(leaves.get(0).term());
  }

  private static List<Formula.Leaf> leavesOf(Formula formula) {
    return formula
        .parts()
        .filter(Formula.Leaf.class::isInstance)
        .map(Formula.Leaf.class::cast)
        .toList();
  }

  /** A server that has reported speaks for its own groups, however many others are missing. */
  private static Value valueOfGone(Labels labels, Value rest, Predicate<String> mayBeHidden) {
    String server = labels.toMap().get(Schema.INSTANCE);
    boolean isShownGone = server != null && !mayBeHidden.test(server);
    return new Value(labels, rest.result(), isShownGone ? Condition.FALSE : rest.condition());
  }

  /** A missing server's target has no value. It is down only if the server itself is silent. */
  private static Value valueOfMissing(Query query, Labels target, Value rest, Set<String> silent) {
    return new Value(
        target,
        new Measurement(rest.result().coverage(), Range.ALL, null, null, List.of())
            .label(query.bound()),
        silent.contains(target.get(Schema.INSTANCE)) ? Condition.TRUE : Condition.UNKNOWN);
  }
}
