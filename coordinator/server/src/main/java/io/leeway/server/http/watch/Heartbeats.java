package io.leeway.server.http.watch;

import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.request.ApiClock;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the coordinator's health periodically, sends it to the streams as a heartbeat, and logs
 * changes. Each heartbeat goes by way of the coordinator's thread, so none is sent while that is
 * stuck.
 */
public final class Heartbeats {
  public static final long INTERVAL_MS = 250;
  private static final Logger LOG = LoggerFactory.getLogger(Heartbeats.class);

  private record Status(@Nullable String problem, int queries) {}

  private final CoordinatorGateway gateway;
  private final WatchStreams streams;
  private final ApiClock clock;
  private @Nullable String loggedProblem = "it is starting";
  private boolean awaitingStatus;

  public Heartbeats(CoordinatorGateway gateway, WatchStreams streams, ApiClock clock) {
    this.gateway = gateway;
    this.streams = streams;
    this.clock = clock;
  }

  public void beat() {
    if (!awaitingStatus) {
      awaitingStatus = true;
      gateway
          .ask(
              coordinatorApi ->
                  new Status(coordinatorApi.problem(), coordinatorApi.catalog().queries().size()))
          .andThen(done -> awaitingStatus = false)
          .onSuccess(this::handleStatus);
    }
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
