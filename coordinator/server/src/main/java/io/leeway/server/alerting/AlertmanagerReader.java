package io.leeway.server.alerting;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads one Alertmanager's pages on a thread of its own, so that a slow read delays no post. */
final class AlertmanagerReader {
  private static final Logger LOG = LoggerFactory.getLogger(AlertmanagerReader.class);

  private static final Duration INTERVAL = Duration.ofSeconds(15);

  /** A sender that has just started waits no longer for the first read. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** The pages that Alertmanager held, or null if it could not be read. */
  record Reading(@Nullable List<AlertmanagerAlert> held) {}

  private final AlertmanagerClient alertmanager;
  private final AtomicReference<@Nullable Reading> untaken = new AtomicReference<>();
  private final CountDownLatch first = new CountDownLatch(1);
  private boolean hasFailed;

  AlertmanagerReader(AlertmanagerClient alertmanager) {
    this.alertmanager = alertmanager;
  }

  /** Reads until the thread is interrupted. */
  void run() {
    try {
      while (true) {
        untaken.set(read());
        first.countDown();
        Thread.sleep(INTERVAL.toMillis());
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  void awaitFirst() throws InterruptedException {
    first.await(PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the latest reading, once. */
  Optional<Reading> take() {
    return Optional.ofNullable(untaken.getAndSet(null));
  }

  private Reading read() throws InterruptedException {
    try {
      Reading reading = new Reading(alertmanager.readAlerts());
      hasFailed = false;
      return reading;
    } catch (IOException | RuntimeException e) {
      if (!hasFailed) {
        LOG.info(
            "Cannot read the alerts of {}, so ends are repeated instead: {}",
            alertmanager,
            e.getMessage());
      }
      hasFailed = true;
      return new Reading(null);
    }
  }
}
