package io.leeway.link.transport;

/** Running totals of datagrams. */
record PacketCounts(long sent, long lost) {
  static final PacketCounts NONE = new PacketCounts(0, 0);

  PacketCounts plus(PacketCounts other) {
    return new PacketCounts(sent + other.sent, lost + other.lost);
  }

  PacketCounts minus(PacketCounts other) {
    return new PacketCounts(sent - other.sent, lost - other.lost);
  }
}
