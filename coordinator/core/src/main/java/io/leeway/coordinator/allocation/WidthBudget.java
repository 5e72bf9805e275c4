package io.leeway.coordinator.allocation;

import java.util.ArrayList;
import java.util.List;

/**
 * This coordinator's share of the slack of one key of one sum, and the cells that must fit in it
 * together.
 */
final class WidthBudget {
  final List<Cell> cells = new ArrayList<>();

  /** The most that the cells' slacks may add up to. */
  double limit;

  /** What a unit of slack is worth here, in reports a beat. It is zero until it has been found. */
  double price;

  private double room;

  /** Scales each cell's slack by the room in its fullest budget, after which every budget fits. */
  static void fit(List<WidthBudget> budgets, List<Cell> cells, double mostGrowth) {
    for (WidthBudget budget : budgets) {
      double spent = 0;
      for (Cell cell : budget.cells) {
        spent += cell.slack;
      }
      budget.room = spent > 0 ? budget.limit / spent : mostGrowth;
    }
    for (Cell cell : cells) {
      double factor = mostGrowth;
      for (WidthBudget budget : cell.budgets) {
        factor = Math.min(factor, budget.room);
      }
      cell.slack *= factor;
    }
  }
}
