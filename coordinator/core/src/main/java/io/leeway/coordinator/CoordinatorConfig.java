package io.leeway.coordinator;

import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.share.Answering;
import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.seal.Expiry;
import io.leeway.protocol.time.ClockError;
import io.leeway.protocol.time.ReportTimes;
import java.util.List;
import java.util.function.Supplier;

/**
 * A coordinator's identity and settings.
 *
 * @param address where relays and other coordinators reach it, as host:port
 * @param httpAddress where clients reach it
 * @param clockError how far its wall clock is trusted to be from true time
 * @param spreadUs over how long after a beat the sources of its zones report
 * @param heapBytes the most memory that its process may use
 * @param keys when its keys expire
 */
public record CoordinatorConfig(
    String id,
    String address,
    String httpAddress,
    ClockError clockError,
    long spreadUs,
    Allocator allocator,
    Answering answering,
    long heapBytes,
    Supplier<List<Expiry>> keys) {
  public CoordinatorConfig {
    Names.checkText("coordinator id", id);
    if (spreadUs < ReportTimes.SPREAD_US || spreadUs > ReportTimes.WIDEST_SPREAD_US) {
      throw new IllegalArgumentException("the spread must be between 50 ms and 350 ms");
    }
  }
}
