package io.leeway.link.transport;

import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** How a frame is cut into data shards of equal length, and those grouped into blocks. */
record ShardLayout(int frameBytes) {
  /** A longer frame goes on the stream. */
  static final int MAX_FRAME_BYTES = 1 << 20;

  /** With all headers a datagram is then under 1,232 bytes, which every IPv6 path carries. */
  private static final int MAX_SHARD_BYTES = 1_160;

  ShardLayout {
    WireReader.require(
        frameBytes > 0 && frameBytes <= MAX_FRAME_BYTES, "a frame in datagrams has a bad length");
  }

  int dataShards() {
    return divideUp(frameBytes, MAX_SHARD_BYTES);
  }

  int shardBytes() {
    return divideUp(frameBytes, dataShards());
  }

  int blocks() {
    return divideUp(dataShards(), ReedSolomon.MAX_DATA_ROWS);
  }

  int dataShardsIn(int block) {
    return Math.min(ReedSolomon.MAX_DATA_ROWS, dataShards() - block * ReedSolomon.MAX_DATA_ROWS);
  }

  boolean hasRow(int block, int row) {
    return block < blocks() && (row < dataShardsIn(block) || ReedSolomon.isParityRow(row));
  }

  int offsetOf(int block, int row) {
    return (block * ReedSolomon.MAX_DATA_ROWS + row) * shardBytes();
  }

  /** The last shard of the frame is padded with zeros. */
  List<byte[]> dataOf(byte[] frame, int block) {
    List<byte[]> data = new ArrayList<>();
    for (int row = 0; row < dataShardsIn(block); row++) {
      int offset = offsetOf(block, row);
      data.add(Arrays.copyOfRange(frame, offset, offset + shardBytes()));
    }
    return data;
  }

  static int divideUp(int dividend, int divisor) {
    return (dividend + divisor - 1) / divisor;
  }
}
