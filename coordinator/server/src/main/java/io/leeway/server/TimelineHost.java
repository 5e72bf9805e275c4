package io.leeway.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.HistoryId;
import io.leeway.catalog.state.Origin;
import io.leeway.catalog.state.OriginChange.NameCluster;
import io.leeway.coordinator.Coordinator;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.keeper.Steps;
import io.leeway.link.Link;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.time.Clock;
import io.leeway.server.timeline.PeerLinks;
import io.leeway.server.timeline.StepBackup;
import io.leeway.server.timeline.StepHost;
import io.leeway.server.timeline.Timeline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Joins the timeline and the steps to a coordinator, which shows their troubles. */
final class TimelineHost implements MeterBinder, StepBackup, AutoCloseable {
  private static final long POLL_MS = 500;

  private final PeerLinks links;
  private final Timeline timeline;
  private final StepHost steps;
  private volatile Steps.Report report = Steps.Report.NONE;
  private volatile Supplier<HistoryId> history = () -> HistoryId.UNKNOWN;
  private volatile boolean isClosed;
  private volatile boolean mayHaveWindows = true;

  /** Whether a write of the cluster's name is under way. It belongs to the coordinator's thread. */
  private boolean isNaming;

  TimelineHost(CoordinatorOptions options, TrafficMeter meter) {
    Path stateDir = options.stateDir();
    links = new PeerLinks(meter.atCoordinator(), options.credentials());
    timeline =
        new Timeline(
            options.id(),
            stateDir == null ? null : stateDir.resolve("timeline"),
            options.historyBytes(),
            links,
            () -> history.get(),
            Clock.SYSTEM);
    steps = timeline.newStepHost(stateDir == null ? null : stateDir.resolve("steps"));
  }

  Steps.Host forKeeper() {
    return steps.forKeeper();
  }

  Timeline timeline() {
    return timeline;
  }

  /** Returns the listener for the coordinator's port, which passes on all that is not its own. */
  Link.Listener start(
      Coordinator coordinator, Executor thread, Supplier<HistoryId> ofCatalog, Link.Listener rest) {
    history = ofCatalog;
    thread.execute(() -> poll(coordinator, thread));
    return PeerLinks.serving(timeline::serve, thread, rest);
  }

  /** A coordinator that is still fetching steps would save a backup with holes. */
  @Override
  public CompletableFuture<Part> save(@Nullable String from) {
    StepBackup folder = steps.backup();
    Steps.Report present = report;
    if (folder == null || !mayHaveWindows) {
      return CompletableFuture.completedFuture(Part.NONE);
    } else if (present.equals(Steps.Report.NONE) || present.loading() > 0) {
      return CompletableFuture.failedFuture(new IOException("it is still loading some"));
    }
    return folder.save(from).thenApply(part -> part.lacking(present.lostSteps()));
  }

  @Override
  public CompletableFuture<Void> restore(byte[] part) {
    StepBackup folder = steps.backup();
    return folder == null
        ? CompletableFuture.failedFuture(new IOException("it has no state_dir"))
        : folder.restore(part);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("leeway.history.bytes", timeline, Timeline::bytes)
        .description("What this coordinator's history takes on its disk.")
        .register(registry);
    Gauge.builder("leeway.history.troubles", this, own -> own.troubles().size())
        .description(
            "How many kinds of trouble have lately cost it history. The status names them.")
        .register(registry);
    Gauge.builder("leeway.steps.bytes", steps, StepHost::bytes)
        .description("What the steps of windows take on this coordinator's disk.")
        .register(registry);
    Gauge.builder("leeway.windows.loading", this, own -> own.report.loading())
        .description("How many windows wait for steps from its disk or from a peer.")
        .register(registry);
    Gauge.builder("leeway.windows.lost", this, own -> own.report.lost())
        .description("How many windows lack steps that no coordinator has any longer.")
        .register(registry);
  }

  @Override
  public void close() {
    isClosed = true;
    steps.close();
    timeline.close();
    links.close();
  }

  private List<String> troubles() {
    return Stream.concat(timeline.troubles().stream(), report.troubles().stream()).toList();
  }

  private void poll(Coordinator coordinator, Executor thread) {
    CoordinatorApi api = coordinator.coordinatorApi();
    SortedMap<String, String> addresses = new TreeMap<>();
    for (CoordinatorEntry entry : api.catalog().placement().coordinators()) {
      addresses.put(entry.id(), entry.address());
    }
    addresses.remove(api.id());
    boolean havePeersChanged = !addresses.keySet().equals(links.ids());
    links.setAddresses(addresses);
    if (havePeersChanged) {
      timeline.onPeersChanged();
    }
    followName(api);
    report = coordinator.stepReport();
    mayHaveWindows =
        api.catalog().revision() == 0 || !api.catalog().stepSources().spans().isEmpty();
    api.setHistoryTroubles(troubles(), timeline.mayLackCopies());
    if (!isClosed) {
      CompletableFuture.delayedExecutor(POLL_MS, MILLISECONDS, thread)
          .execute(() -> poll(coordinator, thread));
    }
  }

  /** The catalog names the cluster, unless an earlier version left the name only in the folders. */
  private void followName(CoordinatorApi api) {
    Origin origin = api.catalog().origin();
    HistoryId present = history.get();
    if (!present.isKnown()) {
      return;
    }
    if (origin.isNamed()) {
      timeline.onNamed(origin.clusterIn(present));
    } else if (timeline.cluster() != origin.clusterIn(present) && !isNaming) {
      isNaming = true;
      api.submit("", new NameCluster(timeline.cluster()), outcome -> isNaming = false);
    }
  }
}
