package io.leeway.server.alerting;

import io.leeway.catalog.state.Catalog;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.RecordEpisodes;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.server.series.LabelOrder;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one Alertmanager up to date, on a thread of its own so that a slow one delays no other. */
public final class Notifier implements MeterBinder, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Notifier.class);

  /** Shorter than a beat, so that each beat's answer is seen. */
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(450);

  /** After each look, so that a flood of firings cannot keep the coordinator's thread busy. */
  private static final Duration REST = Duration.ofMillis(50);

  /** Without news too, since Alertmanager may have restarted and forgotten its alerts. */
  private static final Duration RESEND_INTERVAL = Duration.ofSeconds(15);

  /** No more is waited for the catalog, so that what is firing is not held up. */
  private static final Duration CONFIRMATION_WAIT = Duration.ofSeconds(2);

  /** What must reach Alertmanager at once when it changes. Values can wait for the next resend. */
  private record Summary(
      Map<Map<String, String>, Set<String>> serversOfPages,
      Map<String, QueryAlerts.Doubts> doubts) {
    static Summary of(AlertStates states) {
      Map<Map<String, String>, Set<String>> servers = LabelOrder.newMap();
      for (List<AlertmanagerAlert> pages : List.of(states.firing(), states.undecidedPages())) {
        for (AlertmanagerAlert page : pages) {
          Set<String> named = new HashSet<>(AlertMessages.serversOf(page));
          named.add("waiting for " + page.annotations().get(AlertMessages.WAITING_FOR));
          servers.put(page.labels(), named);
        }
      }
      return new Summary(servers, states.doubts());
    }
  }

  /** The coordinator, as this thread may use it. */
  private record Coordinator(CoordinatorApi api, Executor thread) {
    AlertSnapshot snapshot() throws ExecutionException, InterruptedException {
      return CompletableFuture.supplyAsync(() -> AlertSnapshot.take(api), thread).get();
    }

    boolean confirmCatalog() throws ExecutionException, InterruptedException {
      CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
      thread.execute(() -> api.whenCurrent(confirmed::complete));
      return confirmed
          .completeOnTimeout(false, CONFIRMATION_WAIT.toMillis(), TimeUnit.MILLISECONDS)
          .get();
    }

    void recall(List<RecordEpisodes.Change> before, List<RecordEpisodes.Change> now) {
      thread.execute(
          () -> {
            before.forEach(shown -> api.recall(shown, false));
            now.forEach(shown -> api.recall(shown, true));
          });
    }

    /** Writes nothing that the catalog would refuse, since each send would try it again. */
    void record(RecordEpisodes.Change change) {
      thread.execute(
          () -> {
            Catalog catalog = api.catalog();
            StandingQuery query = catalog.queries().get(change.query());
            Episode episode = change.episode();
            if (query != null
                && (!episode.isOpen() || catalog.episodes().fit(query, episode) != null)) {
              api.submit(
                  UUID.randomUUID().toString(), new RecordEpisodes(List.of(change)), outcome -> {});
            }
          });
    }

    void submit(Command command) {
      thread.execute(
          () -> {
            if (!ServerRankings.harmsUser(command, api.catalog().queries())) {
              api.submit(UUID.randomUUID().toString(), command, outcome -> {});
            }
          });
    }
  }

  private final AlertStates states;
  private final AlertmanagerClient alertmanager;
  private final ServerRankings rankings = new ServerRankings();
  private final BlockingQueue<Boolean> news = new ArrayBlockingQueue<>(1);
  private @Nullable Thread thread;
  private @Nullable Summary sent;
  private Instant resendAt = Instant.MIN;
  private volatile boolean failing;

  public Notifier(URI alertmanager, AlertingOptions options) {
    this.states = new AlertStates(options);
    this.alertmanager = new AlertmanagerClient(alertmanager, options.labels());
  }

  /**
   * Begins to send.
   *
   * @param coordinatorThread runs a task as an event of the coordinator's
   */
  public void start(CoordinatorApi api, Executor coordinatorThread) {
    thread = new Thread(() -> run(new Coordinator(api, coordinatorThread)), "alerting");
    thread.setDaemon(true);
    thread.start();
  }

  /** Has it look at once, since an alert with {@code every} may fire for less than its interval. */
  public void onFiring() {
    news.offer(true);
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    Gauge.builder("leeway.alertmanager.up", () -> failing ? 0 : 1)
        .description("0 if the latest attempt to send alerts to this Alertmanager failed")
        .tag("alertmanager", alertmanager.toString())
        .register(registry);
  }

  @Override
  public void close() {
    if (thread != null) {
      thread.interrupt();
    }
    alertmanager.close();
  }

  private void run(Coordinator coordinator) {
    try {
      while (true) {
        Thread.sleep(REST.toMillis());
        news.poll(LOOK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        try {
          AlertSnapshot snapshot = coordinator.snapshot();
          rankings.changes(snapshot).forEach(coordinator::submit);
          states.update(snapshot);
          if (!Summary.of(states).equals(sent)
              || !snapshot.now().isBefore(resendAt)
              || states.overlooksAPage()) {
            send(coordinator);
          }
        } catch (IOException | ExecutionException | RuntimeException e) {
          onFailure(e);
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Reads Alertmanager's alerts before the answers, since the read may take many seconds. */
  private void send(Coordinator coordinator)
      throws IOException, ExecutionException, InterruptedException {
    if (states.hasOverflowed()) {
      alertmanager.startedAt().ifPresent(states::onAlertmanagerStart);
    }
    List<AlertmanagerAlert> active = List.of();
    Exception unread = null;
    try {
      active = alertmanager.active();
    } catch (IOException | RuntimeException e) {
      // What is firing or open can still be posted. Only the ends must wait.
      unread = e;
    }
    boolean isConfirmed = needsConfirmation(active) && coordinator.confirmCatalog();

    long askedAtNs = System.nanoTime();
    AlertSnapshot snapshot = coordinator.snapshot();
    long lifetimeNs = snapshot.lifetime().toNanos();
    states.update(snapshot);
    List<AlertmanagerAlert> changes =
        Reconciler.changes(states, active, isConfirmed, snapshot.now());
    BooleanSupplier areCurrent = () -> System.nanoTime() - askedAtNs < lifetimeNs;
    if (unread != null) {
      alertmanager.postInTurns(changes, areCurrent);
      throw new IOException("its alerts cannot be read: " + unread, unread);
    }
    List<RecordEpisodes.Change> shownBefore = states.episodesShown();
    states.changesShownBy(active).forEach(coordinator::record);
    coordinator.recall(shownBefore, states.episodesShown());
    states.onRead(active);
    boolean sentAll = alertmanager.post(changes, areCurrent);
    if (sentAll) {
      states.onDelivered(changes);
    }
    sent = sentAll && (isConfirmed || !needsConfirmation(active)) ? Summary.of(states) : null;
    resendAt = snapshot.now().plus(RESEND_INTERVAL);
    if (failing) {
      failing = false;
      LOG.info("Alerts reach {} again", alertmanager);
    }
  }

  /** Whether a page would be ended for a deletion, or sent again although it is not firing. */
  private boolean needsConfirmation(List<AlertmanagerAlert> active) {
    Map<Map<String, String>, AlertmanagerAlert> byLabels = LabelOrder.newMap();
    active.forEach(alert -> byLabels.put(alert.labels(), alert));
    return active.stream().anyMatch(states::seemsDeleted)
        || states.undecidedPages().stream().anyMatch(page -> !byLabels.containsKey(page.labels()));
  }

  private void onFailure(Exception failure) {
    if (!failing) {
      failing = true;
      LOG.warn(
          "Cannot send alerts to {}, and will keep trying: {}", alertmanager, failure.toString());
    }
    sent = null;
  }
}
