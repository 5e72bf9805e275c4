package io.leeway.coordinator.round;

import io.leeway.coordinator.evaluation.EvaluationContext;
import io.leeway.coordinator.evidence.LastReportStore;
import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.link.Frame;
import io.leeway.model.roster.RosterScanner;
import io.leeway.protocol.time.AnswerTimes;
import java.util.Map;

/** What rounds need from the rest of their coordinator. */
public interface RoundContext extends EvaluationContext {

  /** The waits that follow from its longest round trips as they are now. */
  AnswerTimes answerTimes();

  /** To the active relay of one of its zones. */
  long roundTripUs(RelaySession relaySession);

  /** The sessions with the active relays of its zones, by zone number. */
  Map<Integer, RelaySession> relaySessions();

  RosterScanner scanner();

  LastReportStore lastReports();

  void sendToPeers(Frame frame);

  /** Sends this coordinator's partial to all who merge it elsewhere. */
  void publish(Partial partial);

  /** Says that the catalog as it now stands has been confirmed for an instant. */
  void onConfirmed(long instantUs);

  /** Returns whether another thread of this coordinator still waits to answer for a beat. */
  boolean isStillAnsweredElsewhere(long beatUs);

  /** Over how long after a beat its zones report. */
  long spreadUs();

  /** Reads the monotonic clock. */
  long monotonicUs();
}
