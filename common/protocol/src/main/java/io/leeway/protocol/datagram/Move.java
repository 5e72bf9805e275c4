package io.leeway.protocol.datagram;

import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Between beats, a gauge left its filter: it held this value at some instant of {@code when}. A
 * move renews no lease, and is evidence for no answer.
 *
 * @param isAlarm whether the value is a spike, which the relay passes on whatever the budget
 */
public record Move(
    String source, long incarnation, int gauge, double value, TimeInterval when, boolean isAlarm)
    implements Datagram {

  /**
   * Returns the move with a span that reaches to its arrival, since its agent's clock may lag. It
   * is null if the move is dated after its arrival.
   */
  public @Nullable Move arrivedAt(TimeInterval arrival) {
    if (when.earliestUs() > arrival.latestUs()) {
      return null;
    }
    long latestUs = Math.max(when.latestUs(), arrival.latestUs());
    return new Move(
        source, incarnation, gauge, value, new TimeInterval(when.earliestUs(), latestUs), isAlarm);
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).fixed64(incarnation).unsigned(gauge).float64(value);
    out.bracket(when).flag(isAlarm);
  }

  static Move read(WireReader in) {
    return new Move(in.text(), in.fixed64(), in.index(), in.float64(), in.bracket(), in.flag());
  }
}
