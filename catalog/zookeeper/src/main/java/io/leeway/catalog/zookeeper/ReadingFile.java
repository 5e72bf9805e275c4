package io.leeway.catalog.zookeeper;

import io.leeway.catalog.state.HistoryId;
import io.leeway.protocol.seal.WholeFiles;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a coordinator's last {@link Reading}, so that it knows a catalog on old disks even after a
 * restart of its own. Each catalog has its file, so that reading a new one erases nothing. A file
 * that is missing, late or damaged only shows less, so nothing waits long for it. Any thread may
 * call.
 */
final class ReadingFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReadingFile.class);
  private static final String PREFIX = "catalog-position-";
  private static final int LAST_SAVE_S = 5;

  /** A busy log has many entries in this time, and each save takes about a millisecond's work. */
  private static final long REST_MS = 100;

  /** A disk that takes longer is not waited for, or its failure would stop all writes. */
  private static final long PATIENCE_MS = 500;

  private static final long DELETION_GAP_MS = 500;

  private final @Nullable Path folder;

  /** What each file held before this process first wrote it, by its catalog's founding. */
  private final Map<Long, Position> atStart = new HashMap<>();

  private final ScheduledExecutorService writer = Threads.loop("catalog-reading");
  private final AtomicReference<@Nullable Position> unsaved = new AtomicReference<>();
  private volatile long restUntilNs = System.nanoTime();

  /** Whether a wait has run out, and no save has ended since. */
  private volatile boolean isStuck;

  private boolean isFailing;

  /** With no folder, nothing is kept. */
  ReadingFile(@Nullable Path folder) {
    this.folder = folder;
    if (folder != null && Files.isDirectory(folder)) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, PREFIX + "*[0-9]")) {
        files.forEach(this::read);
      } catch (IOException | DirectoryIteratorException e) {
        warn(e);
      }
    }
  }

  /** What earlier runs had read of a catalog. */
  Reading recall(HistoryId history) {
    return atStart.getOrDefault(history.foundedAtMs(), Position.NONE).reading();
  }

  /** What earlier runs had read of every catalog. */
  Collection<Position> recallAll() {
    return atStart.values();
  }

  /** At most one reading waits, and a later one takes its place. */
  void saveLater(Reading reading, Set<String> ensemble) {
    if (folder != null && unsaved.getAndSet(new Position(ensemble, reading)) == null) {
      writer.schedule(this::save, restUntilNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    }
  }

  /**
   * Completes once the latest reading is on the disk, or the disk has failed to take it in time.
   */
  CompletableFuture<?> saveNow() {
    if (folder == null || isStuck || writer.isShutdown()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Boolean> inTime = new CompletableFuture<>();
    writer.execute(
        () -> {
          save();
          inTime.complete(true);
        });
    return inTime
        .completeOnTimeout(false, PATIENCE_MS, TimeUnit.MILLISECONDS)
        .thenAccept(
            wasInTime -> {
              if (!wasInTime) {
                isStuck = true;
                writer.execute(() -> isStuck = false);
              }
            });
  }

  /** Deletes a file whenever it appears, on the one thread that a hung disk may hold up. */
  void keepDeleting(Path file) {
    writer.scheduleWithFixedDelay(
        () -> {
          try {
            Files.deleteIfExists(file);
          } catch (IOException e) {
            LOG.debug("Cannot delete {}", file, e);
          }
        },
        0,
        DELETION_GAP_MS,
        TimeUnit.MILLISECONDS);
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

  private Path fileOf(long foundedAtMs) {
    return Objects.requireNonNull(folder).resolve(PREFIX + foundedAtMs);
  }

  private void read(Path file) {
    try {
      Checksummed.read(file)
          .map(Position::parse)
          .ifPresent(position -> atStart.put(position.reading().history().foundedAtMs(), position));
    } catch (IOException e) {
      warn(e);
    }
  }

  private void save() {
    Position position = unsaved.getAndSet(null);
    if (position == null) {
      return;
    }
    restUntilNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(REST_MS);
    Path file = fileOf(position.reading().history().foundedAtMs());
    try {
      WholeFiles.createParents(file);
      WholeFiles.writeDurably(file, Checksummed.text(position.text()));
      isFailing = false;
    } catch (IOException e) {
      if (!isFailing) {
        warn(e);
      }
      isFailing = true;
    }
  }

  private void warn(Exception cause) {
    LOG.warn("Cannot use {}, so old catalog disks may go unnoticed: {}", folder, cause.toString());
  }
}
