package io.leeway.catalog.zookeeper;

import org.apache.zookeeper.ZooKeeper;

/** One connection to one member, and how much of the log that member is known to have. */
final class Session {
  private final ZooKeeper zooKeeper;

  /** Belongs to the log's thread. */
  private long lastIndex;

  Session(ZooKeeper zooKeeper) {
    this.zooKeeper = zooKeeper;
  }

  ZooKeeper zooKeeper() {
    return zooKeeper;
  }

  long lastIndex() {
    return lastIndex;
  }

  void sawEntry(long index) {
    lastIndex = Math.max(lastIndex, index);
  }

  /** Returns at once, although saying goodbye to a member that is gone takes seconds. */
  void close() {
    Threads.daemon("catalog-session-close", this::awaitClosed).start();
  }

  private void awaitClosed() {
    try {
      zooKeeper.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
