package io.leeway.link.transport;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * A piece of a frame, or parity for the pieces, in one datagram.
 *
 * @param frame the frame's number
 * @param row its place in the block, as {@link ReedSolomon} numbers them
 * @param sentAtUs the sender's monotonic clock, which the {@link Ack} returns
 * @param reports its share of the frame's reports. Parity counts as much as data
 */
@SuppressWarnings("ArrayRecordComponent")
record Shard(
    long frame, ShardLayout layout, int block, int row, long sentAtUs, int reports, byte[] bytes)
    implements TransportFrame {
  Shard {
    WireReader.require(layout.hasRow(block, row), "a shard is outside its frame");
    WireReader.require(bytes.length == layout.shardBytes(), "a shard has the wrong length");
    WireReader.require(reports <= bytes.length, "a shard claims too many reports");
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(frame).unsigned(layout.frameBytes()).octet(block).octet(row);
    out.signed(sentAtUs).unsigned(reports).bytes(bytes);
  }

  static Shard read(WireReader in) {
    return new Shard(
        in.unsigned(),
        new ShardLayout(in.index()),
        in.octet(),
        in.octet(),
        in.signed(),
        in.index(),
        in.bytes());
  }
}
