package io.leeway.link;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/** A relay's first frame. A {@link RelayHeartbeat} follows it at once. */
public record RelayHello(String zone, String relay) implements Frame {
  /** More than any host name and port. A coordinator keeps such names for as long as the link. */
  static final int MAX_NAME_LENGTH = 1_000;

  public RelayHello {
    Names.checkText("zone name", zone);
    if (relay.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException("a relay's id is too long");
    }
  }

  @Override
  public void write(WireWriter out) {
    out.text(zone).text(relay);
  }

  static RelayHello read(WireReader in) {
    return new RelayHello(in.text(), in.text());
  }
}
