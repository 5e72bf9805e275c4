package io.leeway.server.timeline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.keeper.StepDisk;
import io.leeway.coordinator.keeper.StepRecord;
import io.leeway.protocol.time.Clock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The only threads that touch the {@link StepArchive}, so that the keeper never waits for the disk.
 * Steps that cannot be written wait in memory, up to a limit, and are read from there meanwhile.
 */
final class StepFiles implements StepDisk, StepBackup {
  /** With a large heap, this is two hours of 5,000 groups. */
  private static final long MAX_WAITING_BYTES =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final int BYTES_PER_RECORD = 100;
  private static final long PATIENCE_MS = 5_000;
  private static final long COPY_PATIENCE_MS = 30_000;
  private static final long TIDY_MS = 10_000;

  private record Batch(List<StepRecord> brief, List<StepRecord> lasting, long nowUs, long bytes) {}

  private interface Copying<T> {
    T with(StepArchive archive) throws IOException;
  }

  private final StepParts parts;
  private final Path folder;
  private final Executor keeper;
  private final ToLongFunction<HistoryId> clusters;
  private final Troubles troubles;
  private final Clock clock;
  private final ScheduledExecutorService worker = Timeline.pool(1, "steps");
  private final ScheduledExecutorService tidier = Timeline.pool(1, "steps-tidy");
  private final AtomicLong waitingBytes = new AtomicLong();
  private volatile @Nullable StepArchive archive;
  private volatile long workingSinceUs = Long.MAX_VALUE;

  /** Steps from before this time have been dropped, so no mark may be earlier. */
  private volatile long droppedUntilUs = Long.MIN_VALUE;

  // These belong to the worker.
  private final Deque<Batch> unwritten = new ArrayDeque<>();
  private long markUs = NO_MARK;

  /** Every step that it has been given is from before this time. */
  private long givenUntilUs = Long.MIN_VALUE;

  /** Starts its threads. The folder is made when it is first needed. */
  StepFiles(
      Path folder,
      Executor keeper,
      ToLongFunction<HistoryId> clusters,
      Troubles troubles,
      Clock clock) {
    this.folder = folder;
    this.keeper = keeper;
    this.clusters = clusters;
    this.troubles = troubles;
    this.clock = clock;
    this.parts = new StepParts(file -> troubles.note(Troubles.Kind.DAMAGED, file));
    tidier.scheduleWithFixedDelay(this::tidy, TIDY_MS, TIDY_MS, MILLISECONDS);
  }

  @Override
  public long clusterOf(HistoryId history) {
    return clusters.applyAsLong(history);
  }

  @Override
  public void write(List<StepRecord> brief, List<StepRecord> lasting, long mark, long nowUs) {
    Batch batch = new Batch(brief, lasting, nowUs, bytesOf(brief) + bytesOf(lasting));
    if (isStuck() || waitingBytes.get() > MAX_WAITING_BYTES) {
      troubles.note(Troubles.Kind.STEPS_WAIT, "it is too slow");
    }
    if (waitingBytes.get() > MAX_WAITING_BYTES) {
      troubles.note(Troubles.Kind.STEPS_DROPPED, "");
      droppedUntilUs = endOf(batch);
      if (!isStuck()) {
        run(this::flush);
      }
      return;
    }
    waitingBytes.addAndGet(batch.bytes);
    run(
        () -> {
          unwritten.add(batch);
          markUs = mark;
          givenUntilUs = Math.max(givenUntilUs, endOf(batch));
          flush();
        });
  }

  @Override
  public void read(String sequence, long fromUs, long untilUs, Consumer<@Nullable Reading> done) {
    CompletableFuture<@Nullable Reading> result = new CompletableFuture<>();
    if (isStuck()) {
      troubles.note(Troubles.Kind.STEPS_WAIT, "it is too slow");
      result.complete(null);
    } else {
      run(() -> result.complete(result.isDone() ? null : find(sequence, fromUs, untilUs)));
    }
    result.completeOnTimeout(null, PATIENCE_MS, MILLISECONDS).thenAcceptAsync(done, keeper);
  }

  @Override
  public CompletableFuture<Part> save(@Nullable String from) {
    return copy(open -> parts.read(open, from));
  }

  @Override
  public CompletableFuture<Void> restore(byte[] steps) {
    return copy(open -> {
          parts.store(open, StepParts.Contents.of(steps), clock.wallUs());
          return true;
        })
        .thenAccept(stored -> {});
  }

  long bytes() {
    StepArchive open = archive;
    return open == null ? 0 : open.bytes();
  }

  /** Does now what it would do in the next seconds. */
  CompletableFuture<?> whenTidied() {
    return CompletableFuture.runAsync(this::flush, worker).thenRunAsync(this::tidy, tidier);
  }

  /** Writes what is waiting, unless that takes long. */
  void close() {
    CompletableFuture.runAsync(this::flush, worker)
        .thenRunAsync(this::closeArchive, tidier)
        .completeOnTimeout(null, PATIENCE_MS / 2, MILLISECONDS)
        .join();
    worker.shutdown();
    tidier.shutdown();
  }

  /** The work is the tidier's, so that no new step waits for a backup. */
  private <T> CompletableFuture<T> copy(Copying<T> work) {
    CompletableFuture<T> result = new CompletableFuture<>();
    run(
        () -> {
          try {
            StepArchive open = open();
            flush();
            if (!unwritten.isEmpty()) {
              throw new IOException("its disk has yet to take the latest");
            }
            tidier.execute(() -> copyInto(result, work, open));
          } catch (IOException | RuntimeException e) {
            result.completeExceptionally(e);
          }
        });
    return result.orTimeout(COPY_PATIENCE_MS, MILLISECONDS);
  }

  private static <T> void copyInto(CompletableFuture<T> result, Copying<T> work, StepArchive open) {
    try {
      if (!result.isDone()) {
        result.complete(work.with(open));
      }
    } catch (IOException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  private boolean isStuck() {
    return workingSinceUs < Clock.SYSTEM.monotonicUs() - MILLISECONDS.toMicros(PATIENCE_MS);
  }

  private void run(Runnable work) {
    worker.execute(
        () -> {
          workingSinceUs = Clock.SYSTEM.monotonicUs();
          try {
            work.run();
          } finally {
            workingSinceUs = Long.MAX_VALUE;
          }
        });
  }

  private StepArchive open() throws IOException {
    if (archive == null) {
      archive = new StepArchive(folder, file -> troubles.note(Troubles.Kind.DAMAGED, file));
    }
    return archive;
  }

  private @Nullable Reading find(String sequence, long fromUs, long untilUs) {
    try {
      List<StepRecord> brief = open().read(/* isBrief= */ true, sequence, fromUs, untilUs);
      List<StepRecord> lasting = open().read(/* isBrief= */ false, sequence, fromUs, untilUs);
      Predicate<StepRecord> isWanted =
          one ->
              one.timeUs() >= fromUs && one.timeUs() < untilUs && one.sequence().equals(sequence);
      for (Batch batch : unwritten) {
        batch.brief.stream().filter(isWanted).forEach(brief::add);
        batch.lasting.stream().filter(isWanted).forEach(lasting::add);
      }
      return Reading.of(brief, lasting, open().firstMarkUs());
    } catch (IOException | RuntimeException e) {
      noteFailure(e);
      return null;
    }
  }

  private void flush() {
    if (unwritten.isEmpty()) {
      return;
    }
    try {
      while (!unwritten.isEmpty()) {
        Batch next = unwritten.element();
        open().append(next.brief, next.lasting, next.nowUs);
        waitingBytes.addAndGet(-unwritten.remove().bytes);
      }
      open().setMark(Math.max(markUs, droppedUntilUs));
    } catch (IOException | RuntimeException e) {
      noteFailure(e);
      markFailure();
    }
  }

  /**
   * A disk that has failed has lost its mark. It is given one that is after all its steps, so that
   * it can still vouch for any time in which its coordinator is down.
   */
  private void markFailure() {
    StepArchive open = archive;
    try {
      if (open != null && markUs != NO_MARK) {
        open.replaceErasedMark(Math.max(markUs, Math.max(givenUntilUs, droppedUntilUs)));
      }
    } catch (IOException e) {
      noteFailure(e);
    }
  }

  private void tidy() {
    run(this::flush);
    try {
      StepArchive open = archive;
      if (open != null) {
        open.tidy(clock.wallUs());
      } else if (Files.exists(folder)) {
        // Its files must expire although there is no window any more.
        run(() -> find("", 0, 0));
      }
    } catch (IOException | RuntimeException e) {
      noteFailure(e);
    }
  }

  private void closeArchive() {
    StepArchive open = archive;
    try {
      if (open != null) {
        open.close();
      }
    } catch (IOException e) {
      noteFailure(e);
    }
  }

  private void noteFailure(Exception e) {
    boolean isPlain = e.getClass() == IOException.class;
    troubles.note(
        Troubles.Kind.STEPS_WAIT, isPlain ? String.valueOf(e.getMessage()) : e.toString());
  }

  private static long bytesOf(List<StepRecord> records) {
    return records.stream().mapToLong(record -> BYTES_PER_RECORD + record.body().length).sum();
  }

  private static long endOf(Batch batch) {
    return Math.max(batch.nowUs, Math.max(endOf(batch.brief), endOf(batch.lasting)));
  }

  private static long endOf(List<StepRecord> records) {
    return records.stream().mapToLong(record -> record.timeUs() + 1).max().orElse(0);
  }
}
