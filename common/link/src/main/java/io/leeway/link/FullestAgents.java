package io.leeway.link;

import static io.leeway.protocol.time.LivenessTimes.BUDGET_SHARES_KEPT_US;
import static io.leeway.protocol.time.LivenessTimes.BUDGET_SHARES_RELAYED_US;

import io.leeway.protocol.datagram.BudgetShare;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Remembers, for each budget, the agent that has lately said that it uses most. */
public final class FullestAgents {
  private record Heard(BudgetShare use, long atUs) {}

  private final Map<BudgetShare.Budget, Heard> byBudget = new EnumMap<>(BudgetShare.Budget.class);
  private long toldAtUs = Long.MIN_VALUE;
  private boolean hasNews;

  public void onHeard(BudgetShare use, long nowUs) {
    forgetOld(nowUs);
    Heard known = byBudget.get(use.budget());
    if (known == null
        || known.use().source().equals(use.source())
        || known.use().share() < use.share()) {
      byBudget.put(use.budget(), new Heard(use, nowUs));
      hasNews = true;
    }
  }

  public List<BudgetShare> at(long nowUs) {
    forgetOld(nowUs);
    return byBudget.values().stream().map(Heard::use).toList();
  }

  /** Passes on what has been heard since the last time, if that was long enough ago. */
  public void tell(long nowUs, Consumer<Frame> receiver) {
    if (hasNews && nowUs >= toldAtUs + BUDGET_SHARES_RELAYED_US) {
      receiver.accept(
          new BudgetShares(
              byBudget.values().stream()
                  .filter(heard -> heard.atUs() >= toldAtUs)
                  .map(Heard::use)
                  .toList()));
      toldAtUs = nowUs;
      hasNews = false;
    }
  }

  private void forgetOld(long nowUs) {
    byBudget.values().removeIf(heard -> nowUs - heard.atUs() > BUDGET_SHARES_KEPT_US);
  }
}
