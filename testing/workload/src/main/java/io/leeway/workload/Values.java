package io.leeway.workload;

import io.leeway.workload.files.WordFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalDouble;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The file values.f32, which has a float for each step, source and metric; and limits.f32, if there
 * is one, which has the most that each source can ever hold of each metric.
 */
public final class Values {
  private static final String FILE = "values.f32";
  private static final String LIMITS = "limits.f32";

  private final WordFile file;
  private final @Nullable WordFile limits;
  private final int sources;
  private final int metrics;

  private Values(WordFile file, @Nullable WordFile limits, Outline outline, int sources) {
    this.file = file;
    this.limits = limits;
    this.sources = sources;
    this.metrics = outline.metrics().size();
  }

  static Values open(Path folder, Outline outline, int sources) throws IOException {
    Path limitsFile = folder.resolve(LIMITS);
    WordFile limits =
        Files.exists(limitsFile)
            ? WordFile.open(limitsFile, (long) sources * outline.metrics().size())
            : null;
    return new Values(
        WordFile.open(folder.resolve(FILE), count(outline, sources)), limits, outline, sources);
  }

  /** A new file of zeros, to be filled with {@link #set}. */
  public static Values create(Path folder, Outline outline, int sources) throws IOException {
    Files.deleteIfExists(folder.resolve(LIMITS));
    return new Values(
        WordFile.create(folder.resolve(FILE), count(outline, sources)), null, outline, sources);
  }

  /** Gives the workload in the folder limits, which are by source and then metric. */
  public static void writeLimits(Path folder, float[][] limits) throws IOException {
    WordFile file =
        WordFile.create(folder.resolve(LIMITS), (long) limits.length * limits[0].length);
    long index = 0;
    for (float[] ofSource : limits) {
      for (float limit : ofSource) {
        file.set(index++, Float.floatToRawIntBits(limit));
      }
    }
  }

  /**
   * Writes the limits to a folder, and for each of an outline's steps the values of one of these.
   */
  public Values copy(Path folder, Outline outline, IntUnaryOperator ownStep) throws IOException {
    Values copy = create(folder, outline, sources);
    long row = (long) sources * metrics;
    for (int step = 0; step < outline.steps(); step++) {
      copy(file, ownStep.applyAsInt(step) * row, copy.file, step * row, row);
    }
    if (limits != null) {
      copy(limits, 0, WordFile.create(folder.resolve(LIMITS), row), 0, row);
    }
    return copy;
  }

  private static void copy(WordFile from, long first, WordFile to, long place, long words) {
    for (long word = 0; word < words; word++) {
      to.set(place + word, from.get(first + word));
    }
  }

  /** Empty if the workload has no limits. */
  public OptionalDouble limit(int source, int metric) {
    return limits == null
        ? OptionalDouble.empty()
        : OptionalDouble.of(Float.intBitsToFloat(limits.get(index(0, source, metric))));
  }

  public float get(int step, int source, int metric) {
    return Float.intBitsToFloat(file.get(index(step, source, metric)));
  }

  public void set(int step, int source, int metric, float value) {
    file.set(index(step, source, metric), Float.floatToRawIntBits(value));
  }

  private long index(int step, int source, int metric) {
    return ((long) step * sources + source) * metrics + metric;
  }

  private static long count(Outline outline, int sources) {
    return (long) outline.steps() * sources * outline.metrics().size();
  }
}
