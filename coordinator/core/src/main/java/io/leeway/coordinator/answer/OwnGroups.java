package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;

import io.leeway.model.formula.Formula;
import io.leeway.model.formula.GroupAggregate;
import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.formula.Join;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Leaders;
import io.leeway.model.formula.Ranking;
import io.leeway.model.formula.SetOperation;
import io.leeway.model.formula.Truth;
import io.leeway.model.formula.Vector;
import io.leeway.model.query.Alert;
import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.protocol.expression.Matching.Cardinality;
import io.leeway.protocol.expression.Operator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Shows that an alert's condition fails for the groups of servers that have reported, whatever the
 * missing members have. Each part of the rule that can give such a group is evaluated by itself: a
 * term that only its own server adds to is read as it was reported, and any other over all members.
 */
public final class OwnGroups {
  private final Query query;
  private final List<TermResult> terms;
  private final MissingMembers missing;
  private @Nullable List<Vector> branches;

  public OwnGroups(Query query, List<TermResult> terms, MissingMembers missing) {
    this.query = query;
    this.terms = terms;
    this.missing = missing;
  }

  public static boolean mayNameInstances(Formula formula) {
    return formula.labels().contains(Schema.INSTANCE) || Labels.areOpen(formula.labels());
  }

  public boolean certainlyFails(Labels group) {
    String instance = group.get(Schema.INSTANCE);
    if (instance.isEmpty() || !missing.areAllListed() || mayBeOfMissing(instance)) {
      return false;
    }
    if (branches == null) {
      List<Operand> operands = Operand.ofAll(terms, query.expression());
      branches =
          branchesOf(query.expression().formula()).map(one -> evaluate(one, operands)).toList();
    }
    Alert alert = requireNonNull(query.alert());
    return branches.stream().allMatch(branch -> alert.holdsOf(branch.get(group)) == Truth.FALSE);
  }

  private boolean mayBeOfMissing(String instance) {
    return query.expression().replacedLabels().contains(Schema.INSTANCE)
        || missing.mayInclude(instance);
  }

  /** The right side of {@code and} or {@code unless} adds no groups. */
  private static Stream<Formula> branchesOf(Formula formula) {
    if (!mayNameInstances(formula)) {
      return Stream.empty();
    } else if (formula instanceof SetOperation set) {
      return set.operator() == Operator.OR
          ? Stream.concat(branchesOf(set.left()), branchesOf(set.right()))
          : branchesOf(set.left());
    }
    return Stream.of(formula);
  }

  private Vector evaluate(Formula branch, List<Operand> operands) {
    List<Formula> shared = sharedPartsOf(branch, /* mayRank= */ true).toList();
    List<Vector> vectors =
        IntStream.range(0, operands.size())
            .mapToObj(
                term ->
                    shared.stream().anyMatch(part -> part.reads(term))
                        ? operands.get(term).overAll()
                        : operands.get(term).overReported())
            .toList();
    return branch.evaluate(
        new Formula.Inputs(vectors, terms.get(0).instantUs(), Evaluation.meterToSuppose()));
  }

  /**
   * Returns the parts through which other servers can add to a server's group, or change its value.
   *
   * @param mayRank whether a ranking here can only take the group away, by putting others first
   */
  private static Stream<Formula> sharedPartsOf(Formula part, boolean mayRank) {
    if (!mayNameInstances(part)
        || part instanceof SetOperation
        || part instanceof Ranking
        || (part instanceof Leaders && !mayRank)
        || (part instanceof GroupAggregate over && !over.by().keeps(Schema.INSTANCE))) {
      return Stream.of(part);
    } else if (part instanceof Join join && !join.matching().on().keeps(Schema.INSTANCE)) {
      Cardinality cardinality = join.matching().cardinality();
      if (cardinality == Cardinality.ONE_TO_ONE
          || join.matching().copied().contains(Schema.INSTANCE)) {
        return Stream.of(part);
      }
      return cardinality == Cardinality.GROUP_LEFT
          ? Stream.concat(sharedPartsOf(join.left(), mayRank), Stream.of(join.right()))
          : Stream.concat(Stream.of(join.left()), sharedPartsOf(join.right(), mayRank));
    }
    boolean combinesGroups =
        part instanceof Leaders
            || part instanceof GroupAggregate
            || part instanceof HistogramQuantile;
    return part.operands().stream()
        .flatMap(operand -> sharedPartsOf(operand, mayRank && !combinesGroups));
  }
}
