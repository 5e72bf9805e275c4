package io.leeway.server;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Placement;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.CoordinatorConfig;
import io.leeway.protocol.text.Notation;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Forgets the replaced coordinators that have certainly stopped, because their addresses are this
 * machine's and are free. A refused connection would prove nothing, since a firewall can refuse. It
 * ends once its own coordinator is established.
 */
final class StoppedProcesses implements AutoCloseable {
  private static final long GAP_MS = 200;

  private final CoordinatorConfig config;
  private final CoordinatorApi api;
  private final Executor runner;

  /** A name can take seconds to resolve, which must not hold up the coordinator. */
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          task -> {
            Thread made = new Thread(task, "stopped-processes");
            made.setDaemon(true);
            return made;
          });

  private volatile List<String> awaited = List.of();

  StoppedProcesses(CoordinatorConfig config, CoordinatorApi api, Executor runner) {
    this.config = config;
    this.api = api;
    this.runner = runner;
  }

  void start() {
    var unused = thread.scheduleWithFixedDelay(this::review, 0, GAP_MS, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void review() {
    List<String> stopped = awaited.stream().filter(StoppedProcesses::hasStopped).toList();
    runner.execute(() -> forget(stopped));
  }

  private void forget(List<String> stopped) {
    Placement placement = api.catalog().placement();
    CoordinatorEntry own = placement.coordinator(config.id());
    if (own == null || !own.address().equals(config.address())) {
      return;
    }
    awaited = placement.formerProcesses();
    if (awaited.isEmpty() && placement.isEstablished(config.id())) {
      close();
    }
    for (String name : stopped) {
      if (awaited.contains(name)) {
        api.submit(UUID.randomUUID().toString(), new Command.Forget(name, true), outcome -> {});
      }
    }
  }

  private static boolean hasStopped(String name) {
    try (Socket trial = new Socket()) {
      InetSocketAddress given = Notation.address(name.substring(name.lastIndexOf('@') + 1));
      InetAddress host = InetAddress.getByName(given.getHostString());
      if (!host.isLoopbackAddress() && NetworkInterface.getByInetAddress(host) == null) {
        return false;
      }
      trial.setReuseAddress(true);
      trial.bind(new InetSocketAddress(host, given.getPort()));
      return true;
    } catch (IOException | IllegalArgumentException e) {
      return false;
    }
  }
}
