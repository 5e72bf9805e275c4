package io.leeway.coordinator.explain;

import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Operand;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.coordinator.answer.TermSummary;
import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Sensitivity;
import io.leeway.model.formula.Vector;
import io.leeway.model.keyed.Combiner;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Listing;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Bound;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** The measured members of one of a query's groups, and the values that their readings give. */
final class MeasuredGroup {
  /**
   * One term of the group, under some bound.
   *
   * @param value its result, or the last leader of a ranking
   * @param width how wide the bound allows that value to be
   */
  record Budget(Reduction reduction, List<MeasuredMember> members, double value, double width) {}

  private final Expression expression;
  private final List<List<MeasuredMember>> byTerm;
  private final List<KeyedSummary> results = new ArrayList<>();
  private final List<Vector> operands = new ArrayList<>();

  MeasuredGroup(Expression expression, List<List<MeasuredMember>> byTerm) {
    this.expression = expression;
    this.byTerm = byTerm;
    for (int term = 0; term < byTerm.size(); term++) {
      Reduction reduction = expression.terms().get(term).reduction();
      int size = byTerm.get(term).size();
      KeyedSummary values = size == 0 ? KeyedSummary.EMPTY : reduce(reduction, byTerm.get(term));
      TermSummary summary =
          new TermSummary(size, reduction.combination(), values, Double.NaN, true, List.of());
      TermResult result =
          new TermResult(0, size, summary, MissingMembers.NONE, true, values, values);
      results.add(values);
      operands.add(Operand.of(result, expression, term).overAll());
    }
  }

  /** Shares a bound among the terms that have members, as the planner would. */
  List<Budget> budgets(Bound bound) {
    Sensitivity sensitivity = sensitivity(operands.stream().map(Vector::atMiddles).toList(), bound);
    List<Budget> budgets = new ArrayList<>();
    for (int index = 0; index < byTerm.size(); index++) {
      Term term = expression.terms().get(index);
      List<KeyedValue> values = results.get(index).listed();
      if (!values.isEmpty()) {
        int direction = term.reduction().combination().direction();
        KeyedValue last =
            Collections.min(
                values, Comparator.comparingDouble(value -> direction * value.range().middle()));
        List<MeasuredMember> members = byTerm.get(index);
        boolean averages = expression.uses().get(index).aggregate() == Aggregate.AVG;
        double width = sensitivity.widthOf(index, term.labelsOf(last.key().values()));
        budgets.add(
            new Budget(
                term.reduction(),
                members,
                last.range().middle(),
                width * (averages ? members.size() : 1)));
      }
    }
    return budgets;
  }

  /** Readings involve no filters, so any width that they leave comes from clock error. */
  double clockShare(Bound bound) {
    double most = 0;
    for (Range value : sensitivity(operands, bound).results()) {
      double allowed = bound.allowedWidth(value);
      if (!value.isExact() && !value.isOpen()) {
        most = Math.max(most, allowed == 0 ? 1 + value.width() : value.width() / allowed);
      }
    }
    return most;
  }

  private Sensitivity sensitivity(List<Vector> terms, Bound bound) {
    return new Sensitivity(
        expression.formula(), new Formula.Inputs(terms, 0), bound::allowedWidthAround);
  }

  private static KeyedSummary reduce(Reduction reduction, List<MeasuredMember> members) {
    if (reduction instanceof Quantile quantile) {
      int rank = Math.max(1, (int) Math.ceil(quantile.q().doubleValue() * members.size()));
      double[] lows = members.stream().mapToDouble(one -> one.reading().lo()).sorted().toArray();
      double[] highs = members.stream().mapToDouble(one -> one.reading().hi()).sorted().toArray();
      return KeyedSummary.of(KeyedValue.of(Key.NONE, lows[rank - 1], highs[rank - 1]));
    }
    Combiner combiner = new Combiner(reduction.combination());
    for (MeasuredMember member : members) {
      Range part = reduction.contributionOf(member.reading());
      combiner.addServer(member.id(), List.of(KeyedValue.of(Key.NONE, part.lo(), part.hi())));
    }
    return combiner.summary(reduction instanceof TopK top ? Listing.of(top.k()) : Listing.ALL);
  }
}
