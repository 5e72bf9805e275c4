package io.leeway.server.alerting;

import io.leeway.catalog.state.Command;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.server.alerting.PageVerdicts.Overlooked;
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
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one Alertmanager up to date, on a thread of its own so that a slow one delays no other. */
public final class Notifier implements MeterBinder, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Notifier.class);

  /** Shorter than a beat, so that every answer is seen. */
  private static final Duration LOOK_INTERVAL = Duration.ofMillis(500);

  /** Without news too, since Alertmanager may have restarted and forgotten its alerts. */
  private static final Duration RESEND_INTERVAL = Duration.ofSeconds(15);

  /** What must reach Alertmanager at once when it changes. Values can wait for the next resend. */
  private record Summary(
      Map<Map<String, String>, Set<String>> serversOfFiring,
      Map<String, QueryAlerts.Doubts> doubts) {
    static Summary of(AlertStates states) {
      Map<Map<String, String>, Set<String>> servers = LabelOrder.newMap();
      for (AlertmanagerAlert alert : states.firing()) {
        servers.put(alert.labels(), Set.copyOf(AlertMessages.serversOf(alert)));
      }
      return new Summary(servers, states.doubts());
    }
  }

  private final AlertingOptions options;
  private final AlertmanagerClient alertmanager;
  private final ServerRankings rankings = new ServerRankings();
  private @Nullable Thread thread;
  private @Nullable Summary sent;
  private Instant resendAt = Instant.MIN;
  private volatile boolean failing;

  /** By the labels of the page that showed them. */
  private Map<Map<String, String>, Set<Overlooked>> recalled = LabelOrder.newMap();

  public Notifier(URI alertmanager, AlertingOptions options) {
    this.options = options;
    this.alertmanager = new AlertmanagerClient(alertmanager);
  }

  /**
   * Begins to send.
   *
   * @param coordinatorThread runs a task as an event of the coordinator's
   */
  public void start(CoordinatorApi api, Executor coordinatorThread) {
    thread = new Thread(() -> run(api, coordinatorThread), "alerting");
    thread.setDaemon(true);
    thread.start();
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
  }

  private void run(CoordinatorApi api, Executor coordinatorThread) {
    AlertStates states = new AlertStates(options);
    try {
      while (true) {
        Thread.sleep(LOOK_INTERVAL.toMillis());
        try {
          AlertSnapshot snapshot =
              CompletableFuture.supplyAsync(() -> AlertSnapshot.take(api), coordinatorThread).get();
          for (Command change : rankings.changes(snapshot)) {
            coordinatorThread.execute(
                () -> {
                  if (!ServerRankings.harmsUser(change, api.catalog().queries())) {
                    api.submit(UUID.randomUUID().toString(), change, outcome -> {});
                  }
                });
          }
          states.update(snapshot);
          sendIfDue(states, snapshot.now())
              .ifPresent(active -> recallWitnesses(states, active, api, coordinatorThread));
        } catch (IOException | ExecutionException | RuntimeException e) {
          onFailure(e);
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Tells the coordinator whom the pages show that it has overlooked, and when those pages end. */
  private void recallWitnesses(
      AlertStates states,
      List<AlertmanagerAlert> active,
      CoordinatorApi api,
      Executor coordinator) {
    Map<Map<String, String>, Set<Overlooked>> ended = recalled;
    recalled = LabelOrder.newMap();
    for (AlertmanagerAlert page : active) {
      Set<Overlooked> earlier = ended.remove(page.labels());
      Set<Overlooked> all = earlier == null ? new HashSet<>() : earlier;
      for (Overlooked one : states.overlookedIn(page).toList()) {
        all.add(one);
        coordinator.execute(() -> api.recallWitnesses(one.query(), one.group(), one.servers()));
      }
      recalled.put(page.labels(), all);
    }
    for (Overlooked one : ended.values().stream().flatMap(Set::stream).toList()) {
      coordinator.execute(() -> api.releaseWitnesses(one.query(), one.group(), one.servers()));
    }
  }

  /** Returns the alerts that were active, if it has looked. */
  private Optional<List<AlertmanagerAlert>> sendIfDue(AlertStates states, Instant now)
      throws IOException, InterruptedException {
    Summary summary = Summary.of(states);
    if (summary.equals(sent) && now.isBefore(resendAt)) {
      return Optional.empty();
    }
    List<AlertmanagerAlert> active = alertmanager.active(options.labels());
    alertmanager.post(Reconciler.changes(states, active, now));
    sent = summary;
    resendAt = now.plus(RESEND_INTERVAL);
    if (failing) {
      failing = false;
      LOG.info("Alerts reach {} again", alertmanager);
    }
    return Optional.of(active);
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
