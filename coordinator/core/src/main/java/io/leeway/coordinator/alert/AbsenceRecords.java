package io.leeway.coordinator.alert;

import static java.util.Objects.requireNonNull;

import io.leeway.catalog.state.CatalogReplica;
import io.leeway.catalog.state.PageChange;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the catalog's records of whose maintenance explains an alert's lack of data. The
 * catalog drops a record at any edit, so it is written again if the alert still tests the absence
 * of the same series.
 */
public final class AbsenceRecords {
  private final CatalogReplica replica;
  private final Map<String, String> serverByQuery = new HashMap<>();

  AbsenceRecords(CatalogReplica replica) {
    this.replica = replica;
  }

  public void onExplained(String query) {
    serverByQuery.remove(query);
    replica.catalog().pages().plannedAbsenceOf(query).forEach(id -> serverByQuery.put(query, id));
  }

  /** Takes null for a query that has been deleted. */
  public void onQueryChanged(String id, Query before, @Nullable Query after) {
    if (!wasDropped(id)) {
      return;
    }
    if (after == null || !testTheSameAbsence(before, after)) {
      serverByQuery.remove(id);
      return;
    }
    // The edit may be an old one that is read from the log, and the record withdrawn since.
    replica.whenCurrent(
        isCurrent -> {
          if (isCurrent && wasDropped(id)) {
            String server = requireNonNull(serverByQuery.get(id));
            replica.submitUrgently(new PageChange.ExplainAbsence(id, server), outcome -> {});
          }
        });
  }

  private boolean wasDropped(String id) {
    return serverByQuery.containsKey(id)
        && replica.catalog().pages().plannedAbsenceOf(id).isEmpty();
  }

  void onReplaced() {
    serverByQuery.clear();
    serverByQuery.putAll(replica.catalog().pages().plannedAbsences());
  }

  private static boolean testTheSameAbsence(Query one, Query other) {
    List<Term> absent = absentIn(one);
    return !absent.isEmpty() && absent.equals(absentIn(other));
  }

  private static List<Term> absentIn(Query query) {
    Expression expression = query.expression();
    return IntStream.range(0, expression.terms().size())
        .filter(expression::testsAbsenceOf)
        .mapToObj(expression.terms()::get)
        .toList();
  }
}
