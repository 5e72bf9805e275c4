package io.leeway.server.alerting;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Outcome;
import io.leeway.catalog.state.PageChange;
import io.leeway.coordinator.CoordinatorApi;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;

/** The coordinator, as the threads that send alerts may use it. */
record CoordinatorAccess(CoordinatorApi api, Executor thread) {
  AlertSnapshot snapshot() throws ExecutionException, InterruptedException {
    return CompletableFuture.supplyAsync(() -> AlertSnapshot.take(api), thread).get();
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
