package io.leeway.coordinator.round;

import io.leeway.catalog.state.Catalog;
import io.leeway.coordinator.evidence.OutlierRegistry;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.link.Frame;
import java.util.Map;
import java.util.function.Consumer;

/** What rounds need from the rest of their coordinator. */
public interface RoundContext extends FailureListener {
  String self();

  Catalog catalog();

  /** Calls back with true once the catalog holds all that was committed before this call. */
  void whenCurrent(Consumer<Boolean> done);

  /** Whether the coordinator's own clock may be relied on. */
  boolean trustsClock();

  /** Whether an evicted coordinator's zones are on their way to others. */
  boolean isHandingOver();

  /** The sessions with the active relays of its zones, by zone number. */
  Map<Integer, RelaySession> relaySessions();

  OutlierRegistry outliers();

  /** Does nothing if the session has ended. */
  void sendToRelay(RelaySession relaySession, Frame frame);

  void sendToPeers(Frame frame);

  /** Over how long after a beat its zones report. */
  long spreadUs();

  /** Whether relays may be probed for the sums of groups. */
  boolean poolsSums();
}
