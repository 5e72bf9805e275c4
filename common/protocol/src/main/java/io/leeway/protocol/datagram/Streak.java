package io.leeway.protocol.datagram;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.PackedLabels;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.function.Predicate;

/**
 * The reply to a {@link StreakRequest}: what an agent saw at the beats up to that of the request,
 * whether or not its reports arrived.
 *
 * @param failedAtUs the latest beat that was read and did not certainly hold, or the least long
 * @param heldFromUs the beat from which it certainly held at every one, or the greatest long
 */
public record Streak(StreakRequest request, long incarnation, long failedAtUs, long heldFromUs)
    implements Datagram {
  /** Returns the reply of an agent that has no record of the series. */
  public static Streak unknown(StreakRequest request, long incarnation) {
    return new Streak(request, incarnation, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Returns whether an expression lists each series of which some condition holds. */
  public static boolean isKeptOf(ServerExpression expression) {
    return isList(expression, root -> root.parts().stream().anyMatch(Streak::dropsSeries));
  }

  /** Returns whether an expression lists series. Agents keep their streaks once they are asked. */
  public static boolean mayBeKeptOf(ServerExpression expression) {
    return isList(expression, root -> true) || isForAFormula(expression);
  }

  /** Returns whether an expression lists series of which only the coordinators know the verdict. */
  public static boolean isForAFormula(ServerExpression expression) {
    return expression instanceof Aggregation root
        && root.by().equals(LabelChoice.only(List.of(PackedLabels.NAME)));
  }

  private static boolean isList(ServerExpression expression, Predicate<Aggregation> test) {
    return expression instanceof Aggregation root
        && (root.function() == Aggregation.Function.MAX
            || root.function() == Aggregation.Function.MIN)
        && (root.by().equals(LabelChoice.ALL) ? test.test(root) : isList(root.operand(), test));
  }

  private static boolean dropsSeries(ServerExpression part) {
    return part instanceof Binary binary
        && (binary.operator().kind() == Operator.Kind.FILTER
            || binary.operator().kind() == Operator.Kind.SET);
  }

  @Override
  public String source() {
    return request.source();
  }

  @Override
  public void write(WireWriter out) {
    request.write(out);
    out.fixed64(incarnation).signed(failedAtUs).signed(heldFromUs);
  }

  public static Streak read(WireReader in) {
    return new Streak(StreakRequest.read(in), in.fixed64(), in.signed(), in.signed());
  }
}
