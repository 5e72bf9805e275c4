package io.leeway.link;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * Which server expressions a zone's sources are to evaluate, and for which groups the relay is to
 * combine them at every instant. It replaces the session's last plan.
 *
 * @param requests the oldest first. A source that is in too many is given the oldest expressions
 */
public record ExpressionPlan(List<Request> requests) implements Frame {
  /** One expression of one group. */
  public record Request(
      EncodedExpression expression, Combination combination, Positions sources, Listing listing) {
    void write(WireWriter out) {
      out.shared(expression, EncodedExpression::write).choice(combination);
      out.shared(sources, Positions::write).shared(listing, Listing::write);
    }

    static Request read(WireReader in) {
      return new Request(
          in.shared(EncodedExpression.class, EncodedExpression::read),
          in.choice(Combination.values()),
          in.shared(Positions.class, Positions::read),
          in.shared(Listing.class, Listing::read));
    }
  }

  @Override
  public void write(WireWriter out) {
    out.list(requests, Request::write);
  }

  static ExpressionPlan read(WireReader in) {
    return new ExpressionPlan(in.list(Request::read));
  }
}
