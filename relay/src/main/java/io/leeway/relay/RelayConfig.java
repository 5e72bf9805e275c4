package io.leeway.relay;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.time.ClockError;
import io.leeway.relay.evidence.ZoneBudget;
import java.util.List;

/**
 * Which zone a relay serves, and where to start looking for its coordinator.
 *
 * @param id tells the zone's relays apart, in logs
 * @param coordinators one is enough: it will name the others
 * @param clockError how far the host's wall clock can be from true time
 * @param heapBytes the size of its heap, from which its budget for the zone follows
 */
public record RelayConfig(
    String zone, String id, List<String> coordinators, ClockError clockError, long heapBytes) {
  public RelayConfig {
    Names.checkText("zone name", zone);
    coordinators = List.copyOf(coordinators);
    if (coordinators.isEmpty()) {
      throw new IllegalArgumentException("name at least one coordinator");
    }
  }

  /** Assumes the heap that a relay is packaged with. */
  public RelayConfig(String zone, String id, List<String> coordinators, ClockError clockError) {
    this(zone, id, coordinators, clockError, ZoneBudget.USUAL_HEAP_BYTES);
  }

  public RelayConfig withHeap(long bytes) {
    return new RelayConfig(zone, id, coordinators, clockError, bytes);
  }
}
