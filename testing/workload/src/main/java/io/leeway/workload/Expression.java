package io.leeway.workload;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/**
 * A question about a gauge.
 *
 * @param quantile from 0 to 1; it has a meaning only for {@link Aggregate#QUANTILE}
 */
public record Expression(Aggregate aggregate, double quantile, String metric, Selector selector)
    implements Question {

  /** Whether the result is one member's value, and not a total. */
  public boolean isRanked() {
    return aggregate != Aggregate.SUM && aggregate != Aggregate.AVG;
  }

  /** Which of so many values is the result, counting from 1 for the smallest. */
  public int rank(int members) {
    return switch (aggregate) {
      case MIN -> 1;
      case MAX -> members;
      case QUANTILE -> {
        // In decimal, since 0.07 * 100 is more than 7 in binary.
        BigDecimal place = BigDecimal.valueOf(quantile).multiply(BigDecimal.valueOf(members));
        yield Math.max(1, place.setScale(0, RoundingMode.CEILING).intValueExact());
      }
      case SUM, AVG -> throw new IllegalStateException("a total has no rank");
    };
  }

  @Override
  public String kind() {
    return aggregate.text();
  }

  @Override
  public String text(Bound bound) {
    return text() + " " + bound.text();
  }

  public String text() {
    String parameter =
        aggregate == Aggregate.QUANTILE ? Bound.decimal(BigDecimal.valueOf(quantile)) + ", " : "";
    return aggregate.text() + "(" + parameter + metric + selector.text(List.of()) + ")";
  }
}
