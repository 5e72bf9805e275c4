package io.leeway.simulation.allocators;

import io.leeway.coordinator.allocation.AllocationUnit;
import io.leeway.coordinator.allocation.TaskQueue;
import io.leeway.coordinator.allocation.WidthBudget;
import io.leeway.coordinator.allocation.WidthPolicy;
import java.util.List;

/** Each unit gets an equal part of the budget that is strictest on it. The naive rival. */
final class UniformPolicy implements WidthPolicy {
  @Override
  public void share(List<WidthBudget> budgets, List<AllocationUnit> units, TaskQueue tasks) {
    for (AllocationUnit unit : units) {
      unit.slack = unit.equalPart();
    }
  }
}
