package io.leeway.server;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.zookeeper.ZooKeeperLog;
import io.leeway.protocol.time.Clock;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Writes to a cluster's catalog as another coordinator would, on the caller's thread. */
final class DirectWriter implements CatalogReplica.Observer, AutoCloseable {
  private static final int MAX_UNANSWERED = 1_000;

  private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
  private final ZooKeeperLog log;
  private final CatalogReplica replica;
  private int unanswered;
  private int made;

  DirectWriter(Cluster cluster) {
    log = new ZooKeeperLog(cluster.catalogConfig.connectString(), null, null, events::add);
    replica = new CatalogReplica(log, Clock.SYSTEM, new SplittableRandom(), this);
    log.start(replica);
  }

  /** Returns once the command has been made at least so many times, each under a key of its own. */
  void write(Command command, int times) throws InterruptedException {
    write(command, times, Clock.SYSTEM::wallUs);
  }

  /** Makes a write that was proposed at an earlier time, and has been on its way since. */
  void writeLate(Command command, long proposedUs) throws InterruptedException {
    write(command, 1, () -> proposedUs);
  }

  private void write(Command command, int times, LongSupplier stampUs) throws InterruptedException {
    made = 0;
    while (made < times) {
      for (; unanswered < Math.min(MAX_UNANSWERED, times - made); unanswered++) {
        replica.submit(UUID.randomUUID().toString(), command, this::onOutcome);
      }
      replica.poll(stampUs.getAsLong());
      Runnable event = events.poll(10, TimeUnit.MILLISECONDS);
      if (event != null) {
        event.run();
      }
    }
  }

  @Override
  public void onApplied(Command command) {}

  @Override
  public void onReplaced() {}

  @Override
  public void close() {
    log.close();
  }

  private void onOutcome(Outcome outcome) {
    unanswered--;
    made += outcome.kind() == Outcome.Kind.DONE ? 1 : 0;
  }
}
