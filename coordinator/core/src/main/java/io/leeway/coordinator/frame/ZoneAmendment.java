package io.leeway.coordinator.frame;

import io.leeway.catalog.state.Amendment;
import io.leeway.catalog.state.Amendments;
import io.leeway.link.Frame;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * A zone's owner says who has joined and left without the catalog, for the instants from one until
 * another.
 *
 * @param isWhole if not, it changes the sender's last: it drops some ids, and then adds the rest
 */
public record ZoneAmendment(
    int zone, long fromUs, long untilUs, boolean isWhole, List<String> dropped, Amendment added)
    implements Frame {
  public void applyTo(Amendments amendments, String sender) {
    if (isWhole) {
      amendments.put(sender, zone, fromUs, untilUs, added);
    } else {
      amendments.change(sender, zone, fromUs, untilUs, dropped, added);
    }
  }

  @Override
  public void write(WireWriter out) {
    added.write(out.unsigned(zone).signed(fromUs).signed(untilUs).flag(isWhole).texts(dropped));
  }

  static ZoneAmendment read(WireReader in) {
    return new ZoneAmendment(
        in.index(), in.signed(), in.signed(), in.flag(), in.texts(), Amendment.read(in));
  }
}
