package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Counts the established TCP connections by listing every socket. The kernel's own count would cost
 * nothing, but it includes those that their peers have closed.
 */
final class TcpConnections {
  /** A line begins with its number, two addresses and then its state. */
  private static final int WORDS_BEFORE_STATE = 3;

  private static final String ESTABLISHED = "01 ";

  /** After so many listings in a row that were too slow, it is tried seldom, to save the work. */
  private static final int TRIES = 5;

  private static final long RETRY_US = 30_000_000;

  private final Path proc;
  private final long longestUs;
  private int slowInARow;
  private long slowAtUs;

  /** The other half of the interval is left, so that the rest of a sample is not too old. */
  TcpConnections(Path proc, Sampling sampling) {
    this.proc = proc;
    this.longestUs = sampling.intervalUs() / 2;
  }

  long count(InputSample sample) throws IOException {
    if (slowInARow >= TRIES && sample.atUs() < slowAtUs + RETRY_US) {
      throw tooSlow();
    }
    Path ofIpv6 = proc.resolve("net/tcp6");
    long count =
        countIn(proc.resolve("net/tcp"), sample)
            + (Files.exists(ofIpv6) ? countIn(ofIpv6, sample) : 0);
    slowInARow = 0;
    return count;
  }

  private long countIn(Path listing, InputSample sample) throws IOException {
    long count = 0;
    try (BufferedReader lines = Files.newBufferedReader(listing, ISO_8859_1)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        count += isEstablished(line.stripLeading()) ? 1 : 0;
        if (sample.ageUs() > longestUs) {
          slowInARow++;
          slowAtUs = sample.atUs();
          throw tooSlow();
        }
      }
    }
    return count;
  }

  private static boolean isEstablished(String line) {
    int state = 0;
    for (int word = 0; word < WORDS_BEFORE_STATE; word++) {
      state = line.indexOf(' ', state) + 1;
    }
    return line.startsWith(ESTABLISHED, state);
  }

  private static IOException tooSlow() {
    return new IOException(
        "listing its sockets takes too long to give connections: lengthen interval");
  }
}
