package io.leeway.network;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * Running totals of Leeway's own traffic. Any thread may call.
 *
 * <p>Adding up the meters of all processes counts each message once. That is because {@link
 * Counter#ALL_MESSAGES} is counted by whoever sends, and the coordinator's counters by the
 * coordinator that receives. Agents have no meter: whoever runs them passes on what they sent,
 * through {@link #sourcesSent}.
 */
public final class TrafficMeter {
  /** A longer message counts once for each this many bytes begun. */
  private static final int BYTES_PER_MESSAGE = 1_400;

  private static final int FILE_BYTES = Counter.values().length * Long.BYTES;
  private static final VarHandle TOTAL =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** In the order of a traffic file, where each is a little-endian int64. */
  public enum Counter {
    /** All that sources send. */
    SOURCE_MESSAGES,
    /** All that coordinators receive from sources, relays and each other. */
    COORDINATOR_MESSAGES,
    /** Those messages, plus one for each source or group whose value they carry. */
    COORDINATOR_REPORTS,
    /** The bytes of those messages. */
    COORDINATOR_BYTES,
    /** Every hop in both directions, but for the traffic of clients and of the catalog. */
    ALL_MESSAGES
  }

  private final ByteBuffer totals;

  private TrafficMeter(ByteBuffer totals) {
    this.totals = totals;
  }

  public static TrafficMeter inMemory() {
    return new TrafficMeter(
        ByteBuffer.allocateDirect(FILE_BYTES + Long.BYTES).alignedSlice(Long.BYTES));
  }

  /**
   * Keeps the totals in a mapped file, where they outlive a kill and other processes can watch
   * them. It is created if need be, and otherwise added to.
   */
  public static TrafficMeter inFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      if (channel.size() != 0 && channel.size() != FILE_BYTES) {
        throw new IllegalArgumentException(file + " is not a traffic file: name a new file");
      }
      return new TrafficMeter(channel.map(FileChannel.MapMode.READ_WRITE, 0, FILE_BYTES));
    }
  }

  public long total(Counter counter) {
    return (long) TOTAL.getVolatile(totals, counter.ordinal() * Long.BYTES);
  }

  /**
   * Counts datagrams that sources have sent since the last call, in both counters they belong to.
   */
  public void sourcesSent(long datagrams) {
    add(Counter.SOURCE_MESSAGES, datagrams);
    add(Counter.ALL_MESSAGES, datagrams);
  }

  /** For the sockets of a relay. */
  public TrafficCounter atRelay() {
    return new SocketCounter(false);
  }

  /** For the sockets on which a coordinator's process hears from others. */
  public TrafficCounter atCoordinator() {
    return new SocketCounter(true);
  }

  private void add(Counter counter, long amount) {
    TOTAL.getAndAdd(totals, counter.ordinal() * Long.BYTES, amount);
  }

  private static int messages(int bytes) {
    return Math.max(1, (bytes + BYTES_PER_MESSAGE - 1) / BYTES_PER_MESSAGE);
  }

  private final class SocketCounter implements TrafficCounter {
    private final boolean atCoordinator;

    SocketCounter(boolean atCoordinator) {
      this.atCoordinator = atCoordinator;
    }

    @Override
    public void sent(int bytes) {
      add(Counter.ALL_MESSAGES, messages(bytes));
    }

    @Override
    public void received(int bytes, int reports) {
      if (atCoordinator) {
        add(Counter.COORDINATOR_MESSAGES, messages(bytes));
        add(Counter.COORDINATOR_REPORTS, messages(bytes) + reports);
        add(Counter.COORDINATOR_BYTES, bytes);
      }
    }
  }
}
