package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * How an agent picks a gauge's next filter when its value escapes the last one.
 *
 * <p>Sums care only how wide a filter is. A max, a min or a quantile cares where it is: between
 * {@code floor} and {@code ceiling} the value cannot affect the answer and may roam, while outside
 * them it needs a close fit. The rule covers both cases, so a spike comes and goes with no order.
 *
 * @param reach the most that any filter may extend from the value
 * @param closeReach the same for a value outside the floor and the ceiling
 * @param alarmAbove a value this far above its filter, and over the ceiling, is announced at once
 * @param alarmBelow likewise, below
 */
public record FilterRule(
    Reach reach, float floor, float ceiling, Reach closeReach, Reach alarmAbove, Reach alarmBelow) {

  /** What an agent does until it is told otherwise: it hides nothing. */
  public static final FilterRule EXACT = ofReach(Reach.NONE);

  /** For a gauge of which no query needs a filter. */
  public static final FilterRule OPEN = ofReach(Reach.UNLIMITED);

  public static FilterRule ofReach(Reach reach) {
    return new FilterRule(
        reach,
        Float.NEGATIVE_INFINITY,
        Float.POSITIVE_INFINITY,
        Reach.UNLIMITED,
        Reach.UNLIMITED,
        Reach.UNLIMITED);
  }

  public void write(WireWriter out) {
    reach.write(out);
    out.float32(floor).float32(ceiling);
    closeReach.write(out);
    alarmAbove.write(out);
    alarmBelow.write(out);
  }

  public static FilterRule read(WireReader in) {
    return new FilterRule(
        Reach.read(in), in.float32(), in.float32(), Reach.read(in), Reach.read(in), Reach.read(in));
  }
}
