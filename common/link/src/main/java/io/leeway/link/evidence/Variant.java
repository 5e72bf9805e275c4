package io.leeway.link.evidence;

import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * What some of a subject's sources are asked in place of its expression, because they lack a label
 * or a gauge.
 */
public record Variant(Asked asked, Positions sources) {

  /**
   * What one kind of server evaluates for a term.
   *
   * @param expression null if it is beyond an agent's limits, so that the server has no value
   * @param standsForGauge whether a server without such series is to be listed as having none
   * @param count counts the series that a sum adds up in place of a gauge, since a mean needs that
   */
  public record Asked(
      @Nullable EncodedExpression expression,
      boolean standsForGauge,
      @Nullable EncodedExpression count) {}

  void write(WireWriter out) {
    out.optional(asked.expression, Variant::writeShared)
        .flag(asked.standsForGauge)
        .optional(asked.count, Variant::writeShared)
        .shared(sources, CompactPositions::write);
  }

  static Variant read(WireReader in) {
    return new Variant(
        new Asked(in.optional(Variant::readShared), in.flag(), in.optional(Variant::readShared)),
        in.shared(Positions.class, CompactPositions::read));
  }

  private static void writeShared(EncodedExpression expression, WireWriter out) {
    out.shared(expression, EncodedExpression::write);
  }

  private static EncodedExpression readShared(WireReader in) {
    return in.shared(EncodedExpression.class, EncodedExpression::read);
  }
}
