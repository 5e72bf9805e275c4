package io.leeway.daemon.otlp;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** One TCP connection, by which a sender is known. It closes when the sender's process ends. */
final class Connection {
  private volatile boolean isOpen = true;
  private volatile boolean isOfIntermediary;
  private @Nullable UUID owner;

  boolean isOpen() {
    return isOpen;
  }

  void onClose() {
    isOpen = false;
  }

  /**
   * Whether it has shown itself to be a Collector's or a proxy's, which many processes may share.
   */
  boolean isOfIntermediary() {
    return isOfIntermediary;
  }

  void onIntermediarySeen() {
    isOfIntermediary = true;
  }

  /** Notes whose collection has come by it. It cannot be the own connection of two senders. */
  void onUsedBy(UUID resource) {
    if (owner == null) {
      owner = resource;
    } else if (!owner.equals(resource)) {
      onIntermediarySeen();
    }
  }
}
