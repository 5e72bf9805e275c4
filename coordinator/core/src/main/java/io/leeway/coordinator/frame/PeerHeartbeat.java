package io.leeway.coordinator.frame;

import io.leeway.catalog.state.HistoryId;
import io.leeway.link.Frame;
import io.leeway.protocol.time.Echo;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator shows another that it is running, and what it takes the time to be.
 *
 * @param echo answers the receiver's last heartbeat, if that was recent: "I hear you too"
 * @param healthy it trusts its clock and is in touch with the catalog, or catching up with it
 * @param silent the coordinators with which it has lost touch
 * @param history the catalog's history that it has read
 */
public record PeerHeartbeat(
    long sentAtUs,
    @Nullable Echo echo,
    boolean healthy,
    List<String> silent,
    HistoryId history,
    LoadReport load)
    implements Frame {
  @Override
  public void write(WireWriter out) {
    out.signed(sentAtUs).optional(echo, Echo::write).flag(healthy).texts(silent);
    history.write(out);
    load.write(out);
  }

  static PeerHeartbeat read(WireReader in) {
    return new PeerHeartbeat(
        in.signed(),
        in.optional(Echo::read),
        in.flag(),
        in.texts(),
        HistoryId.read(in),
        LoadReport.read(in));
  }
}
