package io.leeway.link;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A relay's first frame.
 *
 * @param wasActive the zone's agents report to it, so keeping it active disturbs nobody
 * @param unreachable the address of a coordinator that it has been sent on to, and has dialled in
 *     vain; or empty
 */
public record RelayHello(String zone, String relay, boolean wasActive, String unreachable)
    implements Frame {
  /** More than any host name and port. A coordinator keeps the hello for as long as the link. */
  private static final int MAX_NAME_LENGTH = 1_000;

  public RelayHello {
    Names.checkText("zone name", zone);
    if (Math.max(relay.length(), unreachable.length()) > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException("a relay's id or a coordinator's address is too long");
    }
  }

  @Override
  public void write(WireWriter out) {
    out.text(zone).text(relay).flag(wasActive).text(unreachable);
  }

  static RelayHello read(WireReader in) {
    return new RelayHello(in.text(), in.text(), in.flag(), in.text());
  }
}
