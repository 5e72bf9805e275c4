package io.leeway.server;

import io.leeway.coordinator.allocation.Allocator;
import io.leeway.coordinator.share.Answering;
import io.leeway.protocol.time.ClockError;
import io.leeway.security.Credentials;
import io.leeway.server.alerting.AlertingOptions;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How to run a coordinator. Port 0 in an address takes any free one.
 *
 * @param listen where relays and other coordinators connect
 * @param advertise the {@code host:port} that they are told, or null if it is the same
 * @param http where clients connect
 * @param catalog the catalog's members, as {@code host:port,host:port,...}
 * @param externalZooKeeper they are the operator's own, and know nothing of the credentials
 * @param clockError how far this host's clock is trusted to be from true time
 * @param spread over how long after a beat the sources report
 * @param stateDir where to keep the history of answers, and what shows that the catalog has lost
 *     writes, or null for nowhere
 * @param historyBytes the most that the history may take there
 * @param credentials null to run without security
 */
public record CoordinatorOptions(
    String id,
    InetSocketAddress listen,
    @Nullable String advertise,
    InetSocketAddress http,
    String catalog,
    boolean externalZooKeeper,
    ClockError clockError,
    Duration spread,
    Allocator allocator,
    Answering answering,
    AlertingOptions alerting,
    @Nullable Path stateDir,
    long historyBytes,
    @Nullable Credentials credentials) {

  public CoordinatorOptions {

    if (advertise == null && listen.getAddress().isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "others cannot connect to %s: say where they should with --advertise HOST:PORT"
              .formatted(listen.getHostString()));
    }
  }
}
