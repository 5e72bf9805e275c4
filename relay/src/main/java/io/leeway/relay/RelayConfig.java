package io.leeway.relay;

import io.leeway.protocol.datagram.Names;
import java.util.List;
import java.util.OptionalLong;

/**
 * Which zone a relay serves, and where to start looking for its coordinator.
 *
 * @param id tells the zone's relays apart, in logs
 * @param coordinators one is enough: it will name the others
 * @param clockErrorUs how far the host's wall clock is promised to be from true time, if at all
 */
public record RelayConfig(
    String zone, String id, List<String> coordinators, OptionalLong clockErrorUs) {
  public RelayConfig {
    Names.checkText("zone name", zone);
    coordinators = List.copyOf(coordinators);
    if (coordinators.isEmpty()) {
      throw new IllegalArgumentException("name at least one coordinator");
    }
  }
}
