package io.leeway.bench.role;

import io.leeway.bench.fleet.RelayLayout;
import io.leeway.bench.fleet.Secrets;
import io.leeway.network.EventLoops;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.time.ClockError;
import io.leeway.relay.RelayConfig;
import io.leeway.relay.host.RelayHost;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** Runs many relays on a few threads. Each has its own port and link, as if it were alone. */
public record RelaysRole(
    List<RelayLayout.Seat> seats,
    List<String> coordinators,
    Optional<Duration> clockError,
    int threads,
    Secrets secrets,
    TrafficMeter meter) {

  /** Blocks until the process is ended. */
  public void run() throws IOException, InterruptedException {
    ClockError error = clockError.map(ClockError::declared).orElse(ClockError.UNKNOWN);
    try (EventLoops loops = new EventLoops("relays", threads)) {
      for (RelayLayout.Seat seat : seats) {
        RelayConfig config = new RelayConfig(seat.zone().name(), seat.id(), coordinators, error);
        RelayHost.start(config, seat.address(), secrets.ofRelay(seat.zone()), loops, meter);
      }
      LoggerFactory.getLogger(RelaysRole.class).info("Serving agents on {} ports", seats.size());
      Thread.sleep(Long.MAX_VALUE);
    }
  }
}
