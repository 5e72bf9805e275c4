package io.leeway.server.alerting;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a recurring save on a thread of its own, so that a disk that hangs holds up no page. */
final class DiskWork implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWork.class);

  /** A page waits this long to be saved, or a crash just after its post would lose it. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final ExecutorService thread;
  private Future<?> latest = CompletableFuture.completedFuture(true);

  DiskWork(String name) {
    thread =
        Executors.newSingleThreadExecutor(
            work -> {
              Thread saver = new Thread(work, name);
              saver.setDaemon(true);
              return saver;
            });
  }

  /** Waits a moment for a save. It skips the save while an earlier one is still under way. */
  void runBriefly(Runnable save) throws InterruptedException {
    if (!latest.isDone()) {
      return;
    }
    latest = thread.submit(save);
    try {
      latest.get(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
    } catch (TimeoutException slow) {
      LOG.warn("The disk is slow, so pages that the catalog lacks are sent before they are saved");
    } catch (ExecutionException e) {
      LOG.warn("Cannot save the pages that the catalog lacks", e.getCause());
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
