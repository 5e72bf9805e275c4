package io.leeway.model.formula;

import java.util.Arrays;
import java.util.List;

/**
 * The k highest or lowest groups. It can only be the outermost part of a formula. It evaluates to
 * all its operand's groups, from which {@link Standings} then choose.
 *
 * @param direction 1 for topk and -1 for bottomk
 */
public record Ranking(int k, int direction, Formula operand) implements Formula.Unary {
  /** The worst rank of a group that any number of unlisted ones may be ahead of. */
  public static final int UNBOUNDED = Integer.MAX_VALUE;

  @Override
  public Vector compute(Inputs inputs) {
    return operand.evaluate(inputs).withoutNaN();
  }

  @Override
  public List<String> labels() {
    return List.of();
  }

  /** Returns the labels of the {@linkplain Standings#leaders leaders}. */
  public List<Labels> leaders(Vector groups) {
    return Arrays.stream(new Standings(this, groups).leaders()).mapToObj(groups::labels).toList();
  }
}
