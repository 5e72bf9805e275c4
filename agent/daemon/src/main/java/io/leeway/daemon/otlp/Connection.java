package io.leeway.daemon.otlp;

/** One TCP connection, by which a sender is known. It closes when the sender's process ends. */
final class Connection {
  private volatile boolean isOpen = true;
  private volatile boolean isOfIntermediary;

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
}
