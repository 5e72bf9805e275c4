package io.leeway.workload.record;

import io.leeway.workload.files.WordFile;
import java.io.IOException;
import java.nio.file.Path;

/**
 * When each step's values were handed to each source: a reading of the clock just before, and one
 * just after, both in microseconds after the start. In between, either value counts as true.
 */
public final class Applied {
  /** The longest run that 32 bits of microseconds can describe: 71 minutes. */
  public static final long LONGEST_RUN_US = 0xFFFF_FFFFL;

  private final WordFile file;
  private final int sources;

  private Applied(WordFile file, int sources) {
    this.file = file;
    this.sources = sources;
  }

  static Applied create(Path path, int steps, int sources) throws IOException {
    return new Applied(WordFile.create(path, 2L * steps * sources), sources);
  }

  static Applied open(Path path, int steps, int sources) throws IOException {
    return new Applied(WordFile.open(path, 2L * steps * sources), sources);
  }

  public void set(int step, int source, long beforeUs, long afterUs) {
    file.set(index(step, source), (int) beforeUs);
    file.set(index(step, source) + 1, (int) afterUs);
  }

  public long beforeUs(int step, int source) {
    return Integer.toUnsignedLong(file.get(index(step, source)));
  }

  public long afterUs(int step, int source) {
    return Integer.toUnsignedLong(file.get(index(step, source) + 1));
  }

  private long index(int step, int source) {
    return 2 * ((long) step * sources + source);
  }
}
