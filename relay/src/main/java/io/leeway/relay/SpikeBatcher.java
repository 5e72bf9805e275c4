package io.leeway.relay;

import io.leeway.link.Spike;
import io.leeway.link.Spikes;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.NoticeTimes;
import java.util.ArrayList;
import java.util.List;

/** Sends the first spike at once, and gathers those that follow it closely into one frame. */
final class SpikeBatcher {
  private final List<Spike> waiting = new ArrayList<>();
  private long sentAtUs;

  SpikeBatcher(long nowUs) {
    this.sentAtUs = nowUs - NoticeTimes.ALARM_BATCH_US;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  boolean hasRoom() {
    return waiting.size() < Zone.MAX_SOURCES;
  }

  void add(Spike spike) {
    waiting.add(spike);
  }

  /** Sends the batch if it is due, and returns when to be called again. */
  long poll(long nowUs, Uplink uplink) {
    if (!waiting.isEmpty() && nowUs >= sentAtUs + NoticeTimes.ALARM_BATCH_US) {
      uplink.send(new Spikes(List.copyOf(waiting)));
      waiting.clear();
      sentAtUs = nowUs;
    }
    return waiting.isEmpty() ? Long.MAX_VALUE : sentAtUs + NoticeTimes.ALARM_BATCH_US;
  }
}
