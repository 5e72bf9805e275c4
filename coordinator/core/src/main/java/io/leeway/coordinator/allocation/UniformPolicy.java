package io.leeway.coordinator.allocation;

import java.util.List;

/** Each unit gets an equal part of the budget that is strictest on it. The naive rival. */
final class UniformPolicy implements WidthPolicy {
  @Override
  public void share(List<WidthBudget> budgets, List<AllocationUnit> units, TaskQueue chores) {
    for (AllocationUnit unit : units) {
      unit.slack = equalPart(unit);
    }
  }

  static double equalPart(AllocationUnit unit) {
    double part = Double.POSITIVE_INFINITY;
    for (WidthBudget budget : unit.budgets) {
      part = Math.min(part, budget.limit / budget.units.size());
    }
    return part;
  }
}
