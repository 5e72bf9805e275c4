package io.leeway.model.query;

import io.leeway.model.metric.Threshold;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.model.query.Syntax.Zero;
import io.leeway.protocol.expression.Operator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Says where a count of series that all fail their test is 0. PromQL has no result there. Leeway
 * shows the 0 as a value, but never lets it decide a comparison or which groups there are, unless
 * the query says {@code count_or_zero}.
 */
final class ZeroCounts {
  private static final List<Aggregate> UNMOVED_BY_ZEROS =
      List.of(Aggregate.SUM, Aggregate.MAX, Aggregate.TOPK);

  private ZeroCounts() {}

  /** Marks each count whose zero could change the outcome of a comparison, or fire an alert. */
  static Syntax markCompared(Syntax syntax, boolean isAlert) {
    boolean firesOnAnyValue = isAlert && !Shapes.isCondition(syntax);
    List<Integer> compared =
        (firesOnAnyValue ? aggregatesIn(syntax) : comparedParts(syntax))
            .map(Syntax::column)
            .toList();
    return marked(
        syntax,
        count -> count.zero() == Zero.SHOWN && compared.contains(count.column()),
        Zero.COMPARED);
  }

  /** Gives a mark to the chosen counts of conditions. */
  static Syntax marked(Syntax syntax, Predicate<Reduce> isChosen, Zero mark) {
    return syntax.rewritten(
        part ->
            part instanceof Reduce count && isOfCondition(count) && isChosen.test(count)
                ? count.with(mark)
                : part);
  }

  /** Returns whether an aggregate can come to a 0 that the expression around it must not see. */
  static boolean areDropped(Reduce reduce, Syntax root, boolean isInnermost) {
    if (!isOfCondition(reduce)) {
      return reduce.aggregate() == Aggregate.COUNT && !isInnermost;
    }
    return switch (reduce.zero()) {
      case KEPT -> false;
      case COMPARED -> true;
      case SHOWN -> partsThatShowZeros(root).noneMatch(reduce::equals);
    };
  }

  private static boolean isOfCondition(Reduce reduce) {
    return reduce.aggregate() == Aggregate.COUNT && Shapes.isCondition(reduce.operand());
  }

  private static Stream<Syntax> comparedParts(Syntax syntax) {
    Threshold threshold = Constants.thresholdOf(syntax);
    if (threshold != null && !threshold.passes(0)) {
      return partsBesideFactors(syntax.operands().get(0));
    } else if (syntax instanceof Infix infix
        && infix.operator().kind() == Operator.Kind.ARITHMETIC
        && Shapes.isCondition(infix)) {
      // The right side decides which of the condition's groups are left.
      return Stream.concat(comparedParts(infix.left()), aggregatesIn(infix.right()));
    }
    return syntax instanceof Infix infix && infix.operator().isComparison()
        ? aggregatesIn(syntax)
        : syntax.operands().stream().flatMap(ZeroCounts::comparedParts);
  }

  /**
   * Leaves out the counts whose zero makes the whole zero, and so fails as an empty result does.
   */
  private static Stream<Syntax> partsBesideFactors(Syntax syntax) {
    if (syntax instanceof Reduce reduce && reduce.aggregate() == Aggregate.COUNT) {
      return aggregatesIn(reduce.operand());
    } else if (syntax instanceof Infix infix && infix.operator() == Operator.DIVIDE) {
      return Stream.concat(partsBesideFactors(infix.left()), aggregatesIn(infix.right()));
    }
    boolean passesZeroOn =
        (syntax instanceof Reduce reduce && UNMOVED_BY_ZEROS.contains(reduce.aggregate()))
            || (syntax instanceof Infix infix && infix.operator() == Operator.MULTIPLY);
    return passesZeroOn
        ? syntax.operands().stream().flatMap(ZeroCounts::partsBesideFactors)
        : aggregatesIn(syntax);
  }

  private static Stream<Syntax> aggregatesIn(Syntax syntax) {
    return syntax.parts().filter(Reduce.class::isInstance);
  }

  private static Stream<Syntax> partsThatShowZeros(Syntax syntax) {
    Stream<Syntax> inner = syntax.operands().stream();
    if (syntax instanceof Reduce reduce) {
      boolean zerosChangeNothing = UNMOVED_BY_ZEROS.contains(reduce.aggregate());
      inner = inner.filter(operand -> zerosChangeNothing && operand instanceof Reduce);
    } else if (syntax instanceof Infix infix && infix.operator().kind() == Operator.Kind.SET) {
      inner = inner.filter(Shapes::isCondition);
    } else if (Shapes.isCallOf(syntax, "absent") || Shapes.isCallOf(syntax, "scalar")) {
      inner = Stream.empty();
    }
    return Stream.concat(Stream.of(syntax), inner.flatMap(ZeroCounts::partsThatShowZeros));
  }
}
