package io.leeway.simulation.world;

import io.leeway.protocol.wire.MessageCodec;

/** Sees every datagram and frame. */
public interface Wiretap {
  default void onSent(Host from, Host to, MessageCodec.Message message, int bytes) {}

  /** Called when the receiving process takes the message, which a paused one does late. */
  default void onReceived(Host from, Host to, MessageCodec.Message message, int bytes) {}
}
