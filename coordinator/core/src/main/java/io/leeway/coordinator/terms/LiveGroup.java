package io.leeway.coordinator.terms;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.Operand;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.evidence.GroupQuery;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Sensitivity;
import io.leeway.model.formula.Vector;
import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.metric.Threshold;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Pick;
import io.leeway.model.query.Query;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.datagram.HalfWidth;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Stream;

/** One value that a query keeps: a group of its members, or without {@code by} all of them. */
public final class LiveGroup implements Certifier.Group {
  /**
   * Planning is charged to no token, so it may take only so many steps for each key of a query's
   * terms.
   */
  private static final long PLANNING_STEPS_PER_KEY = 500;

  /** A term that is quiet keeps about this share of a query's width, in case it wakes. */
  private static final double LEAST_CLAIM = 0.03;

  private final LiveQuery query;
  private final SortedMap<String, String> labels;
  private final Expression expression;
  private final List<LiveTerm> terms;
  private final boolean isSharing;
  private final GroupQuery groupQuery = new GroupQuery();

  LiveGroup(
      LiveQuery query,
      SortedMap<String, String> labels,
      Expression expression,
      List<LiveTerm> terms,
      boolean isSharing) {
    this.isSharing = isSharing;
    this.expression = expression;
    this.query = query;
    this.labels = labels;
    this.terms = terms;
  }

  public Expression expression() {
    return expression;
  }

  public LiveQuery query() {
    return query;
  }

  @Override
  public SortedMap<String, String> labels() {
    return labels;
  }

  /** In the order of the expression's. */
  @Override
  public List<LiveTerm> terms() {
    return terms;
  }

  @Override
  public GroupQuery groupQuery() {
    return groupQuery;
  }

  @Override
  public boolean isSharing() {
    return isSharing;
  }

  /** Returns the keys that it reads of a shared term. */
  Stream<Key> keysPickedFrom(LiveTerm term) {
    return expression.picks().values().stream()
        .filter(pick -> pick.shared().equals(term.term()))
        .map(Pick::key);
  }

  /**
   * Returns what the query's bound allows each of a term's latest values. It allows nothing until
   * all the query's terms have had a result, or if working it out takes too long.
   */
  Map<Key, HalfWidth> allowancesOf(LiveTerm term) {
    Query asked = query.standing().query();
    TermResult latest = requireNonNull(term.statistics().latest());
    Range only = latest.reportedValue();
    if (terms.size() == 1
        && expression.formula() instanceof Formula.Leaf
        && !term.hasKeys()
        && only != null
        && !only.isOpen()) {
      return Map.of(Key.NONE, allowanceOfAggregate(only.middle(), latest.summary().reporting()));
    } else if (isSharing || !Sensitivity.isCheap(expression.formula())) {
      return Map.of();
    }
    List<Vector> values = new ArrayList<>(terms.size());
    long keys = 0;
    for (int index = 0; index < terms.size(); index++) {
      TermResult result = terms.get(index).trimLatest();
      values.add(
          result == null
              ? Vector.EMPTY
              : Operand.of(result, expression, index).overReported().atMiddles());
      keys += 1 + values.get(index).size();
    }
    WorkMeter meter = new WorkMeter(PLANNING_STEPS_PER_KEY * keys);
    try {
      Formula.Inputs inputs = new Formula.Inputs(values, latest.instantUs(), meter);
      Sensitivity sensitivity =
          new Sensitivity(expression.formula(), inputs, value -> allowedWidth(asked, value));
      if (terms.size() > 1) {
        favourNoisyTerms(sensitivity);
      }
      return allowancesOf(term, latest, sensitivity);
    } catch (WorkMeter.Overrun e) {
      return Map.of();
    }
  }

  /** Most queries are one aggregate of some members, which needs no sensitivities. */
  private HalfWidth allowanceOfAggregate(double value, int members) {
    Query asked = query.standing().query();
    int divisor = expression.uses().get(0).aggregate() == Aggregate.AVG ? members : 1;
    Range shown = Range.exactly(value / divisor);
    double width = divisor * allowedWidth(asked, shown);
    return HalfWidth.of(
        Double.isFinite(width) ? width / 2 : 0, value, asked.bound().isRelativeAt(shown));
  }

  /**
   * Shares the width among sums as one sum's is shared among its subjects, by the noise that each
   * adds to the result. The parts stay equal unless every term is a sum whose noise is known.
   */
  private void favourNoisyTerms(Sensitivity sensitivity) {
    double[] claims = new double[terms.size()];
    for (int index = 0; index < claims.length; index++) {
      LiveTerm term = terms.get(index);
      TermResult latest = term.statistics().latest();
      if (latest == null
          || term.question().combination() != Combination.SUM
          || term.term().isOfHistogram()) {
        return;
      }
      KeyedSummary values = latest.overReported();
      double width = 0;
      for (int cell = 0; cell < values.size(); cell++) {
        width += widthOf(index, values.key(cell), latest, sensitivity) / values.size();
      }
      claims[index] =
          (term.statistics().ownDemand() + term.statistics().othersDemand())
              / Math.cbrt(width * width);
    }
    double all = Arrays.stream(claims).sum();
    if (all > 0 && Double.isFinite(all)) {
      sensitivity.shareBy(index -> LEAST_CLAIM + claims[index] / all);
    }
  }

  private double widthOf(int index, Key key, TermResult latest, Sensitivity sensitivity) {
    boolean averages = expression.uses().get(index).aggregate() == Aggregate.AVG;
    return sensitivity.widthOf(index, terms.get(index).term().labelsOf(key.values()))
        * (averages ? latest.summary().reporting() : 1);
  }

  private Map<Key, HalfWidth> allowancesOf(
      LiveTerm term, TermResult latest, Sensitivity sensitivity) {
    Query asked = query.standing().query();
    // A group at zero must not change the kind of every filter, which would lose all their noises.
    boolean isRelative =
        !term.term().isOfHistogram()
            && (asked.bound().absolute() == 0
                || sensitivity.results().stream().allMatch(asked.bound()::isRelativeAt));
    Map<Key, HalfWidth> allowances = new HashMap<>();
    KeyedSummary values = latest.overReported();
    for (int cell = 0; cell < values.size(); cell++) {
      double strictest = Double.POSITIVE_INFINITY;
      for (int index = 0; index < terms.size(); index++) {
        if (terms.get(index) == term) {
          strictest = Math.min(strictest, widthOf(index, values.key(cell), latest, sensitivity));
        }
      }
      allowances.put(
          values.key(cell),
          HalfWidth.of(
              strictest / 2,
              values.range(cell).middle(),
              isRelative && !values.range(cell).isOpen()));
    }
    return allowances;
  }

  /**
   * An alert's value must also stay on its side of the threshold, or it would be probed at every
   * beat.
   */
  private static double allowedWidth(Query query, Range value) {
    Threshold threshold = query.alert() == null ? null : query.alert().threshold();
    double width = query.bound().allowedWidthAround(value);
    return threshold == null
        ? width
        : Math.min(width, Math.abs(value.middle() - threshold.level()));
  }
}
