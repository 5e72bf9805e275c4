package io.leeway.server.alerting;

import io.leeway.catalog.state.ClusterLabels;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.PageChange;
import io.leeway.coordinator.CoordinatorApi;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks at a coordinator's alerts a few times a beat, names the servers at fault, and has pages
 * sent.
 */
public final class Alerting implements MeterBinder, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Alerting.class);

  private static final Duration LOOK_INTERVAL = Duration.ofMillis(300);

  private final List<Notifier> notifiers;
  private final ServerRankings rankings = new ServerRankings();
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  private final SortedMap<String, String> labels;
  private final @Nullable PagesFile file;
  private final DiskWork saves = new DiskWork("pages-file");
  private boolean areLabelsRecorded;
  private volatile String consoleUrl;

  /** Takes the folder in which to keep the pages that the catalog lacks, if there is one. */
  public Alerting(AlertingOptions options, @Nullable Path stateDir) {
    file = stateDir == null ? null : new PagesFile(stateDir);
    labels = new TreeMap<>(options.labels());
    consoleUrl = options.consoleUrl().replaceFirst("/$", "");
    notifiers =
        options.alertmanagers().stream()
            .map(url -> new Notifier(url, options, () -> consoleUrl))
            .toList();
  }

  /** Gives a coordinator that has yet to start the pages that its last run saved. */
  public void restorePages(CoordinatorApi api) {
    if (file != null) {
      file.restore(api::restorePages);
    }
  }

  /**
   * Starts its threads. Each Alertmanager has its own, so that a slow one delays no other.
   *
   * @param coordinatorThread runs a task as an event of the coordinator's
   */
  public void start(CoordinatorApi api, Executor coordinatorThread, String ownUrl) {
    consoleUrl = consoleUrl.isEmpty() ? ownUrl : consoleUrl;
    CoordinatorAccess coordinator = new CoordinatorAccess(api, coordinatorThread);
    for (Notifier notifier : notifiers) {
      threads.add(new Thread(notifier.reader()::run, "alertmanager-reader"));
      threads.add(new Thread(() -> notifier.run(coordinator), "notifier"));
    }
    threads.add(new Thread(() -> run(coordinator), "alerting"));
    for (Thread thread : threads) {
      thread.setDaemon(true);
      thread.start();
    }
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    for (Notifier notifier : notifiers) {
      Gauge.builder("leeway.alertmanager.up", () -> notifier.problem() == null ? 1 : 0)
          .description("0 if the latest attempt to send alerts to this Alertmanager failed")
          .tag("alertmanager", notifier.receiver())
          .register(registry);
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    notifiers.forEach(Notifier::close);
    saves.close();
  }

  private void run(CoordinatorAccess coordinator) {
    try {
      while (true) {
        Thread.sleep(LOOK_INTERVAL.toMillis());
        look(coordinator);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** It is done once, so coordinators with different labels do not take turns. */
  private void recordLabels(AlertSnapshot snapshot, CoordinatorAccess coordinator)
      throws ExecutionException, InterruptedException {
    if (!areLabelsRecorded && !notifiers.isEmpty() && snapshot.problem() == null) {
      List<ClusterLabels> known = snapshot.clusterLabels();
      long nowUs = TimeUnit.MILLISECONDS.toMicros(snapshot.now().toEpochMilli());
      areLabelsRecorded =
          ClusterLabels.afterStart(known, labels, nowUs).equals(known)
              || coordinator.submit(new PageChange.UseLabels(labels)).get();
    }
  }

  private void look(CoordinatorAccess coordinator) throws InterruptedException {
    try {
      AlertSnapshot snapshot =
          notifiers.isEmpty() ? coordinator.snapshot() : coordinator.snapshotOfAllPages();
      coordinator.keepAnswering(ServerRankings.neededBy(snapshot));
      if (!notifiers.isEmpty()) {
        // A sender that stopped answering an alert would end what it had posted about it.
        coordinator.keepAnswering(snapshot.troubled());
      }
      if (file != null) {
        long nowUs = TimeUnit.MILLISECONDS.toMicros(snapshot.now().toEpochMilli());
        List<Firing> pages = coordinator.pagesToSave();
        saves.runBriefly(() -> file.save(pages, nowUs));
      }
      notifiers.forEach(notifier -> notifier.offer(snapshot));
      List<String> problems =
          notifiers.stream().flatMap(notifier -> Stream.ofNullable(notifier.problem())).toList();
      coordinator.thread().execute(() -> coordinator.api().setDeliveryProblems(problems));
      if (!snapshot.mayWrite()) {
        // Each write would keep the next look waiting for seconds.
        return;
      }
      CompletableFuture.allOf(
              rankings.changes(snapshot).stream()
                  .map(coordinator::submit)
                  .toArray(CompletableFuture[]::new))
          .get();
      recordLabels(snapshot, coordinator);
    } catch (ExecutionException | RuntimeException e) {
      LOG.warn("Cannot look at the alerts, and will try again", e);
    }
  }
}
