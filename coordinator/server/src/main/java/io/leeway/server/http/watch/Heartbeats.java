package io.leeway.server.http.watch;

import io.leeway.protocol.time.LivenessTimes;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiClock;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the coordinator's health periodically, sends it to the streams as a heartbeat, and logs
 * changes. None is sent while the coordinator's thread is stuck. While that is only busy, the last
 * status is repeated, since clients that left would make the other coordinators busier too.
 */
public final class Heartbeats {
  public static final long INTERVAL_MS = 250;
  private static final long MOST_REPEATS = LivenessTimes.LONGEST_TURN_US / 1_000 / INTERVAL_MS;

  private static final Logger LOG = LoggerFactory.getLogger(Heartbeats.class);

  private record Status(@Nullable String problem, int queries) {}

  private final CoordinatorGateway gateway;
  private final WatchStreams streams;
  private final ApiClock clock;
  private @Nullable String loggedProblem = "it is starting";
  private boolean awaitingStatus;
  private long lastWorkedAtUs;
  private int repeats;

  public Heartbeats(CoordinatorGateway gateway, WatchStreams streams, ApiClock clock) {
    this.gateway = gateway;
    this.streams = streams;
    this.clock = clock;
  }

  public void beat() {
    long workedAtUs = gateway.workedAtUs();
    if (!awaitingStatus) {
      awaitingStatus = true;
      repeats = 0;
      gateway
          .ask(
              coordinatorApi ->
                  new Status(
                      coordinatorApi.problem(), coordinatorApi.catalog().countShownQueries()))
          .andThen(done -> awaitingStatus = false)
          .onSuccess(this::handleStatus);
    } else if (workedAtUs != lastWorkedAtUs && repeats++ < MOST_REPEATS) {
      streams.onHeartbeat(Event.heartbeat(clock.nowUs(), loggedProblem == null));
    }
    lastWorkedAtUs = workedAtUs;
  }

  private void handleStatus(Status status) {
    String problem = status.problem();
    streams.setQueryCount(status.queries());
    streams.onHeartbeat(Event.heartbeat(clock.nowUs(), problem == null));
    if (!Objects.equals(problem, loggedProblem)) {
      loggedProblem = problem;
      LOG.info(problem == null ? "Ready for clients" : "Not ready for clients: " + problem);
    }
  }
}
