package io.leeway.core.allocation;

import static java.util.Objects.requireNonNull;

import io.leeway.core.evidence.Mirror;
import io.leeway.core.link.Group;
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
 */
final class OlstonPolicy implements WidthPolicy {
  private static final int PERIOD_BEATS = 5;
  private static final double SHRINK = 0.05;
  private static final int TARGET_ROUNDS = 8;

  private record Key(Mirror mirror, Group group) {}

  private record Past(double slack, int escapes) {}

  private Map<Key, Past> pasts = Map.of();
  private int beats;

  @Override
  public void share(List<Budget> budgets, List<Unit> units) {
    boolean periodEnds = ++beats % PERIOD_BEATS == 0;
    Map<Unit, Double> burdens = new LinkedHashMap<>();
    Map<Unit, Integer> counted = new IdentityHashMap<>();
    for (Unit unit : units) {
      int escapes = unit.zone.mirror().escapes(unit.group.sources().get(0), unit.group.metric());
      Past past = pasts.getOrDefault(key(unit), new Past(UniformPolicy.equalPart(unit), escapes));
      unit.slack = past.slack() * (periodEnds ? 1 - SHRINK : 1);
      burdens.put(unit, (escapes - past.escapes()) / Math.max(1, unit.slack));
      counted.put(unit, periodEnds ? escapes : past.escapes());
    }
    Budget.fit(budgets, units, 1);
    if (periodEnds) {
      setTargets(budgets, burdens);
      grow(budgets, burdens);
    }
    pasts = new HashMap<>();
    counted.forEach((unit, escapes) -> pasts.put(key(unit), new Past(unit.slack, escapes)));
  }

  /** At the optimum each burden is the sum of its queries' targets, which are kept as prices. */
  private static void setTargets(List<Budget> budgets, Map<Unit, Double> burdens) {
    for (int round = 0; round < TARGET_ROUNDS; round++) {
      for (Budget budget : budgets) {
        double unexplained = 0;
        for (Unit unit : budget.units) {
          unexplained += deviation(unit, burdens);
        }
        budget.price = Math.max(0, budget.price + unexplained / budget.units.size());
      }
    }
  }

  private static void grow(List<Budget> budgets, Map<Unit, Double> burdens) {
    Map<Budget, Double> room = new IdentityHashMap<>();
    budgets.forEach(budget -> room.put(budget, budget.limit - budget.spent()));
    List<Unit> neediestFirst = new ArrayList<>(burdens.keySet());
    neediestFirst.sort(Comparator.comparingDouble(unit -> -deviation(unit, burdens)));
    for (Unit unit : neediestFirst) {
      double growth = Math.max(0, unit.budgets.stream().mapToDouble(room::get).min().orElseThrow());
      unit.slack += growth;
      unit.budgets.forEach(budget -> room.merge(budget, -growth, Double::sum));
    }
  }

  private static double deviation(Unit unit, Map<Unit, Double> burdens) {
    double deviation = requireNonNull(burdens.get(unit));
    for (Budget budget : unit.budgets) {
      deviation -= budget.price;
    }
    return deviation;
  }

  private static Key key(Unit unit) {
    return new Key(unit.zone.mirror(), unit.group);
  }
}
