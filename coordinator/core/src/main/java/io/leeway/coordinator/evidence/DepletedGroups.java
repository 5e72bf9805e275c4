package io.leeway.coordinator.evidence;

import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.LostSeries.Held;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.GroupAggregate;
import io.leeway.model.formula.HistogramCells;
import io.leeway.model.formula.Leaders;
import io.leeway.model.formula.Ranking;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.metric.Threshold;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.UnaryOperator;

/**
 * Says what else one term's groups may be, if they lack more holders than a query tolerates. The
 * missing holders may have stopped, or may only be cut off. A tolerance covers such a group only
 * where the query's result is the same either way.
 */
record DepletedGroups(Query query, int index, TermResult result, Held held, LostSeries lost) {
  /** This label names a service, however few servers run it. */
  private static final List<String> JOB = List.of("job");

  /** Returns whether one group of a term can decide a result that is over several. */
  static boolean canDecide(Expression expression, int index) {
    return mayShareGroups(expression.terms().get(index))
        && expression.parts().stream()
            .filter(DepletedGroups::singlesOutGroups)
            .anyMatch(part -> part.reads(index));
  }

  /** Returns whether the query could show that a sum has fallen to nothing with its holders. */
  boolean mindsEmptySums() {
    return term().reduction() == Reduction.SUM
        && hasLastingGroups()
        && (canDecide(query.expression(), index) || mayFireOnAFall());
  }

  /** Returns whether a group that has gone with its only holder could decide the result. */
  boolean mindsLoneHolders() {
    return hasLastingGroups() && canDecide(query.expression(), index);
  }

  /** Returns the term's result with a sum of 0 for each group that has lost all its holders. */
  TermResult ifStopped() {
    if (lost.byKey().isEmpty() || !mindsEmptySums()) {
      return result;
    }
    List<KeyedValue> zeros =
        lost.emptiedIn(held).stream().map(key -> KeyedValue.of(key, 0, 0)).toList();
    return with(List.of(new KeyedSummary(zeros, null)));
  }

  /**
   * Returns the term's result with the missing holders of those groups as they were last heard.
   *
   * @param emptied the last values of the groups that have lost all their holders
   */
  TermResult ifCutOff(List<KeyedSummary> records, Map<Key, KeyedValue> emptied) {
    SortedMap<Key, Integer> unrecorded =
        lost.beyond(query.tolerance(), held, !lost.emptiedIn(held).isEmpty() && mindsLoneHolders());
    if (unrecorded.isEmpty() || !canDecide(query.expression(), index)) {
      return result;
    }
    UnaryOperator<Key> groupOf =
        term().isOfHistogram() ? HistogramCells::histogramOf : UnaryOperator.identity();
    List<KeyedSummary> added = new ArrayList<>();
    for (KeyedSummary all : records) {
      List<KeyedValue> some =
          all.listed().stream()
              .filter(one -> unrecorded.containsKey(groupOf.apply(one.key())))
              .toList();
      some.forEach(one -> unrecorded.computeIfPresent(one.key(), (key, count) -> count - 1));
      added.add(new KeyedSummary(some, null));
    }
    if (!term().isOfHistogram()) {
      added.add(standInsFor(unrecorded, emptied));
    }
    return with(added);
  }

  /**
   * A holder with no record is taken to be like its emptied group's last, or those of the foremost
   * group.
   */
  private KeyedSummary standInsFor(SortedMap<Key, Integer> holders, Map<Key, KeyedValue> emptied) {
    Combination how = term().reduction().combination();
    double foremost =
        result.overReported().listed().stream()
            .filter(group -> !group.range().isOpen())
            .map(this::valueOfEachHolder)
            .max(
                Comparator.comparingDouble(
                    one -> how.adds() ? Math.abs(one) : how.direction() * one))
            .orElse(0.0);
    List<KeyedValue> values = new ArrayList<>();
    holders.forEach(
        (key, count) -> {
          if (count > 0) {
            KeyedValue last = emptied.get(key);
            double each =
                last == null || last.range().isOpen() ? foremost : valueOfEachHolder(last);
            double value = how.adds() ? count * each : each;
            values.add(new KeyedValue(key, value, value, count, count));
          }
        });
    return new KeyedSummary(values, null);
  }

  private double valueOfEachHolder(KeyedValue group) {
    boolean adds = term().reduction().combination().adds();
    return group.range().middle() / (adds ? Math.max(1, group.possibly()) : 1);
  }

  private TermResult with(List<KeyedSummary> added) {
    if (added.stream().allMatch(some -> some.size() == 0)) {
      return result;
    }
    Combiner all = new Combiner(term().reduction().combination());
    all.add(result.overReported());
    added.forEach(all::add);
    return result.withReported(all.uncut());
  }

  /** Returns whether the groups are like services, and not like pods that go with their servers. */
  private boolean hasLastingGroups() {
    return held.hasGroups()
        && mayShareGroups(term())
        && (term().keys().equals(JOB) || !held.areGroupsOfEachServer());
  }

  private Term term() {
    return query.expression().terms().get(index);
  }

  private boolean mayFireOnAFall() {
    if (query.alert() == null) {
      return false;
    }
    Threshold threshold = query.alert().threshold();
    return threshold == null
        || !threshold.isUpward()
        || !(query.expression().formula() instanceof Formula.Leaf);
  }

  private static boolean mayShareGroups(Term term) {
    return !(term.reduction() instanceof TopK) && !term.keys().contains(Schema.INSTANCE);
  }

  private static boolean singlesOutGroups(Formula formula) {
    if (!(formula instanceof GroupAggregate aggregate)) {
      return formula instanceof Ranking || formula instanceof Leaders;
    }
    return switch (aggregate.function()) {
      case MAX, MIN, STDDEV, STDVAR -> true;
      case SUM, AVG, COUNT, GROUP -> formula.parts().anyMatch(Formula::isComparison);
    };
  }
}
