package io.leeway.coordinator;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.admission.Capacity;
import io.leeway.coordinator.admission.QueryBudget;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Progress;
import io.leeway.model.roster.RosterScanner;

/** Parts of a coordinator, for tests of the classes that use them. */
public final class Fixtures {
  private Fixtures() {}

  public static TermRegistry registry() {
    RosterScanner scanner = new RosterScanner(Progress.IGNORED);
    return new TermRegistry(
        new QueryBudget(new Capacity(512L << 20, 1), scanner, Progress.IGNORED), scanner);
  }

  public static LiveTerm termOf(TermRegistry registry, String query) {
    return registry.put(new StandingQuery(query, Query.parse(query), 1, 0, "")).terms().get(0);
  }
}
