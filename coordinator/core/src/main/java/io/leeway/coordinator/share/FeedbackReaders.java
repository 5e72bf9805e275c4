package io.leeway.coordinator.share;

import io.leeway.coordinator.frame.Feedback;

/** The coordinators that plan and probe by the results of queries which they do not evaluate. */
public interface FeedbackReaders {
  /** Returns whether there are any. */
  boolean doesAnyShare();

  /** Returns whether a coordinator is one of them. */
  boolean shares(String coordinator);

  /** Returns how often one has subscribed afresh, as one does that has restarted. */
  int changesOfSharers();

  void send(String coordinator, Feedback feedback);
}
