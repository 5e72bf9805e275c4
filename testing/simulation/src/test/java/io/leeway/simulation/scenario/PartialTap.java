package io.leeway.simulation.scenario;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.evidence.Partial;
import io.leeway.coordinator.evidence.SummaryReader;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.Wiretap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decodes every partial that is sent. It must be listening before the coordinators start. */
final class PartialTap implements Wiretap {
  private final Map<List<Host>, SummaryReader> readers = new HashMap<>();
  private final Map<Host, Partial> latest = new HashMap<>();

  @Override
  public void onSent(Host from, Host to, MessageCodec.Message message) {
    if (message instanceof Partial encoded) {
      Partial partial =
          encoded.decodedBy(
              readers.computeIfAbsent(List.of(from, to), first -> new SummaryReader()));
      if (partial.summaries().size() > 0) {
        latest.put(from, partial);
      }
    }
  }

  /** Returns a coordinator's last partial that had any summaries. */
  Partial lastOf(Host sender) {
    return requireNonNull(latest.get(sender));
  }
}
