package io.leeway.bench.local;

import io.leeway.bench.fleet.Background;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * The main class of every child. It runs the real program unchanged, and once a second adds to a
 * file what the JVM has allocated, which cannot be seen from outside.
 */
public final class JvmMeter {
  private static final long PERIOD_MS = 1_000;

  private final com.sun.management.ThreadMXBean threads =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  private Map<Long, Long> allocatedByThread = Map.of();

  private JvmMeter() {}

  /** The arguments are the file, the program's main class, and the program's own arguments. */
  public static void main(String[] arguments) throws ReflectiveOperationException {
    Background.run("jvm-meter", () -> new JvmMeter().appendForEver(Path.of(arguments[0])));
    Object own = Arrays.copyOfRange(arguments, 2, arguments.length);
    Class.forName(arguments[1]).getMethod("main", String[].class).invoke(null, own);
  }

  /**
   * Returns the bytes allocated in a span, by a file, to which several lives of a process may have
   * added.
   */
  static long allocatedBytes(Path file, long fromUs, long untilUs) throws IOException {
    return Files.readAllLines(file).stream()
        .map(line -> Arrays.stream(line.split(" ")).mapToLong(Long::parseLong).toArray())
        .filter(fields -> fromUs < fields[0] * 1_000 && fields[0] * 1_000 <= untilUs)
        .mapToLong(fields -> fields[1])
        .sum();
  }

  private void appendForEver(Path file) throws IOException, InterruptedException {
    try (OutputStream out =
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      while (true) {
        Thread.sleep(PERIOD_MS);
        String line = System.currentTimeMillis() + " " + newlyAllocated() + "\n";
        out.write(line.getBytes(StandardCharsets.US_ASCII));
      }
    }
  }

  private long newlyAllocated() {
    long[] ids = threads.getAllThreadIds();
    long[] totals = threads.getThreadAllocatedBytes(ids);
    Map<Long, Long> latest = new HashMap<>();
    long bytes = 0;
    for (int i = 0; i < ids.length; i++) {
      latest.put(ids[i], totals[i]);
      bytes += Math.max(0, totals[i] - allocatedByThread.getOrDefault(ids[i], 0L));
    }
    allocatedByThread = latest;
    return bytes;
  }
}
