package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * A coordinator records what lets {@link PendingWrites} be acknowledged.
 *
 * @param appliedByAll a revision that every listed coordinator has reached
 */
public record Acknowledge(long appliedByAll, List<Required> required) implements Command {
  /** A relay has said that it vouches for no copy before a revision. */
  public record Required(int zone, String relay, long revision) {}

  @Override
  public void write(WireWriter out) {
    out.unsigned(appliedByAll)
        .list(
            required,
            (one, o) -> o.unsigned(one.zone()).text(one.relay()).unsigned(one.revision()));
  }

  static Acknowledge read(WireReader in) {
    return new Acknowledge(
        in.unsigned(), in.list(i -> new Required(i.index(), i.text(), i.unsigned())));
  }
}
