package io.leeway.link;

import io.leeway.protocol.datagram.FilterRule;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** A coordinator's orders for some of a zone's sources. */
public record FilterRules(long session, List<ForSource> sources) implements Frame {
  /** One rule for each metric. */
  public record ForSource(int position, List<FilterRule> rules) {}

  @Override
  public void write(WireWriter out) {
    out.unsigned(session);
    out.list(sources, (one, o) -> o.unsigned(one.position()).list(one.rules(), FilterRule::write));
  }

  static FilterRules read(WireReader in) {
    return new FilterRules(
        in.unsigned(), in.list(i -> new ForSource(i.index(), i.list(FilterRule::read))));
  }
}
