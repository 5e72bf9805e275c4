package io.leeway.model.keyed;

import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The range of an expression, and the ends of declared ranges on which each end of it rests. */
public record RangeBasis(Range range, List<End> lowRestsOn, List<End> highRestsOn) {
  /** One end of a metric's declared range. */
  public record End(String metric, boolean isUpper) {}

  /** Finds the ends without which the {@link ExpressionRange} would be wider. */
  public static RangeBasis of(ServerExpression expression, Map<String, Range> declared) {
    Range range = ExpressionRange.of(expression, declared);
    RangeBasis basis = new RangeBasis(range, new ArrayList<>(), new ArrayList<>());
    for (String name : expression.metrics().stream().filter(declared::containsKey).toList()) {
      for (boolean isUpper : List.of(false, true)) {
        Map<String, Range> opened = new HashMap<>(declared);
        opened.computeIfPresent(
            name,
            (same, closed) ->
                isUpper
                    ? new Range(closed.lo(), Range.ALL.hi())
                    : new Range(Range.ALL.lo(), closed.hi()));
        Range wider = ExpressionRange.of(expression, opened);
        if (wider.lo() < range.lo()) {
          basis.lowRestsOn.add(new End(name, isUpper));
        }
        if (wider.hi() > range.hi()) {
          basis.highRestsOn.add(new End(name, isUpper));
        }
      }
    }
    return basis;
  }

  /** Returns the ends on which either of its own rests. */
  public List<End> ends() {
    return Stream.concat(lowRestsOn.stream(), highRestsOn.stream()).distinct().toList();
  }
}
