package io.leeway.catalog.state;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A coordinator is about to give a reader a query's answer for an instant between beats. */
public record RecordRead(String query, long instantUs) implements Command {
  static RecordRead read(WireReader in) {
    return new RecordRead(in.text(), in.signed());
  }

  @Override
  public void write(WireWriter out) {
    out.text(query).signed(instantUs);
  }
}
