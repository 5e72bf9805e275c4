package io.leeway.catalog.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.catalog.state.CatalogLog.Listener;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.apache.zookeeper.KeeperException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the listener every entry in order, or a snapshot in place of those that were dropped.
 * Entries never change, so it does not matter which member each comes from.
 *
 * <p>All state belongs to the log's thread.
 */
final class LogReader {
  private static final Logger LOG = LoggerFactory.getLogger(LogReader.class);

  /**
   * So many entries are asked for at once, which leaves a session room for confirmations. Their
   * sizes are not known beforehand, but the log is compacted by its bytes.
   */
  private static final int WINDOW = 240;

  /** Nothing more is asked for while so many entries wait for the listener. */
  private static final int MAX_WAITING = 64;

  private static final long RETRY_MS = 50;

  /** A snapshot, and what is left to do with it on the listener's thread. */
  private record Prepared(Manifest manifest, Runnable rest) {}

  private final Ensemble ensemble;
  private final Snapshots snapshots;
  private final HistoryCheck historyCheck;
  private final ScheduledExecutorService loop;
  private final Executor snapshotThread;
  private final Executor listenerThread;
  private final Listener listener;
  private final Runnable onProgress;

  /** The entries that follow {@link #deliveredIndex}, in order. */
  private final Deque<CompletableFuture<Request.Content>> fetches = new ArrayDeque<>();

  private long deliveredIndex;
  private int waitingForListener;
  private boolean recovering;

  /** Whether it has reached the log's end since it started, or last needed a snapshot. */
  private boolean hasCaughtUp;

  LogReader(
      Ensemble ensemble,
      HistoryCheck historyCheck,
      ScheduledExecutorService loop,
      Executor snapshotThread,
      Executor listenerThread,
      Listener listener,
      Runnable onProgress) {
    this.ensemble = ensemble;
    this.snapshots = new Snapshots(ensemble);
    this.historyCheck = historyCheck;
    this.loop = loop;
    this.snapshotThread = snapshotThread;
    this.listenerThread = listenerThread;
    this.listener = listener;
    this.onProgress = onProgress;
  }

  long deliveredIndex() {
    return deliveredIndex;
  }

  /** Delivers what has arrived, and asks for what the members have announced. */
  void advance() {
    while (!fetches.isEmpty() && fetches.getFirst().isDone()) {
      fetches.removeFirst().whenComplete(this::onFetched);
    }
    onProgress.run();
    long lastIndex = ensemble.lastIndex();
    hasCaughtUp |= deliveredIndex > 0 && deliveredIndex == lastIndex;
    while (!recovering
        && deliveredIndex + fetches.size() < lastIndex
        && fetches.size() < WINDOW
        && waitingForListener < MAX_WAITING) {
      long index = deliveredIndex + fetches.size() + 1;
      Request<Request.Content> read = Request.read(Nodes.entry(index));
      CompletableFuture<Request.Content> fetch =
          hasCaughtUp ? ensemble.callMemberWith(index, read) : ensemble.transfer(index, read);
      fetches.addLast(fetch);
      fetch.whenComplete((content, failure) -> advance());
    }
  }

  /** Calls the listener, after all that has been delivered so far. */
  void deliver(Consumer<Listener> event) {
    waitingForListener++;
    listenerThread.execute(
        () -> {
          try {
            event.accept(listener);
          } finally {
            loop.execute(this::onHeard);
          }
        });
  }

  private void onHeard() {
    waitingForListener--;
    advance();
  }

  private void onFetched(Request.Content content, @Nullable Throwable failure) {
    long index = deliveredIndex + 1;
    if (failure == null) {
      deliveredIndex = index;
      historyCheck.onEntry(index, content.stat());
      deliver(to -> to.onEntry(index, content.data()));
      return;
    }
    fetches.clear();
    recovering = true;
    if (failure instanceof KeeperException.NoNodeException) {
      // The member once had this entry, so it has been dropped.
      CompletableFuture.supplyAsync(() -> fetchSnapshot(index), snapshotThread)
          .whenCompleteAsync(this::onSnapshot, loop);
    } else {
      loop.schedule(this::resume, RETRY_MS, MILLISECONDS);
    }
  }

  private Prepared fetchSnapshot(long index) {
    try {
      return prepare(snapshots.fetch(index));
    } catch (KeeperException | IOException | InterruptedException e) {
      throw new CompletionException(e);
    }
  }

  /** A snapshot that cannot be read must stop the listener, and not be fetched again. */
  private Prepared prepare(Snapshots.Fetched snapshot) {
    Manifest manifest = snapshot.manifest();
    try {
      return new Prepared(
          manifest, listener.prepare(manifest.index(), manifest.fingerprint(), snapshot.state()));
    } catch (RuntimeException e) {
      return new Prepared(
          manifest,
          () -> {
            throw e;
          });
    }
  }

  private void onSnapshot(Prepared snapshot, @Nullable Throwable failure) {
    if (failure != null) {
      LOG.info("Will try again to fetch the catalog's snapshot: {}", failure.getMessage());
      loop.schedule(this::resume, RETRY_MS, MILLISECONDS);
      return;
    }
    deliveredIndex = snapshot.manifest().index();
    hasCaughtUp = false;
    historyCheck.onSnapshot(snapshot.manifest());
    deliver(to -> snapshot.rest().run());
    resume();
  }

  private void resume() {
    recovering = false;
    advance();
  }
}
