package io.leeway.server.alerting;

import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.PageEnds;
import io.leeway.server.alerting.AlertmanagerClient.Delivery;
import io.leeway.server.alerting.AlertmanagerClient.Fate;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts what one Alertmanager's {@link Mirror} finds due. It never reads from Alertmanager. */
final class Notifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Notifier.class);

  private static final int ALERTS_PER_REQUEST = 200;

  /** Rows that were read longer ago are not posted, since one may have ended meanwhile. */
  private static final Duration SNAPSHOT_LIFETIME = Duration.ofSeconds(3);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final AlertmanagerClient alertmanager;
  private final Mirror mirror;
  private final BlockingQueue<AlertSnapshot> latest = new ArrayBlockingQueue<>(1);

  /** What the catalog has yet to be told of posts that are no longer on their way. */
  private final Deque<PageChange.SettlePost> unsettled = new ArrayDeque<>();

  private Instant triedAt = Instant.MIN;
  private volatile @Nullable String problem;

  Notifier(URI url, AlertingOptions options, Supplier<String> consoleUrl) {
    this.alertmanager = new AlertmanagerClient(url);
    this.mirror = new Mirror(alertmanager.toString(), options, consoleUrl);
  }

  String receiver() {
    return alertmanager.toString();
  }

  /** Returns why the latest post failed, or null if it did not. */
  @Nullable String problem() {
    return problem;
  }

  void offer(AlertSnapshot snapshot) {
    latest.clear();
    latest.add(snapshot);
  }

  /** Sends until the thread is interrupted. */
  void run(CoordinatorAccess coordinator) {
    try {
      while (true) {
        try {
          send(latest.take(), coordinator);
        } catch (ExecutionException | RuntimeException e) {
          note(new Delivery(Fate.UNSENT, e.toString()));
        }
        Thread.sleep(problem == null ? 0 : RETRY_INTERVAL.toMillis());
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    alertmanager.close();
  }

  private void send(AlertSnapshot seen, CoordinatorAccess coordinator)
      throws ExecutionException, InterruptedException {
    boolean isInReach = true;
    if (!mirror.due(seen, true).isEmpty()) {
      triedAt = seen.now();
      isInReach = sendActive(coordinator);
    } else if (problem != null || Mirror.isOld(triedAt, seen.now())) {
      // An empty list shows a wrong address before a page depends on it.
      triedAt = seen.now();
      isInReach = note(alertmanager.post(List.of(), () -> true)).wasAnswered();
    }
    List<PageEnds.End> repeats = mirror.endsToRepeat(seen);
    if (settle(coordinator) && isInReach) {
      sendEnds(mirror.dueEnds(seen), receiver(), coordinator);
      if (problem == null) {
        sendEnds(repeats, mirror.receiverOfRepeats(), coordinator);
      }
    }
  }

  /** Returns whether Alertmanager replied to every post. */
  private boolean sendActive(CoordinatorAccess coordinator)
      throws ExecutionException, InterruptedException {
    BooleanSupplier sinceConfirmation = lifetimeFromNow();
    boolean isConfirmed = coordinator.confirmCatalog();
    BooleanSupplier isCurrent = isConfirmed ? sinceConfirmation : lifetimeFromNow();
    AlertSnapshot snapshot = coordinator.snapshotOfAllPages();
    for (List<AlertmanagerAlert> batch : batchesOf(mirror.due(snapshot, isConfirmed))) {
      if (!isCurrent.getAsBoolean()) {
        break;
      }
      Fate fate = note(alertmanager.post(batch, isCurrent));
      mirror.onPosted(batch, fate, snapshot.now());
      if (!fate.wasAnswered()) {
        return false;
      }
    }
    return isConfirmed;
  }

  /**
   * The catalog is told of a post of ends first, so that it can keep the next page apart from it.
   */
  private void sendEnds(List<PageEnds.End> ends, String takenBy, CoordinatorAccess coordinator)
      throws ExecutionException, InterruptedException {
    if (ends.isEmpty()) {
      return;
    }
    long post = ThreadLocalRandom.current().nextLong();
    List<Long> versions = batchesOf(ends).get(0).stream().map(end -> end.page().version()).toList();
    Fate fate = Fate.UNSENT;
    if (coordinator.submit(new PageChange.BeginPost(post, versions)).get()) {
      AlertSnapshot snapshot = coordinator.snapshot();
      List<PageEnds.End> begun =
          snapshot.ends().stream().filter(end -> end.posts().containsKey(post)).toList();
      List<AlertmanagerAlert> missed = mirror.missedStarts(begun, snapshot);
      if (missed.isEmpty() || post(missed, snapshot).wasAnswered()) {
        fate = post(mirror.endsOf(begun, snapshot), snapshot);
      }
    }
    if (fate != Fate.IN_DOUBT) {
      unsettled.add(new PageChange.SettlePost(post, fate == Fate.TAKEN ? takenBy : ""));
      settle(coordinator);
    }
  }

  private Fate post(List<AlertmanagerAlert> alerts, AlertSnapshot snapshot)
      throws InterruptedException {
    Fate fate = note(alertmanager.post(alerts, () -> true));
    mirror.onPosted(alerts, fate, snapshot.now());
    return fate;
  }

  /** Returns whether the catalog has been told of every post that is over. */
  private boolean settle(CoordinatorAccess coordinator)
      throws ExecutionException, InterruptedException {
    while (!unsettled.isEmpty() && coordinator.submit(unsettled.element()).get()) {
      unsettled.remove();
    }
    return unsettled.isEmpty();
  }

  private Fate note(Delivery delivery) {
    boolean failed = delivery.fate() != Fate.TAKEN;
    if (failed && problem == null) {
      LOG.warn(
          "Cannot send alerts to {}, and will keep trying: {}", alertmanager, delivery.problem());
    } else if (!failed && problem != null) {
      LOG.info("Alerts reach {} again", alertmanager);
    }
    problem =
        failed
            ? "cannot deliver pages to %s: %s".formatted(alertmanager, delivery.problem())
            : null;
    return delivery.fate();
  }

  private static BooleanSupplier lifetimeFromNow() {
    long fromNs = System.nanoTime();
    return () -> System.nanoTime() - fromNs < SNAPSHOT_LIFETIME.toNanos();
  }

  private static <T> List<List<T>> batchesOf(List<T> all) {
    return IntStream.iterate(0, from -> from < all.size(), from -> from + ALERTS_PER_REQUEST)
        .mapToObj(from -> all.subList(from, Math.min(all.size(), from + ALERTS_PER_REQUEST)))
        .toList();
  }
}
