package io.leeway.simulation.allocators;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.allocation.AllocationUnit;
import io.leeway.coordinator.allocation.TaskQueue;
import io.leeway.coordinator.allocation.WidthBudget;
import io.leeway.coordinator.allocation.WidthPolicy;
import io.leeway.coordinator.evidence.RelaySession;
import io.leeway.link.evidence.SourceSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Adaptive filters (Olston, Jiang and Widom, SIGMOD 2003), the rival to beat. Each period every
 * filter shrinks a little, and the room is given to those whose burden, escapes over width, is
 * furthest above what their queries' other members bear.
 *
 * <p>It is tuned to do its best here, where a shrink costs an order and a report, and a filter can
 * escape only once a beat (journal/rivals.md). Two things differ from the paper, both in its
 * favour: growth is rationed, and widths follow their budgets.
 */
final class OlstonPolicy implements WidthPolicy {
  private static final int PERIOD_BEATS = 10;
  private static final double SHRINK = 0.005;
  private static final int TARGET_ROUNDS = 4;

  /** As a share of its width. Unrationed, the first few in line take all of a large sum's room. */
  private static final double MOST_GROWTH = 0.5;

  private record Key(RelaySession relaySession, SourceSet group) {}

  /**
   * @param parts its slack, in equal parts. Budgets rise and fall from beat to beat, and slack that
   *     was kept in ticks would be cut by every fall and restored by no rise
   * @param escapes its count when the period began
   */
  private record Past(double parts, int escapes) {}

  private Map<Key, Past> pasts = Map.of();
  private int beats;

  @Override
  public void share(List<WidthBudget> budgets, List<AllocationUnit> units, TaskQueue tasks) {
    boolean periodEnds = ++beats % PERIOD_BEATS == 0;
    Map<AllocationUnit, Double> burdens = new LinkedHashMap<>();
    Map<AllocationUnit, Integer> counted = new IdentityHashMap<>();
    for (AllocationUnit unit : units) {
      int escapes =
          unit.zone.relaySession().escapes(unit.group.sources().get(0), unit.group.metric());
      Past past = pasts.getOrDefault(key(unit), new Past(1, escapes));
      unit.slack = past.parts() * unit.equalPart() * (periodEnds ? 1 - SHRINK : 1);
      burdens.put(unit, (escapes - past.escapes()) / Math.max(1, unit.slack));
      counted.put(unit, periodEnds ? escapes : past.escapes());
    }
    WidthBudget.fit(budgets, units, 1);
    if (periodEnds) {
      setTargets(budgets, burdens);
      grow(budgets, burdens);
    }
    pasts = new HashMap<>();
    counted.forEach(
        (unit, escapes) -> pasts.put(key(unit), new Past(unit.slack / unit.equalPart(), escapes)));
  }

  /** At the optimum each burden is the sum of its queries' targets, which are kept as prices. */
  private static void setTargets(List<WidthBudget> budgets, Map<AllocationUnit, Double> burdens) {
    for (int round = 0; round < TARGET_ROUNDS; round++) {
      for (WidthBudget budget : budgets) {
        double unexplained = 0;
        for (AllocationUnit unit : budget.units) {
          unexplained += deviation(unit, burdens);
        }
        budget.price = Math.max(0, budget.price + unexplained / budget.units.size());
      }
    }
  }

  private static void grow(List<WidthBudget> budgets, Map<AllocationUnit, Double> burdens) {
    Map<WidthBudget, Double> room = new IdentityHashMap<>();
    budgets.forEach(budget -> room.put(budget, budget.limit - budget.spent()));
    List<AllocationUnit> neediestFirst = new ArrayList<>(burdens.keySet());
    neediestFirst.removeIf(unit -> requireNonNull(burdens.get(unit)) == 0);
    neediestFirst.sort(Comparator.comparingDouble(unit -> -deviation(unit, burdens)));
    for (AllocationUnit unit : neediestFirst) {
      double free = unit.budgets.stream().mapToDouble(room::get).min().orElseThrow();
      double ration = MOST_GROWTH * Math.max(unit.slack, unit.equalPart());
      double growth = Math.max(0, Math.min(free, ration));
      unit.slack += growth;
      unit.budgets.forEach(budget -> room.merge(budget, -growth, Double::sum));
    }
  }

  private static double deviation(AllocationUnit unit, Map<AllocationUnit, Double> burdens) {
    double deviation = requireNonNull(burdens.get(unit));
    for (WidthBudget budget : unit.budgets) {
      deviation -= budget.price;
    }
    return deviation;
  }

  private static Key key(AllocationUnit unit) {
    return new Key(unit.zone.relaySession(), unit.group);
  }
}
