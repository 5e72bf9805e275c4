package io.leeway.coordinator;

import io.leeway.catalog.state.Command.Announce;
import io.leeway.catalog.state.Placement;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.admission.Capacity;
import io.leeway.coordinator.admission.QueryBudget;
import io.leeway.coordinator.evidence.ResolvedTerm;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.roster.MemberSetCache;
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

  /** Returns a placement that has so many coordinators. The one named "b" owns no zone. */
  public static Placement placementOf(int coordinators) {
    CoordinatorFixture fixture = new CoordinatorFixture();
    for (int more = 2; more < coordinators; more++) {
      fixture.submit(new Announce("c" + more, "c" + more + ":1", "c" + more + ":2"));
    }
    fixture.run(200 * CoordinatorFixture.MS);
    return fixture.coordinator.coordinatorApi().catalog().placement();
  }

  /** Returns the first term of an expression, which no registry knows of. */
  public static ResolvedTerm resolve(String expression) {
    Term term = Query.parse(expression + " within 1").expression().terms().get(0);
    return new ResolvedTerm(
        term, new MemberSetCache(term.selector(), new RosterScanner(Progress.IGNORED)));
  }
}
