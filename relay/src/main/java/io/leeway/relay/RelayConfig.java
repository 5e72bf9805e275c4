package io.leeway.relay;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.time.ClockError;
import java.util.List;

/**
 * Which zone a relay serves, and where to start looking for its coordinator.
 *
 * @param id tells the zone's relays apart, in logs
 * @param coordinators one is enough: it will name the others
 * @param clockError how far the host's wall clock can be from true time
 */
public record RelayConfig(
    String zone, String id, List<String> coordinators, ClockError clockError) {
  public RelayConfig {
    Names.checkText("zone name", zone);
    coordinators = List.copyOf(coordinators);
    if (coordinators.isEmpty()) {
      throw new IllegalArgumentException("name at least one coordinator");
    }
  }
}
