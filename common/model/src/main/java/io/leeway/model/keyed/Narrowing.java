package io.leeway.model.keyed;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelJoin;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.NumericLabels;
import io.leeway.protocol.expression.Regex;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.keyed.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Changes which series a server expression selects. */
public final class Narrowing {
  /** The result of each of these depends on other series than one, or on there being none. */
  private static final Set<Call.Function> ACROSS_SERIES =
      Set.of(
          Call.Function.SCALAR,
          Call.Function.VECTOR,
          Call.Function.ABSENT,
          Call.Function.ABOVE,
          Call.Function.HISTOGRAM_QUANTILE);

  private Narrowing() {}

  /** Returns whether each key of an expression follows from the series that have it as a label. */
  public static boolean canNarrow(ServerExpression expression) {
    return expression instanceof Aggregation root
        && root.by().mode() == LabelChoice.Mode.ONLY
        && root.by().labels().size() == 1
        && !NumericLabels.NAMES.contains(root.by().labels().get(0))
        && root.operand().parts().stream().allMatch(Narrowing::keepsSeriesApart);
  }

  /**
   * Returns an expression that has the same values for some keys as one that {@linkplain #canNarrow
   * can be narrowed}, and no other keys.
   *
   * @throws IllegalArgumentException if the keys are too many for one pattern
   */
  public static ServerExpression narrow(ServerExpression expression, List<Key> keys) {
    String label = ((Aggregation) expression).by().labels().get(0);
    String pattern = Regex.anyOf(keys.stream().map(one -> one.values().get(0)).toList());
    LabelMatcher test = new LabelMatcher(label, LabelMatcher.Kind.MATCHES, pattern);
    return withMatchers(matchers -> matchers.add(test), expression);
  }

  /** Returns whether each series of a part follows from one series of its operands. */
  public static boolean keepsSeriesApart(ServerExpression part) {
    if (part instanceof Binary binary) {
      return binary.left().isScalar() || binary.right().isScalar();
    } else if (part instanceof Call call) {
      return !ACROSS_SERIES.contains(call.function());
    }
    return !(part instanceof Aggregation
        || part instanceof LabelReplace
        || part instanceof LabelJoin);
  }

  /** Returns the same expression with one change to the matchers of each of its selectors. */
  public static ServerExpression withMatchers(
      Consumer<List<LabelMatcher>> change, ServerExpression part) {
    List<ServerExpression> operands =
        part.operands().stream().map(operand -> withMatchers(change, operand)).toList();
    if (part instanceof SeriesSelector series) {
      List<LabelMatcher> left = new ArrayList<>(series.matchers());
      change.accept(left);
      return new SeriesSelector(series.metric(), left, series.offset());
    } else if (part instanceof WindowCall call) {
      return new WindowCall(
          call.function(), (SeriesSelector) operands.get(0), call.window(), call.horizonS());
    } else if (part instanceof Call call) {
      return new Call(call.function(), operands);
    } else if (part instanceof Binary binary) {
      return new Binary(binary.operator(), operands.get(0), operands.get(1), binary.matching());
    } else if (part instanceof Aggregation aggregation) {
      return new Aggregation(aggregation.function(), aggregation.by(), operands.get(0));
    } else if (part instanceof LabelJoin join) {
      return new LabelJoin(operands.get(0), join.target(), join.separator(), join.sources());
    } else if (part instanceof LabelReplace replace) {
      return new LabelReplace(
          operands.get(0),
          replace.target(),
          replace.replacement(),
          replace.source(),
          replace.pattern());
    }
    return part;
  }
}
