package io.leeway.coordinator.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.Fixtures;
import io.leeway.coordinator.failure.FailureListener;
import io.leeway.coordinator.terms.LiveTerm;
import io.leeway.coordinator.terms.TermRegistry;
import io.leeway.link.evidence.SourceSet;
import io.leeway.model.roster.Positions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PricedPolicyTest {
  private final TermRegistry registry = Fixtures.registry();
  private final List<WidthBudget> budgets = new ArrayList<>();

  @Test
  void withRoomToSpareTheNoisierUnitGetsMore() {
    AllocationUnit quiet = unit(1);
    AllocationUnit noisy = unit(8);
    budget(300, quiet, noisy);

    share(quiet, noisy);

    // Slack goes by the noise to the power of 2/3.
    assertThat(noisy.slack / quiet.slack).isBetween(3.5, 4.5);
    assertThat(noisy.slack + quiet.slack).isBetween(299.0, 300.001);
  }

  @Test
  void aUnitThatWouldEscapeAnywayGivesUpItsShare() {
    AllocationUnit quiet = unit(1);
    AllocationUnit hopeless = unit(1_000);
    budget(4, quiet, hopeless);

    share(quiet, hopeless);

    assertThat(quiet.slack).isGreaterThan(3.9);
  }

  @Test
  void aNoisyUnitGetsSomeSlackSinceItSeldomUsesIt() {
    AllocationUnit quiet = unit(1);
    AllocationUnit noisy = unit(10);
    budget(2, quiet, noisy);

    share(quiet, noisy);

    assertThat(noisy.slack).isGreaterThan(quiet.slack / 3);
  }

  @Test
  void everyOneOfSeveralOverlappingBudgetsIsKept() {
    AllocationUnit left = unit(3);
    AllocationUnit shared = unit(3);
    AllocationUnit right = unit(3);
    budget(10, left, shared);
    budget(50, shared, right);

    share(left, shared, right);

    assertThat(budgets).allMatch(budget -> budget.spent() <= budget.limit + 1e-9);
    assertThat(right.slack).isGreaterThan(4 * shared.slack);
  }

  private AllocationUnit unit(double noise) {
    SourceSet group = new SourceSet(0, Positions.only(0));
    return new AllocationUnit(zone(), group, noise, 1e6, false);
  }

  /** The policy does not look at a unit's zone. */
  @SuppressWarnings("NullAway")
  private static ZonePlanBuilder zone() {
    return null;
  }

  private void budget(double limit, AllocationUnit... units) {
    LiveTerm term = Fixtures.termOf(registry, "sum(m" + budgets.size() + ") within 1");
    WidthBudget budget = new WidthBudget(term, List.of(units), limit);
    budget.units.forEach(unit -> unit.budgets.add(budget));
    budgets.add(budget);
  }

  private void share(AllocationUnit... units) {
    PricedPolicy policy = new PricedPolicy();
    TaskQueue tasks = new TaskQueue(FailureListener.RETHROW);
    policy.share(budgets, List.of(units), tasks);
    while (!tasks.isEmpty()) {
      tasks.doNext();
    }
  }
}
