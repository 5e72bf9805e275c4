package io.leeway.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.HistoryId;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.link.Link;
import io.leeway.network.TrafficMeter;
import io.leeway.protocol.time.Clock;
import io.leeway.server.timeline.PeerLinks;
import io.leeway.server.timeline.Timeline;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Joins the timeline to a coordinator, which tells it of the peers and shows its troubles. */
final class TimelineHost implements MeterBinder, AutoCloseable {
  private static final long POLL_MS = 500;

  private final PeerLinks links;
  private final Timeline timeline;
  private volatile Supplier<HistoryId> history = () -> HistoryId.UNKNOWN;
  private volatile boolean isClosed;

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
  }

  Timeline timeline() {
    return timeline;
  }

  /** Returns the listener for the coordinator's port, which passes on all that is not its own. */
  Link.Listener start(
      CoordinatorApi api, Executor thread, Supplier<HistoryId> ofCatalog, Link.Listener rest) {
    history = ofCatalog;
    thread.execute(() -> poll(api, thread));
    return PeerLinks.serving(timeline::serve, thread, rest);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("leeway.history.bytes", timeline, Timeline::bytes)
        .description("What this coordinator's history takes on its disk.")
        .register(registry);
    Gauge.builder("leeway.history.troubles", timeline, own -> own.troubles().size())
        .description(
            "How many kinds of trouble have lately cost it history. The status names them.")
        .register(registry);
  }

  @Override
  public void close() {
    isClosed = true;
    timeline.close();
    links.close();
  }

  private void poll(CoordinatorApi api, Executor thread) {
    SortedMap<String, String> addresses = new TreeMap<>();
    for (CoordinatorEntry entry : api.catalog().placement().coordinators()) {
      addresses.put(entry.id(), entry.address());
    }
    addresses.remove(api.id());
    links.setAddresses(addresses);
    api.setHistoryTroubles(timeline.troubles());
    if (!isClosed) {
      CompletableFuture.delayedExecutor(POLL_MS, MILLISECONDS, thread)
          .execute(() -> poll(api, thread));
    }
  }
}
