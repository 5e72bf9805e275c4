package io.leeway.simulation.scenario;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.Scrape;
import io.leeway.coordinator.admission.BudgetUse;
import io.leeway.simulation.world.CoordinatorHost;
import io.leeway.simulation.world.SourceHost;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Operators are told of the server that is nearest to each of an agent's limits. */
class AgentBudgetsTest {
  private final ExporterFleet fleet = new ExporterFleet(2);

  @Test
  void everyCoordinatorNamesTheFullestServerUntilItsQueryHasGone() {
    show(fleet.addServer("large", "ams"), 3_000);
    show(fleet.addServer("middling", "fra"), 2_600);
    show(fleet.addServer("small", "ams"), 5);
    fleet.put("both", "sum(reads) + sum(writes) within 1");
    fleet.runBeats(25);

    for (CoordinatorHost host : fleet.world.coordinators()) {
      assertThat(budgetsOfAgentsAt(host))
          .containsExactly(
              Map.entry(
                  "agent_input_series",
                  new BudgetUse("agent_input_series", "", "large", 6_000, 20_000)));
    }

    fleet.put("both", "sum(reads) within 1");
    fleet.runBeats(50);
    assertThat(fleet.world.coordinators()).allMatch(host -> budgetsOfAgentsAt(host).isEmpty());
  }

  private void show(SourceHost server, int disks) {
    Scrape.Builder page = new Scrape.Builder(name -> true);
    for (int disk = 0; disk < disks; disk++) {
      page.add("reads", Labels.of("disk", "d" + disk), 1);
      page.add("writes", Labels.of("disk", "d" + disk), 1);
    }
    fleet.show(server, page.build());
  }

  private static Map<String, BudgetUse> budgetsOfAgentsAt(CoordinatorHost host) {
    return host.coordinatorApi().overview().budgets().stream()
        .filter(budget -> !budget.server().isEmpty())
        .collect(toMap(BudgetUse::name, budget -> budget));
  }
}
