package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** Linux's lists of TCP sockets, which take longer to read with every socket. */
final class TcpTable {
  private static final String ESTABLISHED = "01";

  private TcpTable() {}

  /** Counts the established connections of IPv4 and IPv6, or throws if that takes too long. */
  static long countEstablished(Path proc, Duration patience) throws IOException {
    long deadlineNs = System.nanoTime() + patience.toNanos();
    Path ipv6 = proc.resolve("net/tcp6");
    return count(proc.resolve("net/tcp"), deadlineNs)
        + (Files.exists(ipv6) ? count(ipv6, deadlineNs) : 0);
  }

  private static long count(Path table, long deadlineNs) throws IOException {
    long count = 0;
    try (BufferedReader rows = Files.newBufferedReader(table, ISO_8859_1)) {
      for (String row = rows.readLine(); row != null; row = rows.readLine()) {
        // A row has its number, a colon, two addresses and then the state.
        int remote = row.indexOf(' ', row.indexOf(':') + 2) + 1;
        count += row.startsWith(ESTABLISHED, row.indexOf(' ', remote) + 1) ? 1 : 0;
        if (System.nanoTime() - deadlineNs > 0) {
          throw new IOException("there are too many sockets to list: set host.count_close_wait");
        }
      }
    }
    return count;
  }
}
