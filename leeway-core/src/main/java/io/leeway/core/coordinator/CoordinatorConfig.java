package io.leeway.core.coordinator;

import io.leeway.core.allocation.Allocator;
import io.leeway.protocol.datagram.Names;

/**
 * Who a coordinator is.
 *
 * @param address where relays and other coordinators reach it, as host:port
 * @param httpAddress where clients reach it
 * @param clockErrorUs how far its wall clock is trusted to be from true time
 */
public record CoordinatorConfig(
    String id, String address, String httpAddress, long clockErrorUs, Allocator allocator) {
  public CoordinatorConfig {
    Names.checkText("coordinator id", id);
    if (clockErrorUs < 0) {
      throw new IllegalArgumentException("the clock error cannot be negative");
    }
  }
}
