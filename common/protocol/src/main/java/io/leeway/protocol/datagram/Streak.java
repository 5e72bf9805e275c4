package io.leeway.protocol.datagram;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * The reply to a {@link StreakRequest}: what an agent saw at the beats up to that of the request,
 * whether or not its reports arrived.
 *
 * @param failedAtUs the latest beat at which the condition certainly failed, or the least long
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
    return expression instanceof Aggregation root
        && (root.function() == Aggregation.Function.MAX
            || root.function() == Aggregation.Function.MIN)
        && (root.by().equals(LabelChoice.ALL)
            ? root.parts().stream().anyMatch(Streak::dropsSeries)
            : isKeptOf(root.operand()));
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
