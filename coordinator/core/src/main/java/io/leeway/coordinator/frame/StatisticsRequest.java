package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.model.query.Query;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Asks a coordinator for a {@link StatisticsReply} of a query's members, so that it can be
 * explained.
 *
 * @param asksRelays whether relays may first be asked for the members' latest readings
 */
public record StatisticsRequest(long id, Query query, boolean asksRelays) implements Frame {
  @Override
  public void write(WireWriter out) {
    out.fixed64(id).text(query.storedText()).flag(asksRelays);
  }

  static StatisticsRequest read(WireReader in) {
    return new StatisticsRequest(in.fixed64(), Query.parseStored(in.text()), in.flag());
  }
}
