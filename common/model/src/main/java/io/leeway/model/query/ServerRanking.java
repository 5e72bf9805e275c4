package io.leeway.model.query;

import static java.util.Objects.requireNonNull;

import io.leeway.model.metric.Threshold;
import io.leeway.protocol.number.Range;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The query that ranks the servers behind an alert, the worst first. */
public final class ServerRanking {
  private static final int SERVERS = 10;
  private static final Bound BOUND = new Bound(0, 0.05);

  private ServerRanking() {}

  /**
   * It ranks what the alert's first aggregate over servers takes in, in the alert's own groups.
   * There is none for a histogram's quantile, or for groups of series.
   */
  public static Optional<Query> of(Query alert) {
    Expression expression = alert.expression();
    if (!expression.formula().labels().isEmpty()
        || expression.syntax().parts().anyMatch(ServerRanking::isHistogramQuantile)) {
      return Optional.empty();
    }
    return expression
        .syntax()
        .parts()
        .filter(part -> mergesServers(part, expression.schema()))
        .map(Syntax.Reduce.class::cast)
        .filter(reduce -> isOfSingleServers(reduce.operand(), expression.schema()))
        .findFirst()
        .flatMap(reduce -> parse(textOf(reduce, alert)));
  }

  /**
   * Whether a ranked server is to be named. While members are missing a ranking's intervals can be
   * wide, and its order then says nothing. So the server's value must be known to the ranking's
   * bound, unless it is certainly beyond the threshold of a max or a min.
   */
  public static boolean isAtFault(Query alert, Range value) {
    Threshold threshold = requireNonNull(alert.alert()).threshold();
    boolean isOfAnyOne =
        threshold != null
            && alert.expression().syntax() instanceof Syntax.Reduce reduce
            && reduce.aggregate() == (threshold.isUpward() ? Aggregate.MAX : Aggregate.MIN)
            && isOfSingleServers(reduce.operand(), alert.expression().schema());
    boolean isKnown = Double.isFinite(value.width()) && value.width() <= BOUND.allowedWidth(value);
    if (!isOfAnyOne) {
      return isKnown;
    }
    boolean lowPasses = requireNonNull(threshold).passes(value.lo());
    boolean highPasses = threshold.passes(value.hi());
    return isKnown ? lowPasses || highPasses : lowPasses && highPasses;
  }

  /** Whether a ranked server's own value may be beyond the threshold of a plain aggregate. */
  public static boolean mayPassAlone(Query alert, Range value) {
    Threshold threshold = requireNonNull(alert.alert()).threshold();
    return threshold != null
        && alert.expression().syntax() instanceof Syntax.Reduce reduce
        && reduce.aggregate() != Aggregate.COUNT
        && isOfSingleServers(reduce.operand(), alert.expression().schema())
        && (threshold.passes(value.lo()) || threshold.passes(value.hi()));
  }

  private static String textOf(Syntax.Reduce reduce, Query alert) {
    String by = String.join(", ", alert.expression().by());
    return "%s(%d, %s)%s %s"
        .formatted(
            directionOf(reduce.aggregate(), requireNonNull(alert.alert()).threshold()),
            SERVERS,
            reduce.operand(),
            by.isEmpty() ? "" : " by (" + by + ")",
            BOUND);
  }

  private static Aggregate directionOf(Aggregate aggregate, @Nullable Threshold threshold) {
    return switch (aggregate) {
      case MAX, COUNT -> Aggregate.TOPK;
      case MIN -> Aggregate.BOTTOMK;
      default -> threshold == null || threshold.isUpward() ? Aggregate.TOPK : Aggregate.BOTTOMK;
    };
  }

  private static Optional<Query> parse(String text) {
    try {
      return Optional.of(Query.parse(text));
    } catch (QuerySyntaxException cannotBeRanked) {
      return Optional.empty();
    }
  }

  private static boolean isHistogramQuantile(Syntax part) {
    return Shapes.isCallOf(part, "histogram_quantile");
  }

  private static boolean isOfSingleServers(Syntax operand, Schema schema) {
    return operand.parts().noneMatch(part -> mergesServers(part, schema));
  }

  private static boolean mergesServers(Syntax part, Schema schema) {
    return part instanceof Syntax.Reduce reduce && !schema.keepsServersApart(reduce.by());
  }
}
