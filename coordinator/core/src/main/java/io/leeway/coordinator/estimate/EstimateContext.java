package io.leeway.coordinator.estimate;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.share.Subscribers;
import io.leeway.link.Frame;
import java.util.Map;

/** What estimates need of the rest of the coordinator. */
public interface EstimateContext extends FailureListener {
  String self();

  Catalog catalog();

  /** By zone number. */
  Map<Integer, RelaySession> relaySessions();

  void sendToRelay(RelaySession relaySession, Frame frame);

  long longestPeerRoundTripUs();

  Subscribers subscribers();
}
