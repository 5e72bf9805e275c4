package io.leeway.catalog.zookeeper;

import java.io.IOException;

/** A running member's folder has become like an old one, which only a roll call makes safe. */
final class ShortHistoryException extends IOException {
  private static final long serialVersionUID = 1;

  ShortHistoryException() {
    super("it had to drop a snapshot that the leader's history does not reach");
  }
}
