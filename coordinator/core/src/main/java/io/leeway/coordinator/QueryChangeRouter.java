package io.leeway.coordinator;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Command.DeleteQuery;
import io.leeway.catalog.state.Command.PutQuery;
import io.leeway.catalog.state.Command.RestoreQueries;
import io.leeway.catalog.state.PageChange;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.catalog.state.TimeChange;
import io.leeway.coordinator.alert.Alerts;
import io.leeway.coordinator.alert.PageKeeper;
import io.leeway.coordinator.delivery.LatestAnswers;
import io.leeway.coordinator.round.Rounds;
import io.leeway.coordinator.terms.LiveQuery;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.time.Clock;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Brings the parts that answer queries up to date with each change of the catalog.
 *
 * @param onCapacityChanged is run whenever the coordinators may have more or less to offer
 * @param isOpened picks the queries that they are to know of
 */
record QueryChangeRouter(
    CatalogReplica replica,
    Clock clock,
    Runnable onCapacityChanged,
    Predicate<StandingQuery> isOpened,
    TermRegistry registry,
    Rounds rounds,
    LatestAnswers latestAnswers,
    Alerts alerts,
    PageKeeper pages) {

  void onApplied(Command command) {
    replica.catalog().lastCompiled().forEach(this::syncQuery);
    if (command instanceof PutQuery put) {
      syncQuery(put.id());
    } else if (command instanceof RestoreQueries backup) {
      backup.queries().forEach(query -> syncQuery(query.id()));
    } else if (command instanceof DeleteQuery delete) {
      syncQuery(delete.id());
    } else if (command instanceof TimeChange.RescheduleQueries) {
      syncChangedQueries();
    } else if (command instanceof PageChange.Write write) {
      pages.onWritten(write);
    } else if (CatalogChangeRouter.mayChangePlacement(command)) {
      onCapacityChanged.run();
    }

    if (command instanceof Command.ForgetRelay gone) {
      forgetListIfAbandoned(gone.zone());
    }
  }

  /** Follows a replacement of the whole catalog, and returns the steps that add its new queries. */
  Iterator<Runnable> onReplaced() {
    onCapacityChanged.run();
    registry.admit(replica.catalog().rosters().latest());
    syncChangedQueries();
    pages.onReplaced();

    // In the order in which they were put, since a server at its limit keeps the older expressions.
    Stream<String> queries = replica.catalog().queryIdsByAge().stream();
    return Stream.concat(queries, replica.catalog().questions().keySet().stream())
        .<Runnable>map(id -> () -> addIfNew(id))
        .iterator();
  }

  /** A zone's last list would stay in force for ever once all its relays are gone for good. */
  private void forgetListIfAbandoned(String name) {
    Zone zone = replica.catalog().rosters().zoneNamed(name);
    if (zone != null && replica.catalog().knownRelays().of(name).isEmpty()) {
      rounds.zoneLists().forget(zone.number());
    }
  }

  private void addIfNew(String id) {
    if (registry.query(id) == null) {
      syncQuery(id);
    }
  }

  private void syncChangedQueries() {
    List.copyOf(registry.queries()).stream()
        .map(LiveQuery::standing)
        .filter(known -> !known.equals(replica.catalog().queryOrQuestion(known.id())))
        .forEach(known -> syncQuery(known.id()));
  }

  private void syncQuery(String id) {
    StandingQuery query = replica.catalog().queryOrQuestion(id);
    LiveQuery known = registry.query(id);
    alerts.onQueryChanged(id);
    if (query != null && isOpened.test(query)) {
      if (known != null && !known.standing().query().meansTheSameAs(query.query())) {
        latestAnswers.withdraw(query);
      }
      latestAnswers.onPut(query);
      LiveQuery live = registry.put(query);
      registry.findMembers(live);
      rounds.onQueryChanged(live, clock.monotonicUs());
    } else if (registry.remove(id)) {
      latestAnswers.delete(id);
      pages.forget(id);
    }
  }
}
