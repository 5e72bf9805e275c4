package io.leeway.server.alerting;

import static java.util.stream.Collectors.toSet;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.CoordinatorEntry;
import io.leeway.catalog.state.Firing;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.CoordinatorApi;
import io.leeway.coordinator.answer.Reason;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;

/** The coordinator, as the threads that send alerts may use it. */
record CoordinatorAccess(CoordinatorApi api, Executor thread) {
  AlertSnapshot snapshot() throws ExecutionException, InterruptedException {
    return CompletableFuture.supplyAsync(() -> AlertSnapshot.take(api), thread).get();
  }

  /**
   * Returns a snapshot for a sender, which posts every page and so needs the answers to all the
   * alerts that have some.
   */
  AlertSnapshot snapshotOfAllPages() throws ExecutionException, InterruptedException {
    AlertSnapshot first = snapshot();
    Set<String> paging = new HashSet<>(first.pagingElsewhere());
    first.alerts().values().stream()
        .filter(
            alert ->
                !alert.pages().isEmpty() && alert.answer().reason() == Reason.NO_CURRENT_ANSWER)
        .forEach(alert -> paging.add(alert.query().id()));
    if (paging.isEmpty()) {
      return first;
    }
    CompletableFuture<Boolean> answered = new CompletableFuture<>();
    thread.execute(() -> api.whenAnswered(paging, () -> answered.complete(true)));
    answered.get();
    return snapshot();
  }

  List<Firing> pagesToSave() throws ExecutionException, InterruptedException {
    return CompletableFuture.supplyAsync(api::pagesToSave, thread).get();
  }

  /** Returns what the catalog says of the cluster, and of the alerts of some pages. */
  StrayPages.Cluster cluster(List<AlertmanagerAlert> pages)
      throws ExecutionException, InterruptedException {
    Set<String> ids = pages.stream().map(AlertmanagerAlert::query).collect(toSet());
    return CompletableFuture.supplyAsync(
            () ->
                new StrayPages.Cluster(
                    ids.stream().filter(this::isNoAlertAnyMore).collect(toSet()),
                    api.catalog().placement().coordinators().stream()
                        .map(CoordinatorEntry::httpAddress)
                        .collect(toSet())),
            thread)
        .get();
  }

  private boolean isNoAlertAnyMore(String id) {
    StandingQuery query = api.catalog().queries().get(id);
    return query == null ? api.catalog().lacksQueryForGood(id) : query.query().alert() == null;
  }

  /** Has a page that nobody knows of recorded, so that it is renewed and ends as any other. */
  void adopt(AlertmanagerAlert page) {
    page.group().ifPresent(group -> thread.execute(() -> api.adoptPage(page.query(), group)));
  }

  /** Has some queries answered here for the next few minutes. */
  void keepAnswering(Set<String> ids) {
    if (!ids.isEmpty()) {
      thread.execute(() -> api.keepAnswering(ids));
    }
  }

  /** Returns whether the catalog now holds all that was committed before this call. */
  boolean confirmCatalog() throws ExecutionException, InterruptedException {
    CompletableFuture<Boolean> confirmed = new CompletableFuture<>();
    thread.execute(() -> api.whenCurrent(confirmed::complete));
    return confirmed.get();
  }

  /** Writes to the catalog, and completes with whether the write is known to have been applied. */
  CompletableFuture<Boolean> submit(Command command) {
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    // Changes of pages may be repeated, so they take no room among the keys of clients' writes.
    String key = command instanceof PageChange ? "" : UUID.randomUUID().toString();
    thread.execute(
        () ->
            api.submit(
                key, command, outcome -> applied.complete(outcome.kind() == Outcome.Kind.DONE)));
    return applied;
  }
}
