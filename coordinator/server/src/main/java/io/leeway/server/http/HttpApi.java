package io.leeway.server.http;

import io.leeway.catalog.zookeeper.MemberHealth;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.AnswerListener;
import io.leeway.model.roster.Roster;
import io.leeway.network.Addresses;
import io.leeway.network.MachineRunner;
import io.leeway.network.Newcomers;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.time.Clock;
import io.leeway.security.Credentials;
import io.leeway.server.alerting.AlertOnsets;
import io.leeway.server.http.answers.AnswerEndpoints;
import io.leeway.server.http.answers.FreshReads;
import io.leeway.server.http.answers.HistoryEndpoints;
import io.leeway.server.http.catalog.BackupEndpoints;
import io.leeway.server.http.catalog.CatalogEndpoints;
import io.leeway.server.http.catalog.ExplainEndpoints;
import io.leeway.server.http.catalog.InventoryEndpoints;
import io.leeway.server.http.catalog.MaintenanceEndpoints;
import io.leeway.server.http.catalog.QueryWarnings;
import io.leeway.server.http.catalog.StepEndpoints;
import io.leeway.server.http.cluster.ClusterEndpoints;
import io.leeway.server.http.console.ConsoleEndpoints;
import io.leeway.server.http.console.ConsoleFiles;
import io.leeway.server.http.gateway.AnswerFeed;
import io.leeway.server.http.gateway.CoordinatorGateway;
import io.leeway.server.http.gateway.RedundancyChecks;
import io.leeway.server.http.gateway.TimelineGateway;
import io.leeway.server.http.prometheus.Meters;
import io.leeway.server.http.prometheus.PrometheusEndpoints;
import io.leeway.server.http.prometheus.ScrapeEndpoints;
import io.leeway.server.http.question.Asker;
import io.leeway.server.http.question.QuestionEndpoints;
import io.leeway.server.http.question.QuestionFeed;
import io.leeway.server.http.question.QuestionHistory;
import io.leeway.server.http.question.QuestionsApart;
import io.leeway.server.http.request.ApiClock;
import io.leeway.server.http.request.Authorizer;
import io.leeway.server.http.request.Connections;
import io.leeway.server.http.request.FairQueue;
import io.leeway.server.http.request.LoopbackSites;
import io.leeway.server.http.request.Routes;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.http.watch.Heartbeats;
import io.leeway.server.http.watch.WatchEndpoints;
import io.leeway.server.http.watch.WatchStreams;
import io.leeway.server.timeline.StepBackup;
import io.leeway.server.timeline.Timeline;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.SocketAddress;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The HTTP server of one coordinator. */
public final class HttpApi implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HttpApi.class);
  private static final int WORKERS = 2;
  private static final int ACCEPT_BACKLOG = 4_096;
  private static final int MAX_REQUEST_LINE_BYTES = 64 << 10;
  private static final int IDLE_TIMEOUT_S = 120;

  /** What is in this buffer can go stale but cannot be dropped, so it is not left to grow. */
  private static final int SEND_BUFFER_BYTES = 256 << 10;

  /** For the answers to questions. A small heap gives a twentieth of itself instead. */
  private static final long QUESTION_BYTES =
      Math.min(20 << 20, Runtime.getRuntime().maxMemory() / 20);

  /** For bodies and replies in transit. A small heap gives a tenth. */
  private static final long HELD_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 10);

  private final Newcomers newcomers = new Newcomers();
  private final Vertx vertx =
      Vertx.builder()
          .withTransport(new GuardedTransport(newcomers))
          .with(
              new VertxOptions()
                  .setEventLoopPoolSize(1)
                  .setWorkerPoolSize(WORKERS)
                  .setUseDaemonThread(true)
                  .setFileSystemOptions(
                      new FileSystemOptions()
                          .setClassPathResolvingEnabled(false)
                          .setFileCachingEnabled(false)))
          .build();
  private final Context context = vertx.getOrCreateContext();
  private final Executor loop = task -> context.runOnContext(ignored -> task.run());
  private final ApiClock clock = new ApiClock(Clock.SYSTEM);
  private final WatchStreams streams = new WatchStreams(loop);
  private final FreshReads freshReads = new FreshReads(vertx);
  private final QuestionHistory questionHistory = new QuestionHistory(QUESTION_BYTES);
  private final AlertOnsets onsets = new AlertOnsets();
  private final ExecutorService historian =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("history", true));
  private final Connections connections = new Connections(HELD_BYTES, newcomers);
  private final Timeline history;
  private final StepBackup steps;
  private final TimelineGateway timeline;
  private final Meters meters;
  private final AnswerFeed feed;
  private volatile @Nullable Routes routes;
  private volatile LongFunction<Roster> rosterAt = beforeServing -> Roster.EMPTY;
  private @Nullable Authorizer authorizer;
  private @Nullable LoopbackSites sites;

  /**
   * Starts the API's threads.
   *
   * @param moreMetrics what else to show at {@code /metrics}
   */
  public HttpApi(Timeline history, StepBackup steps, MeterBinder moreMetrics) {
    meters = new Meters(clock, moreMetrics);
    this.history = history;
    this.steps = steps;
    timeline = new TimelineGateway(history, loop);
    feed =
        new AnswerFeed(
            loop,
            List.of(streams, freshReads, history.listener(), onsets, meters),
            streams::closeAll);
  }

  /** Binds a port and returns its number. Requests are turned away until {@link #serve}. */
  public int listen(InetSocketAddress address, @Nullable Credentials credentials)
      throws IOException {
    HttpServerOptions options =
        new HttpServerOptions()
            .setAcceptBacklog(ACCEPT_BACKLOG)
            .setSendBufferSize(SEND_BUFFER_BYTES)
            .setIdleTimeout(IDLE_TIMEOUT_S)
            .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
            .setHandle100ContinueAutomatically(true)
            .setHttp2ClearTextEnabled(false);
    if (credentials != null) {
      requireTls(options, credentials);
      Authorizer guarded = new Authorizer(credentials.watchTokens());
      context.runOnContext(
          ignored -> vertx.setPeriodic(Authorizer.SWEEP_MS, timer -> guarded.sweep()));
      authorizer = guarded;
    } else if (!address.isUnresolved() && address.getAddress().isLoopbackAddress()) {
      sites = new LoopbackSites(address);
    }
    HttpServer server =
        vertx
            .createHttpServer(options)
            .requestHandler(this::handle)
            .connectionHandler(
                connection -> connections.admit(connection.exceptionHandler(HttpApi::noteFailure)))
            .exceptionHandler(HttpApi::noteFailure);
    try {
      server
          .listen(SocketAddress.inetSocketAddress(address))
          .toCompletionStage()
          .toCompletableFuture()
          .join();
      return server.actualPort();
    } catch (CompletionException e) {
      throw Addresses.cannotListen("clients", address, e.getCause() == null ? e : e.getCause());
    }
  }

  /** Receives the answers and notices of the coordinator. */
  public AnswerListener answerListener() {
    return new QuestionsApart(
        feed, new QuestionFeed(historian, questionHistory, instantUs -> rosterAt.apply(instantUs)));
  }

  /**
   * Begins to serve.
   *
   * @param coordinatorThread runs a task as an event of the coordinator's
   */
  public void serve(
      CoordinatorApi coordinatorApi,
      MachineRunner coordinatorThread,
      Supplier<CompletableFuture<List<MemberHealth>>> catalogCheck,
      TrafficMeter traffic) {
    CoordinatorGateway gateway =
        new CoordinatorGateway(
            coordinatorApi, coordinatorThread, coordinatorThread::executeFirst, vertx, loop, clock);
    rosterAt = instantUs -> Asker.rosterAt(coordinatorApi, instantUs);
    RedundancyChecks redundancy = new RedundancyChecks(gateway, catalogCheck, vertx);
    Routes table =
        new Routes(
            vertx,
            authorizer,
            connections,
            new FairQueue(WORKERS, loop, Clock.SYSTEM),
            clock,
            coordinatorApi::writeSequence);
    // A large watch waits for its own token's turn, so it holds no slot that another token needs.
    new WatchEndpoints(gateway, streams, FairQueue.ofEachToken(loop, Clock.SYSTEM), clock)
        .addTo(table);
    QueryWarnings warnings = new QueryWarnings(gateway, table);
    new CatalogEndpoints(gateway, warnings).addTo(table);
    new ExplainEndpoints(gateway, warnings, new FairQueue(WORKERS, loop, Clock.SYSTEM))
        .addTo(table);
    new AnswerEndpoints(gateway, freshReads).addTo(table);
    new HistoryEndpoints(gateway, timeline, table).addRoutes();
    new BackupEndpoints(gateway, history, new FairQueue(1, loop, Clock.SYSTEM)).addTo(table);
    new StepEndpoints(steps, new FairQueue(1, loop, Clock.SYSTEM)).addTo(table);
    new ClusterEndpoints(gateway, redundancy, clock).addTo(table);
    new MaintenanceEndpoints(gateway).addTo(table);
    new InventoryEndpoints(gateway, table).addRoutes();
    Asker asker = new Asker(gateway, table);
    new ConsoleEndpoints(gateway, traffic, onsets, asker).addTo(table);
    ConsoleFiles.addTo(table);
    new ScrapeEndpoints(gateway, redundancy, meters, streams, clock).addTo(table);
    new QuestionEndpoints(table, asker, warnings, clock).addRoutes();
    new PrometheusEndpoints(gateway, table, timeline, questionHistory, clock).addRoutes(onsets);
    Reply description = description();
    table.add(HttpMethod.GET, "/v1/openapi.yaml", request -> Future.succeededFuture(description));
    table.closeConnectionsWhile(gateway::wasAtFault);
    if (sites != null) {
      table.admitOnly(sites);
    }
    routes = table;
    Heartbeats heartbeats = new Heartbeats(gateway, streams, clock);
    vertx.setPeriodic(Heartbeats.INTERVAL_MS, timer -> heartbeats.beat());
    redundancy.startRecordingRelays();
  }

  /** Each endpoint that is being served, as its method and path. */
  public List<String> endpoints() {
    return Objects.requireNonNull(routes).endpoints();
  }

  @Override
  public void close() {
    vertx.close().await();
    historian.shutdownNow();
  }

  private void handle(HttpServerRequest request) {
    Routes table = routes;
    if (table == null) {
      Routes.refuseWhileStarting(request);
    } else {
      table.handle(request);
    }
  }

  private static void requireTls(HttpServerOptions options, Credentials credentials) {
    options
        .setSsl(true)
        .setEnabledSecureTransportProtocols(Set.of(Credentials.PROTOCOL))
        .setKeyCertOptions(KeyCertOptions.wrap(credentials.keyManager()));
    if (OpenSSLEngineOptions.isAvailable()) {
      options.setSslEngineOptions(new OpenSSLEngineOptions());
    }
  }

  private static Reply description() {
    try (InputStream yaml = HttpApi.class.getResourceAsStream("openapi.yaml")) {
      return new Reply(200, "application/yaml", yaml.readAllBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void noteFailure(Throwable failure) {
    LOG.debug("A client's connection failed: {}", failure.toString());
  }
}
