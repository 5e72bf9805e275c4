package io.leeway.coordinator.allocation;

import java.util.List;

/** A way to share overlapping budgets among their units. */
public interface WidthPolicy {
  /** Sets every unit's slack so that every budget fits, at once or by the tasks that it adds. */
  void share(List<WidthBudget> budgets, List<AllocationUnit> units, TaskQueue tasks);
}
