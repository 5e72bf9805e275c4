package io.leeway.bench.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The processor time that a JVM's own threads have taken, in microseconds. */
public record JvmWork(long compilingUs, long collectingUs) {
  public static final JvmWork NONE = new JvmWork(0, 0);

  /** Linux counts a thread's time in hundredths of a second. */
  private static final long TICK_US = 10_000;

  /** The groups are a thread's name, and its time in user mode and in the kernel. */
  private static final Pattern STAT = Pattern.compile("\\((.*)\\)(?: \\S+){11} (\\d+) (\\d+) ");

  /** Returns no time where the system does not say. */
  static JvmWork of(long pid) {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
      return threads.map(JvmWork::ofThread).reduce(NONE, JvmWork::plus);
    } catch (IOException | UncheckedIOException goneOrNotLinux) {
      return NONE;
    }
  }

  static JvmWork parse(String stat) {
    Matcher fields = STAT.matcher(stat);
    if (!fields.find()) {
      return NONE;
    }
    String name = fields.group(1);
    long us = TICK_US * (Long.parseLong(fields.group(2)) + Long.parseLong(fields.group(3)));
    return new JvmWork(
        name.matches("C[12] Compiler.*") ? us : 0,
        name.matches("(GC Thread|G1 |Z[A-Z]|VM Thread).*") ? us : 0);
  }

  JvmWork plus(JvmWork other) {
    return new JvmWork(compilingUs + other.compilingUs, collectingUs + other.collectingUs);
  }

  private static JvmWork ofThread(Path thread) {
    try {
      return parse(Files.readString(thread.resolve("stat")));
    } catch (IOException ended) {
      return NONE;
    }
  }
}
