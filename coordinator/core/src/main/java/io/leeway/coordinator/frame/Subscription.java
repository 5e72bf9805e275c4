package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The terms of which the sender wants summaries in the receiver's partials, by their {@link
 * io.leeway.model.query.Term#key keys}.
 */
public record Subscription(Kind kind, List<Long> added, List<Long> removed) implements Frame {

  public static final Subscription ALL = new Subscription(Kind.ALL, List.of(), List.of());

  public enum Kind {
    /** Every term. */
    ALL,
    /** The added terms, and no others. */
    ONLY,
    /** A change to the last subscription on this link. */
    CHANGE
  }

  @Override
  public void write(WireWriter out) {
    out.choice(kind).list(added, Subscription::writeKey).list(removed, Subscription::writeKey);
  }

  static Subscription read(WireReader in) {
    return new Subscription(
        in.choice(Kind.values()), in.list(WireReader::fixed64), in.list(WireReader::fixed64));
  }

  private static void writeKey(long key, WireWriter out) {
    out.fixed64(key);
  }
}
