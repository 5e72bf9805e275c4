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
 * @param place tells it from a relay that has its id on another host or address, or is zero
 */
public record RelayConfig(
    String zone,
    String id,
    List<String> coordinators,
    ClockError clockError,
    long heapBytes,
    long place) {
  public RelayConfig {
    Names.checkText("zone name", zone);
    coordinators = List.copyOf(coordinators);
    if (coordinators.isEmpty()) {
      throw new IllegalArgumentException("name at least one coordinator");
    }
  }

  /** Assumes the heap that a relay is packaged with. */
  public RelayConfig(String zone, String id, List<String> coordinators, ClockError clockError) {
    this(zone, id, coordinators, clockError, ZoneBudget.USUAL_HEAP_BYTES, 0);
  }

  public RelayConfig withHeap(long bytes) {
    return new RelayConfig(zone, id, coordinators, clockError, bytes, place);
  }

  public RelayConfig withPlace(long hash) {
    return new RelayConfig(zone, id, coordinators, clockError, heapBytes, hash);
  }
}
