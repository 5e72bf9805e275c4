package io.leeway.coordinator.load;

import io.leeway.coordinator.admission.BudgetUse;
import io.leeway.link.BudgetShares;
import io.leeway.link.Frame;
import io.leeway.link.FullestAgents;
import io.leeway.protocol.datagram.BudgetShare;
import io.leeway.protocol.time.Clock;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Knows which server in the whole fleet is nearest to each of an agent's limits. */
public final class AgentBudgets {
  private final Clock clock;
  private final FullestAgents ofOwnZones = new FullestAgents();
  private final FullestAgents ofFleet = new FullestAgents();

  AgentBudgets(Clock clock) {
    this.clock = clock;
  }

  /** Takes what a server of one of this coordinator's zones has said. */
  public void onOwn(BudgetShare use) {
    ofOwnZones.onHeard(use, clock.monotonicUs());
    ofFleet.onHeard(use, clock.monotonicUs());
  }

  public void onPeers(BudgetShares shares) {
    shares.fullest().forEach(use -> ofFleet.onHeard(use, clock.monotonicUs()));
  }

  public Stream<BudgetUse> budgets() {
    return ofFleet.at(clock.monotonicUs()).stream().map(AgentBudgets::describe);
  }

  void tell(Consumer<Frame> peers) {
    ofOwnZones.tell(clock.monotonicUs(), peers);
  }

  private static BudgetUse describe(BudgetShare use) {
    String name = "agent_" + use.budget().name().toLowerCase(Locale.ROOT);
    return new BudgetUse(name, "", use.source(), use.used(), use.limit());
  }
}
