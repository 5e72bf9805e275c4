package io.leeway.network;

/** Is told of each datagram or frame that passes through a socket. */
public interface TrafficCounter {
  void sent(int bytes);

  /**
   * Counts one that has arrived.
   *
   * @param reports for how many sources, or groups of them, it carries a value
   */
  void received(int bytes, int reports);
}
