package io.leeway.server;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.leeway.coordinator.evidence.OutlierDisk;
import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a coordinator's notes of outliers as JSON in its state folder, on a thread of its own. */
final class OutlierFile implements OutlierDisk, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OutlierFile.class);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int SECONDS_TO_FINISH = 5;

  private final Path file;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "outliers"));

  /** Only the latest notes are written, however far the disk is behind. */
  private final AtomicReference<@Nullable List<Note>> unwritten = new AtomicReference<>();

  OutlierFile(Path stateDir) {
    this.file = stateDir.resolve("outliers.json");
  }

  @Override
  public List<Note> read() {
    try {
      List<Note> notes =
          Files.exists(file) ? List.of(JSON.readValue(file.toFile(), Note[].class)) : List.of();
      if (notes.stream()
          .anyMatch(it -> it.source() == null || it.metric() == null || it.mark() == null)) {
        throw new IOException("a note is not whole");
      }
      return notes;
    } catch (IOException | NullPointerException e) {
      LOG.warn("Cannot read {}, so only the catalog's outliers are known: {}", file, e.toString());
      return List.of();
    }
  }

  @Override
  public void write(List<Note> notes) {
    if (unwritten.getAndSet(notes) == null && !writer.isShutdown()) {
      writer.execute(this::writeLatest);
    }
  }

  private void writeLatest() {
    List<Note> notes = unwritten.getAndSet(null);
    try {
      WholeFiles.createParents(file);
      WholeFiles.writeDurably(file, JSON.writeValueAsString(notes));
    } catch (IOException e) {
      LOG.warn("Cannot write {}, so a restart may forget an outlier: {}", file, e.toString());
    }
  }

  @Override
  public void close() {
    writer.shutdown();
    try {
      if (!writer.awaitTermination(SECONDS_TO_FINISH, TimeUnit.SECONDS)) {
        LOG.warn("{} is still being written", file);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
