package io.leeway.simulation.world;

import io.leeway.protocol.wire.MessageCodec;

/** Sees every datagram and frame. */
public interface Wiretap {
  /** A state machine has sent a message. */
  default void onSent(Host from, Host to, MessageCodec.Message message) {}

  /** A state machine takes a message, which a paused one does late. */
  default void onReceived(Host from, Host to, MessageCodec.Message message) {}

  /** A paused process is about to take a datagram, which it could have had at an earlier time. */
  default void onKeptWaiting(Host from, MessageCodec.Message message, long sinceUs) {}

  /** What really goes on the network: for a link, also copies, parity and acknowledgements. */
  default void onTransmitted(Host from, Host to, MessageCodec.Message message, int bytes) {}

  /** A process has read what was transmitted. */
  default void onArrived(Host from, Host to, MessageCodec.Message message, int bytes) {}
}
