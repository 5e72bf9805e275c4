package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.leeway.protocol.time.TimeInterval;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The sockets in {@code CLOSE_WAIT}, which recent kernels count as established. Only a listing of
 * every socket shows them. That takes 30 ms or more, so it is made as often as a small share of a
 * core allows. The listing cannot replace the kernel's count, since it repeats sockets while they
 * change.
 */
final class HalfClosedSockets {
  private static final String ESTABLISHED = "01";
  private static final String CLOSE_WAIT = "08";

  /** The time between two listings is this many times what one takes. */
  private static final int REST = 400;

  private final Path proc;
  private final Duration patience;
  private long dueAtUs = Long.MIN_VALUE;
  private long count;

  /** A listing that takes longer than {@code patience} is cut short. */
  HalfClosedSockets(Path proc, Duration patience) {
    this.proc = proc;
    this.patience = patience;
  }

  /** Returns how many of those that the kernel counts were half closed at the last listing. */
  long among(double kernelsCount, InputSample sample) throws IOException {
    if (sample.atUs() >= dueAtUs || kernelsCount < count) {
      TimeInterval took = sample.time(() -> list(kernelsCount));
      dueAtUs = took.latestUs() + REST * Math.min(took.widthUs(), patience.toMillis() * 1_000);
    }
    return count;
  }

  private void list(double kernelsCount) throws IOException {
    long deadlineNs = System.nanoTime() + patience.toNanos();
    Set<String> halfClosed = new HashSet<>();
    long established = 0;
    for (Path table : List.of(proc.resolve("net/tcp"), proc.resolve("net/tcp6"))) {
      established += Files.exists(table) ? scan(table, halfClosed, deadlineNs) : 0;
    }
    boolean kernelCountsThem = kernelsCount - established > halfClosed.size() / 2.0;
    count = kernelCountsThem ? Math.min(halfClosed.size(), (long) kernelsCount) : 0;
  }

  /** Adds each half-closed socket's addresses, and returns the established sockets. */
  private static long scan(Path table, Set<String> halfClosed, long deadlineNs) throws IOException {
    long established = 0;
    try (BufferedReader rows = Files.newBufferedReader(table, ISO_8859_1)) {
      for (String row = rows.readLine();
          row != null && System.nanoTime() - deadlineNs < 0;
          row = rows.readLine()) {
        // A row has its number, a colon, two addresses and then the state.
        int local = row.indexOf(':') + 2;
        int state = row.indexOf(' ', row.indexOf(' ', local) + 1) + 1;
        if (row.startsWith(ESTABLISHED, state)) {
          established++;
        } else if (row.startsWith(CLOSE_WAIT, state)) {
          halfClosed.add(row.substring(local, state));
        }
      }
    }
    return established;
  }
}
