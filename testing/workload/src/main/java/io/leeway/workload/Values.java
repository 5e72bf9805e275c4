package io.leeway.workload;

import io.leeway.workload.files.WordFile;
import java.io.IOException;
import java.nio.file.Path;

/** The file values.f32: a float for each step, source and metric. */
public final class Values {
  private static final String FILE = "values.f32";

  private final WordFile file;
  private final int sources;
  private final int metrics;

  private Values(WordFile file, Outline outline, int sources) {
    this.file = file;
    this.sources = sources;
    this.metrics = outline.metrics().size();
  }

  static Values open(Path folder, Outline outline, int sources) throws IOException {
    return new Values(
        WordFile.open(folder.resolve(FILE), count(outline, sources)), outline, sources);
  }

  /** A new file of zeros, to be filled with {@link #set}. */
  public static Values create(Path folder, Outline outline, int sources) throws IOException {
    return new Values(
        WordFile.create(folder.resolve(FILE), count(outline, sources)), outline, sources);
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
