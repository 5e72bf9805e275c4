package io.leeway.link.transport;

import io.leeway.protocol.wire.WireReader;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Puts frames from the stream and from datagrams in order, and discards duplicates. */
final class FrameReceiver {
  /** Beyond this shards are dropped, and their frames are left to come on the stream. */
  private static final int MAX_BYTES_FOR_SHARDS = 4 << 20;

  /** An honest sender fills a gap within a round trip, so it never gets this far ahead. */
  private static final int MAX_BYTES = 16 << 20;

  private static final int FRAME_OVERHEAD_BYTES = 128;

  private final Map<Long, PartialFrame> partial = new HashMap<>();
  private final Map<Long, byte[]> complete = new HashMap<>();
  private long delivered;
  private long nextOnStream;
  private long memoryBytes;

  /** How many frames have been taken, which is also the number of the next. */
  long delivered() {
    return delivered;
  }

  long memoryBytes() {
    return memoryBytes;
  }

  void discard() {
    partial.clear();
    complete.clear();
    memoryBytes = 0;
  }

  boolean has(long frame) {
    return frame < delivered || complete.containsKey(frame);
  }

  /** The number of a frame that is on the stream without one. */
  long nextOnStream() {
    return nextOnStream;
  }

  /** Counts an unnumbered frame as delivered if it is the next, so that it need not be stored. */
  boolean tryPassUnnumbered() {
    if (nextOnStream != delivered || !partial.isEmpty()) {
      return false;
    }
    nextOnStream++;
    delivered++;
    return true;
  }

  void onStream(long frame, byte[] bytes) {
    nextOnStream = Math.max(nextOnStream, frame + 1);
    if (!has(frame)) {
      WireReader.require(
          frame == delivered || memoryBytes < MAX_BYTES, "too many frames are out of order");
      store(frame, bytes);
    }
  }

  void onShard(Shard shard) {
    if (has(shard.frame()) || memoryBytes > MAX_BYTES_FOR_SHARDS) {
      return;
    }
    PartialFrame frame =
        partial.computeIfAbsent(shard.frame(), n -> new PartialFrame(shard.layout()));
    memoryBytes -= frame.memoryBytes();
    frame.add(shard);
    memoryBytes += frame.memoryBytes();
    if (frame.isComplete()) {
      store(shard.frame(), frame.assemble());
    }
  }

  /** Removes and returns the next frame in order, or null if it has not arrived. */
  byte @Nullable [] takeNext() {
    byte[] bytes = complete.remove(delivered);
    if (bytes != null) {
      delivered++;
      memoryBytes -= bytes.length + FRAME_OVERHEAD_BYTES;
    }
    return bytes;
  }

  private void store(long frame, byte[] bytes) {
    PartialFrame shards = partial.remove(frame);
    if (shards != null) {
      memoryBytes -= shards.memoryBytes();
    }
    complete.put(frame, bytes);
    memoryBytes += bytes.length + FRAME_OVERHEAD_BYTES;
  }
}
