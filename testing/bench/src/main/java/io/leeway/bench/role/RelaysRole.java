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
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/** Runs many relays on a few threads. Each has its own port and link, as if it were alone. */
public record RelaysRole(
    List<RelayLayout.Seat> seats,
    List<String> coordinators,
    Optional<Duration> clockError,
    int threads,
    Secrets secrets,
    TrafficMeter meter) {
  /**
   * The relay that connects first becomes active. Without this lead for each zone's first relay,
   * the quicker process of a pair would do the work of both.
   */
  private static final Duration HEAD_START = Duration.ofSeconds(3);

  /** A process with fewer has time for all of them. */
  private static final int MANY_RELAYS = 20;

  /** Blocks until the process is ended. */
  public void run() throws IOException, InterruptedException {
    ClockError error = clockError.map(ClockError::declared).orElse(ClockError.UNKNOWN);
    try (EventLoops loops = new EventLoops("relays", threads)) {
      start(RelayLayout.Seat::isFirstOfZone, error, loops);
      if (seats.size() >= MANY_RELAYS) {
        Thread.sleep(HEAD_START.toMillis());
      }
      start(seat -> !seat.isFirstOfZone(), error, loops);
      LoggerFactory.getLogger(RelaysRole.class).info("Serving agents on {} ports", seats.size());
      Thread.sleep(Long.MAX_VALUE);
    }
  }

  private void start(Predicate<RelayLayout.Seat> some, ClockError error, EventLoops loops)
      throws IOException {
    for (RelayLayout.Seat seat : seats.stream().filter(some).toList()) {
      RelayConfig config = new RelayConfig(seat.zone().name(), seat.id(), coordinators, error);
      RelayHost.start(config, seat.address(), secrets.ofRelay(seat.zone()), loops, meter);
    }
  }
}
