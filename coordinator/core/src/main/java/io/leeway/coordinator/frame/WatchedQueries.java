package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The queries that the sender's clients watch or have lately read, so that all coordinators shed
 * the same ones. It is sent only while the cluster is short of time.
 *
 * @param idHashes the {@link String#hashCode hashes} of their ids
 */
public record WatchedQueries(List<Integer> idHashes) implements Frame {
  public static final WatchedQueries NONE = new WatchedQueries(List.of());

  @Override
  public void write(WireWriter out) {
    out.list(idHashes, (hash, to) -> to.signed(hash));
  }

  static WatchedQueries read(WireReader in) {
    return new WatchedQueries(in.list(from -> (int) from.signed()));
  }
}
