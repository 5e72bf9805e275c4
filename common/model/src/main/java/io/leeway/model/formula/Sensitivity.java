package io.leeway.model.formula;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.function.ToDoubleFunction;

/**
 * Shares the width that a bound allows a formula among its terms' groups, by how strongly each
 * moves the result. It is a first-order rule that guides allocation, and no answer relies on it.
 */
public final class Sensitivity {
  /**
   * The share that is given out where terms are multiplied or divided. The rest is for higher-order
   * effects.
   */
  private static final double MARGIN = 0.9;

  /**
   * A divisor or a factor may be this share of its size wide. Beyond it the rule would not hold.
   */
  private static final double WIDEST_FACTOR = 0.2;

  /** A value that only decides a condition may be this share of its size wide. */
  private static final double CONDITION_SHARE = 0.1;

  /** A group that is behind a ranking's leaders may be as wide as this share of its gap to them. */
  private static final double SHARE_OF_GAP = 0.6;

  private final Formula formula;
  private final Formula.Inputs inputs;
  private final ToDoubleFunction<Range> allowedWidth;
  private final Map<Formula, Vector> results = new IdentityHashMap<>(4);
  private final Vector whole;
  private final List<Map<Labels, Double>> widths = new ArrayList<>();
  private IntToDoubleFunction claims;

  /**
   * Shares out the widths that are allowed to the formula's groups, if its terms have these exact
   * values.
   */
  public Sensitivity(Formula formula, Formula.Inputs inputs, ToDoubleFunction<Range> allowedWidth) {
    this.formula = formula;
    this.inputs = inputs;
    this.allowedWidth = allowedWidth;
    this.whole = resultOf(formula);
    shareBy(term -> 1);
  }

  /**
   * Shares the widths again, so that where terms meet each has a part in proportion to its claim.
   */
  public void shareBy(IntToDoubleFunction claimsOfTerms) {
    claims = claimsOfTerms;
    widths.clear();
    inputs.terms().forEach(term -> widths.add(new HashMap<>(2)));
    Map<Labels, Double> allowed = new HashMap<>(2);
    for (int place = 0; place < whole.size(); place++) {
      Range range = whole.sample(place).range();
      allowed.put(whole.labels(place), range == null ? 0 : allowedWidth.applyAsDouble(range));
    }
    share(formula, allowed);
  }

  /**
   * Returns whether a formula matches no pattern, which can cost any time however few groups it
   * has.
   */
  public static boolean isCheap(Formula formula) {
    boolean isCheap = !(formula instanceof Formula.Relabel relabel) || relabel.pattern().isEmpty();
    for (Formula operand : formula.operands()) {
      isCheap &= isCheap(operand);
    }
    return isCheap;
  }

  /** Returns the values of the formula's groups, where they have any. */
  public List<Range> results() {
    List<Range> ranges = new ArrayList<>(whole.size());
    for (int place = 0; place < whole.size(); place++) {
      Range range = whole.sample(place).range();
      if (range != null) {
        ranges.add(range);
      }
    }
    return ranges;
  }

  /** Returns how wide one of a term's groups may be, in the term's own unit. */
  public double widthOf(int term, Labels group) {
    Double width = widths.get(term).get(group);
    double wanted =
        width == null ? CONDITION_SHARE * sizeOf(inputs.terms().get(term), group) : width;
    return Double.isFinite(wanted) ? Math.abs(wanted) : 0;
  }

  private void share(Formula formula, Map<Labels, Double> allowed) {
    if (formula instanceof Formula.Leaf leaf) {
      allowed.forEach((group, width) -> widths.get(leaf.term()).merge(group, width, Math::min));
    } else if (formula instanceof Ranking ranking) {
      share(ranking.operand(), widenBehindLeaders(ranking, allowed));
    } else if (formula instanceof Arithmetic arithmetic) {
      List<String> onLeft = arithmetic.left().labels();
      List<String> onRight = arithmetic.right().labels();
      List<Join.Pair> pairs = new ArrayList<>(allowed.size());
      allowed
          .keySet()
          .forEach(it -> pairs.add(new Join.Pair(it.only(onLeft), it.only(onRight), it)));
      shareBetween(arithmetic, arithmetic.operator(), pairs, allowed);
    } else if (formula instanceof Join join) {
      List<Join.Pair> pairs = join.pairs(resultOf(join.left()), resultOf(join.right()));
      pairs.removeIf(pair -> !allowed.containsKey(pair.result()));
      shareBetween(join, join.operator(), pairs, allowed);
    } else if (formula instanceof Formula.Unpack unpack) {
      Map<Labels, Double> packed = new HashMap<>();
      for (Labels group : resultOf(unpack.operand()).listed().keySet()) {
        packed.computeIfAbsent(group, first -> allowed.get(group.unpacked()));
      }
      share(unpack.operand(), packed);
    } else if (formula instanceof Leaders leaders) {
      share(leaders.operand(), allowed);
    } else if (formula instanceof Tie tie) {
      share(tie.comparison(), allowed);
    } else if (formula instanceof Proportion proportion) {
      share(proportion.comparison(), allowed);
    } else if (formula instanceof MathFunction function) {
      Vector operand = resultOf(function.operand());
      allowed.replaceAll((group, width) -> width / function.slopeAt(sizeOf(operand, group)));
      share(function.operand(), allowed);
    } else if (formula instanceof SetOperation set) {
      share(set.left(), new HashMap<>(allowed));
      share(set.right(), set.operator() == Operator.OR ? allowed : new HashMap<>());
    } else if (formula instanceof GroupAggregate aggregate
        && aggregate.function() != Aggregation.Function.STDDEV
        && aggregate.function() != Aggregation.Function.STDVAR) {
      share(aggregate.operand(), divide(aggregate, allowed));
    } else if (formula instanceof HistogramQuantile quantile && quantile.isOfCells()) {
      allowed.replaceAll((group, width) -> MARGIN * width);
      Vector cells = resultOf(quantile.operand());
      share(quantile.operand(), quantile.widthsOfCells(cells, allowed, inputs.meter()));
    } else if (!(formula instanceof Formula.Absent)) {
      formula.operands().forEach(this::requireExact);
    }
  }

  private void requireExact(Formula formula) {
    for (Formula part : formula.parts().toList()) {
      if (part instanceof Formula.Leaf leaf) {
        inputs
            .terms()
            .get(leaf.term())
            .listed()
            .keySet()
            .forEach(group -> widths.get(leaf.term()).put(group, 0.0));
      }
    }
  }

  private Map<Labels, Double> widenBehindLeaders(Ranking ranking, Map<Labels, Double> allowed) {
    Vector groups = resultOf(ranking);
    List<Labels> foremost = ranking.leaders(groups);
    if (foremost.size() == ranking.k()) {
      double lastLeader = valueOf(groups, foremost.get(ranking.k() - 1));
      allowed.replaceAll(
          (group, width) -> {
            double gap = ranking.direction() * (lastLeader - valueOf(groups, group));
            return SHARE_OF_GAP * gap > width ? SHARE_OF_GAP * gap : width;
          });
    }
    return allowed;
  }

  /**
   * The parts of a sum share its width equally, and each part of any other aggregate has all of it.
   */
  private Map<Labels, Double> divide(GroupAggregate aggregate, Map<Labels, Double> allowed) {
    Map<Labels, Double> divided = new HashMap<>();
    Aggregation.Function function = aggregate.function();
    if (function != Aggregation.Function.COUNT && function != Aggregation.Function.GROUP) {
      resultOf(aggregate.operand())
          .partition(aggregate.by())
          .forEach(
              (whole, parts) -> {
                Double width = allowed.get(whole);
                if (width != null) {
                  int sharers = function == Aggregation.Function.SUM ? parts.listed().size() : 1;
                  parts.listed().keySet().forEach(part -> divided.put(part, width / sharers));
                }
              });
    }
    return divided;
  }

  private void shareBetween(
      Formula both, Operator operator, List<Join.Pair> pairs, Map<Labels, Double> allowed) {
    Formula left = both.operands().get(0);
    Formula right = both.operands().get(1);
    double leftClaim = claimOf(left);
    double rightClaim = claimOf(right);
    boolean isLinear = operator == Operator.ADD || operator == Operator.SUBTRACT;
    double shareOfEach =
        (leftClaim > 0 && rightClaim > 0 && !isLinear ? MARGIN : 1) / (leftClaim + rightClaim);
    Map<Labels, Double> forLeft = new HashMap<>();
    Map<Labels, Double> forRight = new HashMap<>();
    for (Join.Pair pair : pairs) {
      double width = Objects.requireNonNull(allowed.get(pair.result()));
      Pair sizes =
          new Pair(sizeOf(resultOf(left), pair.left()), sizeOf(resultOf(right), pair.right()));
      Pair parts = new Pair(width * shareOfEach * leftClaim, width * shareOfEach * rightClaim);
      Pair operandWidths = widthsOfOperands(operator, width, parts, sizes);
      forLeft.merge(pair.left(), operandWidths.left(), Math::min);
      forRight.merge(pair.right(), operandWidths.right(), Math::min);
    }
    share(left, forLeft);
    share(right, forRight);
  }

  private record Pair(double left, double right) {}

  /** Turns each operand's part of the result's width into a width of the operand itself. */
  private static Pair widthsOfOperands(Operator operator, double width, Pair parts, Pair sizes) {
    return switch (operator) {
      case ADD, SUBTRACT -> parts;
      case MODULO -> new Pair(0, 0);
      case MULTIPLY ->
          new Pair(
              ofFactor(parts.left(), sizes.right(), sizes.left()),
              ofFactor(parts.right(), sizes.left(), sizes.right()));
      case DIVIDE ->
          new Pair(
              parts.left() * sizes.right(),
              ofFactor(parts.right(), sizes.left() / sizes.right() / sizes.right(), sizes.right()));
      default ->
          new Pair(
              operator.kind() == Operator.Kind.FILTER ? width : CONDITION_SHARE * sizes.left(),
              CONDITION_SHARE * sizes.right());
    };
  }

  private static double ofFactor(double width, double slope, double size) {
    return slope == 0 ? WIDEST_FACTOR * size : Math.min(width / slope, WIDEST_FACTOR * size);
  }

  private Vector resultOf(Formula formula) {
    return results.computeIfAbsent(formula, absent -> formula.evaluate(inputs));
  }

  private static double sizeOf(Vector groups, Labels group) {
    return Math.abs(valueOf(groups, group));
  }

  /** Returns NaN if the group has no value, which leaves its terms no width. */
  private static double valueOf(Vector groups, Labels group) {
    Sample sample = groups.get(group);
    Range range = sample == null ? null : sample.range();
    return range == null ? Double.NaN : range.middle();
  }

  private double claimOf(Formula part) {
    if (part instanceof Formula.Leaf leaf) {
      return claims.applyAsDouble(leaf.term());
    }
    double claim = 0;
    for (Formula operand : part.operands()) {
      claim += claimOf(operand);
    }
    return claim;
  }
}
