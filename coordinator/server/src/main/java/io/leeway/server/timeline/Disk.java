package io.leeway.server.timeline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.protocol.time.Clock;
import io.leeway.server.store.Entry;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only threads that touch the {@link Archive}, so that no other ever waits for the disk. Every
 * call returns at once. What does not fit in a queue is dropped, and noted as a trouble.
 */
final class Disk {
  private static final Logger LOG = LoggerFactory.getLogger(Disk.class);

  /** With a large heap, this is over a minute of 6,000 queries. */
  private static final long MAX_WAITING_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 32);

  private static final long TIDY_MS = 1_000;
  private static final long RETRY_US = 10_000_000;
  private static final long SLOW_WRITE_US = 10_000_000;
  private static final long SLOW_TIDY_US = 60_000_000;
  private static final long READ_PATIENCE_MS = 3_000;
  private static final long CLOSE_PATIENCE_MS = 2_000;
  private static final int READERS = 4;

  /** Reads something of the archive. */
  interface Reading<T> {
    T from(Archive archive) throws IOException;
  }

  private final Callable<Archive> opener;
  private final Troubles troubles;
  private final ExecutorService writer = Executors.newSingleThreadExecutor(threads("write"));
  private final ExecutorService readers = Executors.newFixedThreadPool(READERS, threads("disk"));
  private final ScheduledExecutorService tidier =
      Executors.newSingleThreadScheduledExecutor(threads("tidy"));
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicInteger overdueReads = new AtomicInteger();
  private final CompletableFuture<Void> tried = new CompletableFuture<>();
  private volatile @Nullable Archive archive;
  private volatile long writingSinceUs = Long.MAX_VALUE;
  private volatile long tidyingSinceUs = Long.MAX_VALUE;
  private volatile boolean isClosed;
  private long retryAtUs = Long.MIN_VALUE;

  /** The opener is called again for as long as it fails. */
  /** It belongs to the writer. */
  private final UnwrittenTransitions unwritten = new UnwrittenTransitions();

  Disk(Callable<Archive> opener, Troubles troubles) {
    this.opener = opener;
    this.troubles = troubles;
    writer.execute(tried::join);
    tidier.scheduleWithFixedDelay(this::tidy, 0, TIDY_MS, MILLISECONDS);
  }

  static DefaultThreadFactory threads(String job) {
    return new DefaultThreadFactory("timeline-" + job, /* daemon= */ true);
  }

  /** Files entries under a time, and completes with whether they were written. */
  CompletableFuture<Boolean> append(Kind kind, List<Entry> entries, long nowUs) {
    long bytes = 64 + entries.stream().mapToLong(Entry::bytes).sum();
    // Transitions are small and are what explains an incident, so beats make way for them.
    if (waitingBytes.get() > (kind == Kind.BEATS ? MAX_WAITING_BYTES : 2 * MAX_WAITING_BYTES)) {
      troubles.note(Troubles.Kind.SLOW, "");
      return CompletableFuture.completedFuture(false);
    }
    waitingBytes.addAndGet(bytes);
    List<Entry> copy = new ArrayList<>(entries);
    try {
      return CompletableFuture.supplyAsync(() -> writeOrKeep(kind, copy, nowUs), writer)
          .whenComplete((written, failure) -> waitingBytes.addAndGet(-bytes));
    } catch (RejectedExecutionException closed) {
      return CompletableFuture.completedFuture(false);
    }
  }

  /** Fails if it takes too long, and at once while every thread is held by a read that has. */
  <T> CompletableFuture<T> read(Reading<T> reading) {
    if (overdueReads.get() >= READERS || isClosed) {
      return CompletableFuture.failedFuture(new IOException("the disk does not answer"));
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    CompletableFuture<Void> work = tried.thenRunAsync(() -> readInto(result, reading), readers);
    result
        .orTimeout(READ_PATIENCE_MS, MILLISECONDS)
        .whenComplete(
            (value, failure) -> {
              if (failure instanceof TimeoutException) {
                overdueReads.incrementAndGet();
                work.whenComplete((late, never) -> overdueReads.decrementAndGet());
              }
            });
    return result;
  }

  /** Tidies now, and not only at the next turn. */
  CompletableFuture<Void> whenTidied() {
    return CompletableFuture.runAsync(this::tidy, tidier);
  }

  /** Notes work that has been waiting for long, which nothing else would. */
  void checkProgress() {
    long nowUs = Clock.SYSTEM.monotonicUs();
    if (writingSinceUs < nowUs - SLOW_WRITE_US
        || tidyingSinceUs < nowUs - SLOW_TIDY_US
        || overdueReads.get() >= READERS) {
      troubles.note(Troubles.Kind.SLOW, "");
    }
  }

  long bytes() {
    Archive open = archive;
    return open == null ? 0 : open.bytes();
  }

  /** Writes what is waiting, unless that takes long. */
  void close() {
    isClosed = true;
    writer.shutdown();
    readers.shutdown();
    CompletableFuture<Void> closed = CompletableFuture.runAsync(this::closeArchive, tidier);
    tidier.shutdown();
    closed.completeOnTimeout(null, CLOSE_PATIENCE_MS, MILLISECONDS).join();
  }

  private void closeArchive() {
    tried.complete(null);
    try {
      writer.awaitTermination(CLOSE_PATIENCE_MS, MILLISECONDS);
      if (archive != null) {
        archive.close();
      }
    } catch (IOException e) {
      LOG.debug("The timeline could not be closed", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> void readInto(CompletableFuture<T> result, Reading<T> reading) {
    Archive open = archive;
    try {
      if (open == null) {
        throw new IOException("there is no folder to read");
      } else if (!result.isDone()) {
        result.complete(reading.from(open));
      }
    } catch (IOException | RuntimeException e) {
      result.completeExceptionally(e);
    }
  }

  /**
   * An append of no beats is a tick, at which the transitions that were refused are tried again.
   */
  private boolean writeOrKeep(Kind kind, List<Entry> entries, long nowUs) {
    if (kind == Kind.TRANSITIONS) {
      return unwritten.writeWith(entries, all -> write(kind, all, nowUs));
    } else if (entries.isEmpty()) {
      unwritten.writeWith(List.of(), all -> write(Kind.TRANSITIONS, all, nowUs));
    }
    return write(kind, entries, nowUs);
  }

  private boolean write(Kind kind, List<Entry> entries, long nowUs) {
    Archive open = archive;
    if (open == null) {
      return false;
    }
    writingSinceUs = Clock.SYSTEM.monotonicUs();
    try {
      open.advanceTo(nowUs);
      return open.append(kind, entries);
    } catch (IOException e) {
      troubles.note(Troubles.Kind.FAILED, e.toString());
      return false;
    } finally {
      writingSinceUs = Long.MAX_VALUE;
    }
  }

  private void tidy() {
    if (Clock.SYSTEM.monotonicUs() < retryAtUs) {
      return;
    }
    tidyingSinceUs = Clock.SYSTEM.monotonicUs();
    try {
      if (archive == null) {
        archive = opener.call();
        troubles.clear(Troubles.Kind.NO_DISK);
        tried.complete(null);
      }
      archive.tidy();
    } catch (Exception e) {
      LOG.debug("The timeline's folder failed", e);
      boolean isPlain = e.getClass() == IOException.class;
      troubles.note(
          archive == null ? Troubles.Kind.NO_DISK : Troubles.Kind.FAILED,
          isPlain ? String.valueOf(e.getMessage()) : e.toString());
      retryAtUs = Clock.SYSTEM.monotonicUs() + RETRY_US;
    } finally {
      tidyingSinceUs = Long.MAX_VALUE;
      tried.complete(null);
    }
  }
}
