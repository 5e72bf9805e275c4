package io.leeway.relay.expression;

import io.leeway.link.ExpressionPlan;
import io.leeway.link.ExpressionPlan.Request;
import io.leeway.link.evidence.ExpressionDigest.Question;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.KeyValidator;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A plan's requests by group, and its expressions by source. */
final class PlanIndex {
  private final Map<Positions, Map<Question, Listing>> groups = new LinkedHashMap<>();
  private final List<EncodedExpression> expressions = new ArrayList<>();
  private final Map<Long, Integer> indexById = new LinkedHashMap<>();

  private final Map<Long, KeyValidator> validators = new HashMap<>();

  /** By source, the indexes of its expressions. */
  private final BitSet[] bySource;

  PlanIndex(ExpressionPlan plan, int sources, @Nullable PlanIndex previous) {
    this.bySource = new BitSet[sources];
    for (int source = 0; source < sources; source++) {
      bySource[source] = new BitSet();
    }
    plan.requests().forEach(this::add);
    for (EncodedExpression expression : expressions) {
      KeyValidator known = previous == null ? null : previous.validatorOf(expression.id());
      validators.computeIfAbsent(expression.id(), id -> known == null ? decode(expression) : known);
    }
  }

  /** Null if the expression is not in the plan, or this build cannot read it. */
  @Nullable KeyValidator validatorOf(long expression) {
    return validators.get(expression);
  }

  Map<Positions, Map<Question, Listing>> groups() {
    return groups;
  }

  List<EncodedExpression> expressions() {
    return expressions;
  }

  List<EncodedExpression> expressionsOf(int source) {
    return bySource[source].stream().mapToObj(expressions::get).toList();
  }

  /** Most new plans change only which keys are listed, and so concern no agent. */
  boolean givesTheSameAs(PlanIndex other, int source) {
    return expressions.equals(other.expressions)
        ? bySource[source].equals(other.bySource[source])
        : expressionsOf(source).equals(other.expressionsOf(source));
  }

  int countOf(int source) {
    return bySource[source].cardinality();
  }

  boolean has(int source, Long expression) {
    Integer index = indexById.get(expression);
    return index != null && bySource[source].get(index);
  }

  private void add(Request request) {
    WireReader.require(request.sources().allBelow(bySource.length), "an unknown source");
    long id = request.expression().id();
    groups
        .computeIfAbsent(request.sources(), first -> new LinkedHashMap<>())
        .merge(new Question(id, request.combination()), request.listing(), Listing::and);
    int index = indexById.computeIfAbsent(id, first -> expressions.size());
    if (index == expressions.size()) {
      expressions.add(request.expression());
    }
    request.sources().stream()
        .filter(source -> countOf(source) < EncodedReadings.MAX_EXPRESSIONS)
        .forEach(source -> bySource[source].set(index));
  }

  private static @Nullable KeyValidator decode(EncodedExpression expression) {
    try {
      return new KeyValidator(expression.decode());
    } catch (MalformedMessageException e) {
      return null;
    }
  }
}
