package io.leeway.server.alerting;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.PageEnds;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.server.alerting.AlertmanagerClient.Delivery;
import io.leeway.server.alerting.AlertmanagerClient.Fate;
import io.leeway.server.alerting.AlertmanagerReader.Reading;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Posts what one Alertmanager's {@link Mirror} finds due. */
final class Notifier implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Notifier.class);

  /** Rows that were read longer ago are not posted, since one may have ended meanwhile. */
  private static final Duration SNAPSHOT_LIFETIME = Duration.ofSeconds(3);

  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  /** A page that is still rejected has been tried again within this time. */
  private static final Duration REJECTION_MEMORY = Duration.ofSeconds(30);

  /** A sender that has got through none of its work for this long says so. */
  private static final Duration STANDSTILL = Duration.ofSeconds(45);

  private static final Duration RESCUE_INTERVAL = Duration.ofMinutes(10);

  private final AlertmanagerClient alertmanager;
  private final AlertmanagerReader reader;
  private final Mirror mirror;
  private final BlockingQueue<AlertSnapshot> latest = new ArrayBlockingQueue<>(1);

  /** What the catalog has yet to be told of posts that are no longer on their way. */
  private final Deque<PageChange.SettlePost> unsettled = new ArrayDeque<>();

  /** The versions of the ends that were rejected each by itself, the longest untried first. */
  private final Set<Long> rejectedEnds = new LinkedHashSet<>();

  private Instant rejectedEndsTriedAt = Instant.MIN;
  private Instant rejectedAt = Instant.MIN;

  /** Why a page was lately rejected, though others may get through. */
  private volatile @Nullable String rejection;

  private Instant triedAt = Instant.MIN;
  private Instant rescuedAt = Instant.MIN;
  private volatile @Nullable String problem;

  /** When Alertmanager last took a post, or there was last nothing that could be posted. */
  private volatile long progressNs = System.nanoTime();

  Notifier(URI url, AlertingOptions options, Supplier<String> consoleUrl) {
    this.alertmanager = new AlertmanagerClient(url);
    this.reader = new AlertmanagerReader(alertmanager);
    this.mirror = new Mirror(alertmanager.toString(), options, consoleUrl);
  }

  AlertmanagerReader reader() {
    return reader;
  }

  String receiver() {
    return alertmanager.toString();
  }

  /** Returns why pages are not being delivered, or some page is rejected, or else null. */
  @Nullable String problem() {
    String latestProblem = problem;
    if (latestProblem == null && System.nanoTime() - progressNs > STANDSTILL.toNanos()) {
      return "cannot deliver pages to %s: it is too slow to work out which are due"
          .formatted(alertmanager);
    }
    return latestProblem == null ? rejection : latestProblem;
  }

  void offer(AlertSnapshot snapshot) {
    latest.clear();
    latest.add(snapshot);
  }

  /** Sends until the thread is interrupted. */
  void run(CoordinatorAccess coordinator) {
    try {
      progressNs = System.nanoTime();
      reader.awaitFirst();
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
    if (rejectedAt.plus(REJECTION_MEMORY).isBefore(seen.now())) {
      rejection = null;
    }
    Optional<Reading> reading = seen.hasCatalog() ? reader.take() : Optional.empty();
    reading.ifPresent(read -> mirror.onRead(read.held(), seen));
    BooleanSupplier isCurrent = lifetimeFromNow();
    boolean isInReach = true;
    boolean isAnyDue = !mirror.due(seen, true).isEmpty();
    if (isAnyDue) {
      triedAt = seen.now();
      isInReach = sendActive(coordinator, seen.firingInRegion() != null);
    } else if (problem != null || Mirror.isOld(triedAt, seen.now())) {
      // An empty list shows a wrong address before a page depends on it.
      triedAt = seen.now();
      isInReach = note(alertmanager.post(List.of(), () -> true)).wasAnswered();
    }
    List<PageEnds.End> repeats = mirror.endsToRepeat(seen);
    if (seen.mayWrite() && settle(coordinator) && isInReach) {
      List<PageEnds.End> due = mirror.dueEnds(seen);
      List<PageEnds.End> next = nextOf(due);
      if (sendEnds(next, receiver(), coordinator) == Fate.IN_DOUBT && isCurrent.getAsBoolean()) {
        // This is a post of its own, so the catalog still knows that the first may arrive.
        sendEnds(next, receiver(), coordinator);
      }
      if (problem == null) {
        sendEnds(nextOf(repeats), mirror.receiverOfRepeats(), coordinator);
        retryRejectedEnds(seen, coordinator);
      }
      if (problem == null && reading.isPresent()) {
        endStrays(mirror.abandoned(seen.now()), coordinator);
      }
      if (problem == null && !mirror.vanished().isEmpty()) {
        Set<String> withdrawn = coordinator.cluster(mirror.vanished()).withdrawn();
        endStrays(
            mirror.vanished().stream().filter(page -> withdrawn.contains(page.query())).toList(),
            coordinator);
      }
    }
  }

  private void endStrays(List<AlertmanagerAlert> abandoned, CoordinatorAccess coordinator)
      throws ExecutionException, InterruptedException {
    if (abandoned.isEmpty()) {
      return;
    }
    coordinator.keepAnswering(abandoned.stream().map(AlertmanagerAlert::query).collect(toSet()));
    BooleanSupplier isCurrent = lifetimeFromNow();
    if (coordinator.confirmCatalog()) {
      StrayPages.Cluster cluster = coordinator.cluster(abandoned);
      AlertSnapshot snapshot = coordinator.snapshotOfAllPages();
      postWhileCurrent(
          mirror.endsOfStrays(abandoned, snapshot, cluster), isCurrent, snapshot.now());
      mirror.straysToAdopt(abandoned, snapshot, cluster).forEach(coordinator::adopt);
    }
  }

  /**
   * Returns whether Alertmanager replied to every post.
   *
   * @param isCutOff whether to spare the seconds that a confirmation would take to fail
   */
  private boolean sendActive(CoordinatorAccess coordinator, boolean isCutOff)
      throws ExecutionException, InterruptedException {
    BooleanSupplier sinceConfirmation = lifetimeFromNow();
    boolean isConfirmed = !isCutOff && coordinator.confirmCatalog();
    BooleanSupplier isCurrent = isConfirmed ? sinceConfirmation : lifetimeFromNow();
    AlertSnapshot snapshot = coordinator.snapshotOfAllPages();
    List<AlertmanagerAlert> due = mirror.due(snapshot, isConfirmed);
    if (due.isEmpty()) {
      progressNs = System.nanoTime();
    } else if (!isCurrent.getAsBoolean()) {
      // Another look would be as slow, so only which of these pages are still open is read again.
      isCurrent = lifetimeFromNow();
      if (isConfirmed && !coordinator.confirmCatalog()) {
        return false;
      }
      due = mirror.stillOpen(due, coordinator.snapshot());
    }
    if (!postWhileCurrent(due, isCurrent, snapshot.now())) {
      // Rows that have merely expired must not hold up the ends.
      return isConfirmed && problem == null;
    }
    if (!isConfirmed
        && (!snapshot.hasCatalog()
            || snapshot.alerts().values().stream().anyMatch(alert -> !alert.pages().isEmpty()))) {
      rescueNeglected(snapshot);
    }
    return isConfirmed;
  }

  /** Keeps pages from lapsing in a long outage of the catalog. */
  private void rescueNeglected(AlertSnapshot snapshot) throws InterruptedException {
    if (Duration.between(rescuedAt, snapshot.now()).abs().compareTo(RESCUE_INTERVAL) < 0) {
      return;
    }
    rescuedAt = snapshot.now();
    try {
      List<AlertmanagerAlert> neglected =
          snapshot.hasCatalog()
              ? mirror.neglected(snapshot, alertmanager.readLapses())
              : mirror.neglectedAmong(alertmanager.readAlerts(), snapshot.now());
      postWhileCurrent(neglected, lifetimeFromNow(), snapshot.now());
    } catch (IOException e) {
      LOG.warn(
          "Cannot read the alerts of {}, so none is renewed without the catalog: {}",
          alertmanager,
          e.getMessage());
    }
  }

  /** Returns whether every post had a reply. */
  private boolean postWhileCurrent(
      List<AlertmanagerAlert> due, BooleanSupplier isCurrent, Instant now)
      throws InterruptedException {
    for (int sent = 0; sent < due.size() && isCurrent.getAsBoolean(); ) {
      List<AlertmanagerAlert> batch = Batches.firstOf(due.subList(sent, due.size()));
      if (!postApart(batch, isCurrent, now)) {
        return false;
      }
      sent += batch.size();
    }
    return true;
  }

  /** Halves a batch until each rejected page is alone. Returns whether every post had a reply. */
  private boolean postApart(List<AlertmanagerAlert> batch, BooleanSupplier isCurrent, Instant now)
      throws InterruptedException {
    Fate fate = isCurrent.getAsBoolean() ? post(batch, isCurrent, now) : Fate.UNSENT;
    int half = batch.size() / 2;
    return fate == Fate.REJECTED && half > 0
        ? postApart(batch.subList(0, half), isCurrent, now)
            && postApart(batch.subList(half, batch.size()), isCurrent, now)
        : fate.wasAnswered();
  }

  private List<PageEnds.End> nextOf(List<PageEnds.End> due) {
    return Batches.inTurns(due, PageEnds.End::query).stream()
        .filter(end -> !rejectedEnds.contains(end.page().version()))
        .limit(Batches.MAX_ALERTS)
        .toList();
  }

  /** Each try takes two writes to the catalog, so it stops at the first that fails. */
  private void retryRejectedEnds(AlertSnapshot seen, CoordinatorAccess coordinator)
      throws ExecutionException, InterruptedException {
    if (rejectedEnds.isEmpty() || !Mirror.isOld(rejectedEndsTriedAt, seen.now())) {
      return;
    }
    rejectedEndsTriedAt = seen.now();
    Instant lapsed = seen.now().minus(CatalogTimes.PAGE_VALIDITY_US, ChronoUnit.MICROS);
    Map<Long, PageEnds.End> ends = new HashMap<>();
    seen.ends().forEach(end -> ends.put(end.page().version(), end));
    rejectedEnds.retainAll(ends.keySet());
    for (long version : List.copyOf(rejectedEnds)) {
      PageEnds.End end = requireNonNull(ends.get(version));
      if (seen.pastInstantOf(end.page().atUs()).isAfter(lapsed)) {
        rejectedEnds.remove(version);
        if (sendEnds(List.of(end), receiver(), coordinator) != Fate.TAKEN) {
          return;
        }
      }
    }
  }

  /**
   * The catalog is told of a post of ends first, so that it can keep the next page apart from it.
   * Ends that are rejected together are halved until each rejected one is alone.
   */
  private Fate sendEnds(List<PageEnds.End> ends, String takenBy, CoordinatorAccess coordinator)
      throws ExecutionException, InterruptedException {
    if (ends.isEmpty()) {
      return Fate.TAKEN;
    }
    List<Long> versions = ends.stream().map(end -> end.page().version()).toList();
    Fate fate =
        switch (sendMissedStarts(ends, coordinator)) {
          case TAKEN -> sendRecorded(versions, takenBy, coordinator);
          case REJECTED -> Fate.REJECTED;
          default -> Fate.UNSENT;
        };
    int half = ends.size() / 2;
    if (fate == Fate.REJECTED && half == 0) {
      rejectedEnds.addAll(versions);
    } else if (fate == Fate.REJECTED
        && sendEnds(ends.subList(0, half), takenBy, coordinator).wasAnswered()) {
      sendEnds(ends.subList(half, ends.size()), takenBy, coordinator);
    }
    return fate;
  }

  /** These go first, so that the catalog's record of a post of ends shows that each was started. */
  private Fate sendMissedStarts(List<PageEnds.End> ends, CoordinatorAccess coordinator)
      throws ExecutionException, InterruptedException {
    List<AlertmanagerAlert> missed = mirror.missedStarts(ends, coordinator.snapshot());
    if (missed.isEmpty()) {
      return Fate.TAKEN;
    }
    // If another's end has removed a page by this read, the confirmed catalog has that post.
    Set<Map<String, String>> held =
        missed.stream().anyMatch(mirror::isOlderThanItsSender) ? readHeld() : Set.of();
    if (!coordinator.confirmCatalog()) {
      return Fate.UNSENT;
    }
    AlertSnapshot snapshot = coordinator.snapshot();
    Set<Long> versions = ends.stream().map(end -> end.page().version()).collect(toSet());
    List<PageEnds.End> current =
        snapshot.ends().stream().filter(end -> versions.contains(end.page().version())).toList();
    return mayGoOnElsewhere(current, snapshot)
        ? Fate.UNSENT
        : postAll(
            mirror.missedStarts(current, snapshot).stream()
                .filter(start -> !held.contains(start.labels()))
                .toList(),
            snapshot.now());
  }

  /** If Alertmanager cannot be read, a start too many is better than a lost page. */
  private Set<Map<String, String>> readHeld() throws InterruptedException {
    try {
      return alertmanager.readLapses().keySet();
    } catch (IOException e) {
      LOG.debug("Cannot read the alerts of {}: {}", alertmanager, e.getMessage());
      return Set.of();
    }
  }

  private Fate sendRecorded(List<Long> versions, String takenBy, CoordinatorAccess coordinator)
      throws ExecutionException, InterruptedException {
    long post = mirror.idOfPost(ThreadLocalRandom.current().nextLong());
    Fate fate =
        coordinator.submit(new PageChange.BeginPost(post, versions)).get()
            ? postEnds(post, coordinator.snapshot())
            : Fate.UNSENT;
    if (fate != Fate.IN_DOUBT) {
      unsettled.add(new PageChange.SettlePost(post, fate == Fate.TAKEN ? takenBy : ""));
      settle(coordinator);
    }
    return fate;
  }

  private static boolean mayGoOnElsewhere(List<PageEnds.End> ends, AlertSnapshot snapshot) {
    return ends.stream().anyMatch(end -> snapshot.pagingElsewhere().contains(end.query()));
  }

  /** Returns what became of a post's ends. */
  private Fate postEnds(long post, AlertSnapshot snapshot) throws InterruptedException {
    List<PageEnds.End> begun =
        snapshot.ends().stream().filter(end -> end.posts().containsKey(post)).toList();
    if (mayGoOnElsewhere(begun, snapshot)) {
      return Fate.UNSENT;
    }
    Fate fate = postAll(mirror.endsOf(begun, snapshot), snapshot.now());
    if (fate == Fate.TAKEN) {
      mirror.onEndsTaken(begun, snapshot.now());
    }
    return fate;
  }

  /** Stops at the first request that is not taken, and returns its fate. */
  private Fate postAll(List<AlertmanagerAlert> alerts, Instant now) throws InterruptedException {
    Fate fate = Fate.TAKEN;
    for (int sent = 0; sent < alerts.size() && fate == Fate.TAKEN; ) {
      List<AlertmanagerAlert> batch = Batches.firstOf(alerts.subList(sent, alerts.size()));
      fate = post(batch, () -> true, now);
      sent += batch.size();
    }
    return fate;
  }

  private Fate post(List<AlertmanagerAlert> batch, BooleanSupplier isCurrent, Instant now)
      throws InterruptedException {
    Delivery delivery = alertmanager.post(batch, isCurrent);
    if (delivery.fate() == Fate.REFUSED && !delivery.mayBlameContent()) {
      // Behind a balancer, the empty posts could otherwise take every turn of the server that
      // works.
      delivery = alertmanager.post(batch, isCurrent);
    }
    if (!delivery.mayBlameContent()
        || note(alertmanager.post(List.of(), () -> true)) != Fate.TAKEN) {
      mirror.onPosted(batch, delivery.fate(), now);
      return note(delivery);
    }
    if (batch.size() == 1) {
      mirror.onPosted(batch, Fate.REJECTED, now);
      String why =
          "cannot deliver a page of %s to %s: %s"
              .formatted(
                  batch.get(0).labels().get(AlertmanagerAlert.NAME_LABEL),
                  alertmanager,
                  delivery.problem());
      if (rejection == null) {
        LOG.warn("This coordinator {}", why);
      }
      rejection = why;
      rejectedAt = now;
    }
    return Fate.REJECTED;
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
    progressNs = failed ? progressNs : System.nanoTime();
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
}
