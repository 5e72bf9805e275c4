package io.leeway.coordinator.alert;

import io.leeway.link.Frame;

/** The ways to the relays and to the other coordinators. */
public interface Links {
  /** Does nothing unless this coordinator has a session for the zone. */
  void sendToZone(int zone, Frame frame);

  void sendToPeer(String peer, Frame frame);

  /** Returns whether queries are being shed, so that what can be done without is not asked. */
  default boolean isShedding() {
    return false;
  }
}
