package io.leeway.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.catalog.zookeeper.ZooKeeperLog;
import io.leeway.coordinator.Coordinator;
import io.leeway.coordinator.CoordinatorConfig;
import io.leeway.coordinator.evidence.OutlierDisk;
import io.leeway.coordinator.failure.FailureLog;
import io.leeway.coordinator.frame.CoordinatorFrames;
import io.leeway.model.roster.Progress;
import io.leeway.network.Addresses;
import io.leeway.network.EventLoops;
import io.leeway.network.MachineRunner;
import io.leeway.network.TcpLinks;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.text.Notation;
import io.leeway.protocol.time.Clock;
import io.leeway.security.Credentials;
import io.leeway.security.Expiries;
import io.leeway.server.alerting.Alerting;
import io.leeway.server.http.HttpApi;
import io.leeway.server.http.catalog.LastBackup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A running coordinator: its thread, its links, its view of the catalog, and its HTTP API. */
public final class CoordinatorHost implements AutoCloseable {
  /** What undoes each step of starting, the latest first. */
  private final Deque<Runnable> closers = new ArrayDeque<>();

  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private final Alerting alerting;
  private final TimelineHost timeline;
  private final HttpApi api;
  private final String httpScheme;
  private final CoordinatorConfig config;

  private CoordinatorHost(CoordinatorOptions options, EventLoops loops, TrafficMeter meter)
      throws IOException {
    httpScheme = options.credentials() == null ? "http" : "https";
    alerting = new Alerting(options.alerting(), options.stateDir());
    timeline = new TimelineHost(options, meter);
    closers.push(timeline::close);
    try {
      api =
          new HttpApi(
              timeline.timeline(),
              timeline,
              registry -> {
                new TrafficMetrics(meter, loops.malformedInput()).bindTo(registry);
                alerting.bindTo(registry);
                timeline.bindTo(registry);
              });
      closers.push(api::close);
      config = startCoordinator(options, loops, meter);

    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /**
   * Starts a coordinator, and returns without waiting for the catalog. It takes one of the loops,
   * and does not close them.
   */
  public static CoordinatorHost start(
      CoordinatorOptions options, EventLoops loops, TrafficMeter meter) throws IOException {
    return new CoordinatorHost(options, loops, meter);
  }

  /** Where relays and other coordinators reach it, as {@code host:port}. */
  public String address() {
    return config.address();
  }

  /** Where clients reach it. */
  public URI httpAddress() {
    return URI.create(httpScheme + "://" + config.httpAddress());
  }

  /**
   * Completes, with the reason, if this coordinator's state can no longer be trusted. If it had
   * read anything, it has then stopped, and saved its copy of the catalog.
   */
  public CompletableFuture<String> failure() {
    return failure;
  }

  List<String> endpoints() {
    return api.endpoints();
  }

  /** Stops without notifying anyone, as a crash would. */
  @Override
  public synchronized void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
  }

  private CoordinatorConfig startCoordinator(
      CoordinatorOptions options, EventLoops loops, TrafficMeter meter) throws IOException {
    MachineRunner runner = loops.newRunner();
    Credentials forCatalog = options.externalZooKeeper() ? null : options.credentials();
    ZooKeeperLog log = new ZooKeeperLog(options.catalog(), forCatalog, options.stateDir(), runner);
    closers.push(log::close);
    HostThreads threads = new HostThreads(runner, loops);
    closers.push(threads::close);
    OutlierDisk outliers = openOutliers(options.stateDir());
    TcpLinks links =
        new TcpLinks(
            CoordinatorFrames.WIRE, loops, runner, meter.atCoordinator(), options.credentials());
    closers.push(() -> runner.stop(links::close));

    CoordinatorConfig identity =
        identify(
            options,
            links.listen(options.listen()),
            api.listen(options.http(), options.credentials()));
    Path folder =
        Objects.requireNonNullElse(
            options.stateDir(), Path.of(System.getProperty("java.io.tmpdir")));
    SplittableRandom random = new SplittableRandom(new SecureRandom().nextLong());
    Coordinator coordinator =
        runner.call(
            () -> {
              Coordinator made =
                  new Coordinator(
                      identity,
                      Clock.SYSTEM,
                      random,
                      links,
                      log,
                      api.answerListener(),
                      new FailureLog(),
                      Progress.IGNORED,
                      threads.forCoordinator(),
                      timeline.forKeeper());
              made.keepOutliersOn(outliers);
              alerting.restorePages(made.coordinatorApi());
              Path waiver = folder.resolve(WitnessWait.WAIVER_FILE).toAbsolutePath();
              WitnessWait wait =
                  new WitnessWait(log.requireClearance(waiver), made::catalog, runner);
              log.start(made.logListener());
              Witnesses witnesses = new Witnesses(made, runner, log, wait, options.credentials());
              closers.push(witnesses::close);
              witnesses.start();
              links.start(timeline.start(made, runner, log::history, witnesses));
              runner.start(made);
              return made;
            });
    api.serve(coordinator.coordinatorApi(), runner, log::checkMembers, meter);
    alerting.start(
        coordinator.coordinatorApi(), runner, httpScheme + "://" + identity.httpAddress());
    closers.push(alerting::close);
    StoppedProcesses stopped = new StoppedProcesses(identity, coordinator.coordinatorApi(), runner);
    closers.push(stopped::close);
    stopped.start();
    log.abandoned()
        .thenAcceptAsync(
            reason -> {
              if (coordinator.catalog().revision() == 0) {
                failure.complete(reason);
                return;
              }
              LastBackup backup =
                  new LastBackup(coordinator.catalog(), timeline.timeline().cluster(), folder);
              new Thread(() -> saveAndFail(backup, reason), "last-backup").start();
            },
            runner);
    return identity;
  }

  private OutlierDisk openOutliers(@Nullable Path stateDir) {
    if (stateDir == null) {
      return OutlierDisk.NONE;
    }
    OutlierFile file = new OutlierFile(stateDir);
    closers.push(file::close);
    return file;
  }

  /** The coordinator stops first, since saving may take any time. */
  private void saveAndFail(LastBackup backup, String reason) {
    try {
      close();
      failure.complete(reason + " Its own copy of the catalog is saved as " + backup.save());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      failure.complete(reason);
    }
  }

  private static CoordinatorConfig identify(CoordinatorOptions options, int port, int httpPort)
      throws IOException {
    InetSocketAddress advertised =
        options.advertise() == null
            ? InetSocketAddress.createUnresolved(options.listen().getHostString(), port)
            : Notation.address(options.advertise());
    InetSocketAddress httpHost =
        options.http().getAddress().isAnyLocalAddress() ? advertised : options.http();
    return new CoordinatorConfig(
        options.id(),
        Addresses.format(advertised),
        Addresses.format(InetSocketAddress.createUnresolved(httpHost.getHostString(), httpPort)),
        options.clockError(),
        MICROSECONDS.convert(options.spread()),
        options.allocator(),
        options.answering(),
        Runtime.getRuntime().maxMemory(),
        Expiries.of(options.credentials()));
  }
}
