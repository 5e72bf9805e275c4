package io.leeway.coordinator.estimate;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.share.Subscribers;

/** What estimates need of the rest of the coordinator. */
public interface EstimateContext extends FailureListener {
  String self();

  Catalog catalog();

  long longestPeerRoundTripUs();

  Subscribers subscribers();
}
