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
    HalfWidth reach,
    float floor,
    float ceiling,
    HalfWidth closeReach,
    HalfWidth alarmAbove,
    HalfWidth alarmBelow) {

  /** What an agent does until it is told otherwise: it hides nothing. */
  public static final FilterRule EXACT = ofReach(HalfWidth.NONE);

  /** For a gauge of which no query needs a filter. */
  public static final FilterRule OPEN = ofReach(HalfWidth.UNLIMITED);

  public static FilterRule ofReach(HalfWidth reach) {
    return new FilterRule(
        reach,
        Float.NEGATIVE_INFINITY,
        Float.POSITIVE_INFINITY,
        HalfWidth.UNLIMITED,
        HalfWidth.UNLIMITED,
        HalfWidth.UNLIMITED);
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
        HalfWidth.read(in),
        in.float32(),
        in.float32(),
        HalfWidth.read(in),
        HalfWidth.read(in),
        HalfWidth.read(in));
  }
}
