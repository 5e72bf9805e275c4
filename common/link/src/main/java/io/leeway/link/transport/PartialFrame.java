package io.leeway.link.transport;

import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The shards that have arrived of one frame. */
final class PartialFrame {
  /** About what the JVM needs to keep a shard, besides its bytes. */
  private static final int SHARD_OVERHEAD_BYTES = 256;

  private final ShardLayout layout;
  private final List<Map<Integer, byte[]>> blocks = new ArrayList<>();
  private int shards;

  PartialFrame(ShardLayout layout) {
    this.layout = layout;
    for (int block = 0; block < layout.blocks(); block++) {
      blocks.add(new HashMap<>());
    }
  }

  void add(Shard shard) {
    WireReader.require(shard.layout().equals(layout), "two shards disagree on a frame's length");
    Map<Integer, byte[]> rows = blocks.get(shard.block());
    if (rows.size() < layout.dataShardsIn(shard.block())
        && rows.putIfAbsent(shard.row(), shard.bytes()) == null) {
      shards++;
    }
  }

  boolean isComplete() {
    return shards == layout.dataShards();
  }

  int memoryBytes() {
    return shards * (layout.shardBytes() + SHARD_OVERHEAD_BYTES);
  }

  /** Call it once, when complete. */
  byte[] assemble() {
    byte[] padded = new byte[layout.dataShards() * layout.shardBytes()];
    for (int block = 0; block < blocks.size(); block++) {
      Map<Integer, byte[]> rows = blocks.get(block);
      ReedSolomon.restore(rows, layout.dataShardsIn(block));
      for (int row = 0; row < layout.dataShardsIn(block); row++) {
        System.arraycopy(
            rows.get(row), 0, padded, layout.offsetOf(block, row), layout.shardBytes());
      }
    }
    return Arrays.copyOf(padded, layout.frameBytes());
  }
}
