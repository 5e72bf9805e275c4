package io.leeway.link;

import io.leeway.model.keyed.Combination;
import io.leeway.model.keyed.Listing;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.Dictionary;
import io.leeway.protocol.keyed.EncodedExpression;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.LinkedHashSet;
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
      EncodedExpression expression, Combination combination, Positions sources, Listing listing) {}

  /** Many requests share an expression, a group or a key, so each is spelt out once. */
  @Override
  public void write(WireWriter out) {
    Dictionary<EncodedExpression> expressions = new Dictionary<>();
    Dictionary<Positions> groups = new Dictionary<>();
    Dictionary<Key> keys = new Dictionary<>();
    WireWriter body = new WireWriter(out.version()).unsigned(requests.size());
    for (Request request : requests) {
      body.unsigned(expressions.numberOf(request.expression)).choice(request.combination);
      body.unsigned(groups.numberOf(request.sources)).unsigned(request.listing.leaders());
      body.list(request.listing.wanted(), (key, to) -> to.unsigned(keys.numberOf(key)));
    }
    out.list(expressions.from(0), EncodedExpression::write);
    out.list(groups.from(0), Positions::write).list(keys.from(0), Key::write).append(body);
  }

  static ExpressionPlan read(WireReader in) {
    List<EncodedExpression> expressions = in.list(EncodedExpression::read);
    List<Positions> groups = in.list(Positions::read);
    List<Key> keys = in.list(Key::read);
    return new ExpressionPlan(
        in.list(
            from ->
                new Request(
                    in.oneOf(expressions),
                    in.choice(Combination.values()),
                    in.oneOf(groups),
                    new Listing(
                        in.index(), new LinkedHashSet<>(in.list(same -> in.oneOf(keys)))))));
  }
}
