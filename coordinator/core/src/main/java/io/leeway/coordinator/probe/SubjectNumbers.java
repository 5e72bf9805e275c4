package io.leeway.coordinator.probe;

import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.link.evidence.Subject;
import io.leeway.model.roster.Positions;

/** Gives the numbers by which polls and probes name subjects. It tells nothing of their filters. */
public interface SubjectNumbers {
  /**
   * Returns the number under which a session's relay is to know a term's question of some sources,
   * or a negative number if it cannot. Call {@link #send} before the relay is told the number.
   */
  int require(RelaySession session, LiveTerm term, Positions sources);

  /** Returns a negative number if the subject may not be probed, or has left the layout. */
  int numberOf(RelaySession session, Subject subject);

  /** Tells the relays of every change that has been made. */
  void send();
}
