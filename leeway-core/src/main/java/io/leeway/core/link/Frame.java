package io.leeway.core.link;

import io.leeway.protocol.wire.Vocabulary;

/** A message on a link. */
public interface Frame extends Vocabulary.Message {
  int MAX_BYTES = 64 << 20;

  Vocabulary<Frame> WIRE =
      new Vocabulary<Frame>(4)
          .with(1, RelayHello.class, RelayHello::read)
          .with(2, Redirect.class, Redirect::read)
          .with(3, Pulse.class, Pulse::read)
          .with(4, Heartbeat.class, Heartbeat::read)
          .with(5, Assignment.class, Assignment::read)
          .with(6, Directory.class, Directory::read)
          .with(7, Applications.class, Applications::read)
          .with(8, Digest.class, Digest::read)
          .with(9, Plan.class, Plan::read)
          .with(10, Rules.class, Rules::read)
          .with(11, Poll.class, Poll::read)
          .with(12, Probe.class, Probe::read)
          .with(13, Spikes.class, Spikes::read)
          .with(20, PeerHello.class, PeerHello::read)
          .with(21, PeerHeartbeat.class, PeerHeartbeat::read)
          .with(22, Partial.class, Partial::read)
          .with(23, Refresh.class, Refresh::read)
          .with(24, Sightings.class, Sightings::read)
          .with(25, Inquiry.class, Inquiry::read)
          .with(26, Census.class, Census::read);

  /**
   * For how many sources, or groups of them, this carries a value, an interval or a statistic from
   * the sources' side. Counted so that batching is not mistaken for filtering.
   */
  default int reports() {
    return 0;
  }
}
