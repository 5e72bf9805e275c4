package io.leeway.catalog.zookeeper;

import io.leeway.catalog.state.HistoryId;
import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a coordinator's last {@link Reading}, so that it knows a catalog on old disks even after a
 * restart of its own. A file that is missing, late or damaged only shows less, so nothing waits for
 * it. Any thread may call.
 */
final class ReadingFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReadingFile.class);
  private static final int LAST_SAVE_S = 5;

  private final Path file;

  /** What was read from other members may be of a copy of the catalog, and binds nobody here. */
  private final String heading;

  private final ExecutorService writer = Threads.loop("catalog-reading");
  private final AtomicReference<@Nullable Reading> unsaved = new AtomicReference<>();
  private boolean isFailing;

  ReadingFile(Path folder, String connectString) {
    this.file = folder.resolve("catalog-position");
    this.heading = connectString + "\n";
  }

  Reading read() {
    try {
      return Checksummed.read(file)
          .filter(text -> text.startsWith(heading))
          .map(text -> parse(text.substring(heading.length())))
          .orElse(Reading.NONE);
    } catch (IOException e) {
      warn(e);
      return Reading.NONE;
    }
  }

  /** At most one reading waits, and a later one takes its place. */
  void saveLater(Reading reading) {
    if (unsaved.getAndSet(reading) == null) {
      writer.execute(this::save);
    }
  }

  @Override
  public void close() {
    writer.shutdown();
    try {
      writer.awaitTermination(LAST_SAVE_S, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void save() {
    Reading reading = Objects.requireNonNull(unsaved.getAndSet(null));
    try {
      WholeFiles.createParents(file);
      WholeFiles.writeDurably(file, Checksummed.text(heading + format(reading)));
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        warn(e);
      }
      isFailing = true;
    }
  }

  private void warn(IOException cause) {
    LOG.warn("Cannot use {}, so old catalog disks may go unnoticed: {}", file, cause.toString());
  }

  private static String format(Reading reading) {
    HistoryId history = reading.history();
    return "%s %s %s %s %s"
        .formatted(
            history.foundedAtMs(),
            history.losses(),
            reading.index(),
            reading.zxid(),
            reading.madeAtMs());
  }

  private static Reading parse(String line) {
    long[] fields = Stream.of(line.split(" ", 5)).mapToLong(Long::parseLong).toArray();
    return new Reading(new HistoryId(fields[0], fields[1]), fields[2], fields[3], fields[4]);
  }
}
