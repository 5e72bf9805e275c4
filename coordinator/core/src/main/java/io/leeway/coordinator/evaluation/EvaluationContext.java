package io.leeway.coordinator.evaluation;

import io.leeway.coordinator.alert.Alerts;
import io.leeway.coordinator.evidence.Certifier;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.probe.SubjectNumbers;
import io.leeway.coordinator.share.EvaluatedQueries;
import io.leeway.coordinator.share.FeedbackReaders;
import io.leeway.link.Frame;
import io.leeway.model.roster.Progress;

/** What evaluating queries needs from the rest of the coordinator. */
public interface EvaluationContext extends FailureListener, Certifier.CatalogView {
  String self();

  /** To be told of each step of long work. */
  Progress progress();

  /** Whether the coordinator's own clock may be relied on. */
  boolean trustsClock();

  /**
   * Whether, since the instant, it has heard from none of its peers and from under half of the
   * fleet.
   */
  boolean isCutOffSince(long instantUs);

  OutlierRegistry outliers();

  Alerts alerts();

  Retries retries();

  EvaluatedQueries answered();

  FeedbackReaders subscribers();

  /** Does nothing if the session has ended. */
  void sendToRelay(RelaySession relaySession, Frame frame);

  SubjectNumbers subjectNumbers();
}
