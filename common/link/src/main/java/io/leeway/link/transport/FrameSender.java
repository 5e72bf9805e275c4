package io.leeway.link.transport;

import io.leeway.link.Frame;
import io.leeway.link.transport.DatagramPath.Route;
import io.leeway.protocol.time.TokenBucket;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Numbers frames, sends each by the path's route, and resends those that are not acknowledged. */
final class FrameSender {
  /** Datagrams have no congestion window, so they are limited to about 5 Mbit/s for each link. */
  private static final int DATAGRAMS_PER_SECOND = 500;

  private static final int DATAGRAMS_AT_ONCE = 1_000;

  /** Where the sender's output goes. */
  interface Output {
    /** A frame without a number, already encoded. */
    void writeUnnumbered(Frame frame, byte[] bytes);

    void writeNumbered(NumberedFrame frame);

    void sendShard(Shard shard);
  }

  private record Unacknowledged(NumberedFrame frame, long dueUs) {}

  private final DatagramPath path;
  private final Output output;
  private final TokenBucket datagramBudget;
  private final NavigableMap<Long, Unacknowledged> unacknowledged = new TreeMap<>();
  private long nextNumber;
  private long nextOnStream;

  FrameSender(DatagramPath path, Output output, long nowUs) {
    this.path = path;
    this.output = output;
    this.datagramBudget = new TokenBucket(DATAGRAMS_AT_ONCE, DATAGRAMS_PER_SECOND, nowUs);
  }

  /** Returns whether the frame was sent in datagrams. */
  boolean send(Frame frame, byte[] bytes, long nowUs) {
    NumberedFrame numbered = new NumberedFrame(nextNumber++, frame.reports(), bytes);
    Route route = path.chooseRoute(nowUs);
    boolean inDatagrams = route != Route.STREAM && trySendShards(numbered, nowUs);
    if (inDatagrams && route == Route.DATAGRAMS) {
      unacknowledged.put(
          numbered.number(), new Unacknowledged(numbered, nowUs + path.ackTimeoutUs()));
    } else if (route == Route.STREAM && numbered.number() == nextOnStream) {
      nextOnStream++;
      output.writeUnnumbered(frame, bytes);
    } else {
      writeNumbered(numbered);
    }
    return inDatagrams;
  }

  void onAck(Ack ack) {
    unacknowledged.remove(ack.frame());
    unacknowledged.headMap(ack.delivered()).clear();
  }

  /**
   * Hands overdue frames to the stream. They get no second set of datagrams, since the receiver is
   * more often busy than the first set is lost.
   */
  void resendOverdue(long nowUs) {
    for (Unacknowledged waiting : List.copyOf(unacknowledged.values())) {
      if (waiting.dueUs() <= nowUs) {
        unacknowledged.remove(waiting.frame().number());
        path.onAckOverdue();
        writeNumbered(waiting.frame());
      }
    }
  }

  long nextDueUs() {
    return unacknowledged.values().stream()
        .mapToLong(Unacknowledged::dueUs)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void moveUnacknowledgedToStream() {
    unacknowledged.values().forEach(waiting -> writeNumbered(waiting.frame()));
    unacknowledged.clear();
  }

  private void writeNumbered(NumberedFrame frame) {
    nextOnStream = Math.max(nextOnStream, frame.number() + 1);
    output.writeNumbered(frame);
  }

  private boolean trySendShards(NumberedFrame frame, long nowUs) {
    if (frame.bytes().length > ShardLayout.MAX_FRAME_BYTES) {
      return false;
    }
    ShardLayout layout = new ShardLayout(frame.bytes().length);
    int parityInFirstBlock = path.parityFor(layout.dataShardsIn(0));
    if (!datagramBudget.tryTake(
        layout.dataShards() + layout.blocks() * parityInFirstBlock, nowUs)) {
      return false;
    }
    for (int block = 0; block < layout.blocks(); block++) {
      shardsOf(frame, layout, block, nowUs).forEach(output::sendShard);
    }
    return true;
  }

  private List<Shard> shardsOf(NumberedFrame frame, ShardLayout layout, int block, long nowUs) {
    List<byte[]> data = layout.dataOf(frame.bytes(), block);
    int reports = ShardLayout.divideUp(frame.reports(), layout.dataShards());
    List<Shard> shards = new ArrayList<>();
    for (int row = 0; row < data.size(); row++) {
      shards.add(new Shard(frame.number(), layout, block, row, nowUs, reports, data.get(row)));
    }
    int endRow = ReedSolomon.MAX_DATA_ROWS + path.parityFor(data.size());
    for (int row = ReedSolomon.MAX_DATA_ROWS; row < endRow; row++) {
      byte[] parity = ReedSolomon.parity(data, row);
      shards.add(new Shard(frame.number(), layout, block, row, nowUs, reports, parity));
    }
    return shards;
  }
}
