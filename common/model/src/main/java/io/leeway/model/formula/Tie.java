package io.leeway.model.formula;

import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A comparison whose two sides are equal in any group where a witness is exactly zero. The
 * witnesses have the comparison's labels.
 */
public record Tie(Arithmetic comparison, List<Formula> witnesses) implements Formula {
  private static final Range ZERO = Range.exactly(0);

  @Override
  public Vector compute(Inputs inputs) {
    Vector lefts = comparison.left().evaluate(inputs);
    Vector rights = comparison.right().evaluate(inputs);
    Vector compared = comparison.between(lefts, rights);
    Vector gaps =
        new Arithmetic(Operator.SUBTRACT, comparison.left(), comparison.right())
            .between(lefts, rights);
    Map<Labels, Sample> decided = new HashMap<>(compared.listed());
    for (Formula witness : witnesses) {
      witness
          .evaluate(inputs)
          .listed()
          .forEach(
              (group, sample) -> {
                Sample gap = gaps.listed().get(group);
                if (gap != null && mayBeZero(gap) && Sample.certain(ZERO).equals(sample)) {
                  decided.computeIfPresent(group, (same, doubtful) -> decide(doubtful, gap));
                }
              });
    }
    return new Vector(decided, compared.unlisted());
  }

  @Override
  public List<String> labels() {
    return comparison.labels();
  }

  @Override
  public List<Formula> operands() {
    return Stream.concat(Stream.of(comparison), witnesses.stream()).toList();
  }

  /** A witness decides only what the intervals leave open. */
  private static boolean mayBeZero(Sample gap) {
    return gap.range() != null && !gap.range().isOpen() && gap.range().smallestMagnitude() == 0;
  }

  private Sample decide(Sample doubtful, Sample gap) {
    Truth holds = Truth.of(ZERO, comparison.operator(), ZERO);
    return comparison.operator().kind() == Operator.Kind.BOOL
        ? doubtful.withRange(holds.asNumber())
        : doubtful.withPresence(gap.exists(), gap.passes().and(holds));
  }
}
