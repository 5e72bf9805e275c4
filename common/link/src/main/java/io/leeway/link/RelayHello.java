package io.leeway.link;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A relay's first frame. A {@link RelayHeartbeat} follows it at once.
 *
 * @param place a hash of its host and address, or zero
 * @param firstDialledAtUs when the process dialled its first link, on its monotonic clock
 * @param dialledAtUs when it dialled this one
 */
public record RelayHello(
    String zone, String relay, long place, long firstDialledAtUs, long dialledAtUs)
    implements Frame {
  /** More than any host name and port. A coordinator keeps such names for as long as the link. */
  static final int MAX_NAME_LENGTH = 1_000;

  public RelayHello {
    Names.checkText("zone name", zone);
    if (relay.length() > MAX_NAME_LENGTH) {
      throw new IllegalArgumentException("a relay's id is too long");
    }
  }

  /** Makes the hello of a relay that does not say where it runs. */
  public RelayHello(String zone, String relay, long firstDialledAtUs, long dialledAtUs) {
    this(zone, relay, 0, firstDialledAtUs, dialledAtUs);
  }

  /** Returns whether the same process has since dialled the other hello's link. */
  public boolean precedes(RelayHello other) {
    return firstDialledAtUs == other.firstDialledAtUs && dialledAtUs < other.dialledAtUs;
  }

  @Override
  public void write(WireWriter out) {
    out.text(zone).text(relay).signed(place).signed(firstDialledAtUs).signed(dialledAtUs);
  }

  static RelayHello read(WireReader in) {
    return new RelayHello(in.text(), in.text(), in.signed(), in.signed(), in.signed());
  }
}
