package io.leeway.coordinator.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarketTest {
  private final List<WidthBudget> budgets = new ArrayList<>();
  private final List<Cell> cells = new ArrayList<>();

  @Test
  void withRoomToSpareTheNoisierCellGetsMore() {
    Cell quiet = cell(1);
    Cell noisy = cell(8);
    budget(300, quiet, noisy);

    share();

    // Slack goes by the noise to the power of 2/3.
    assertThat(noisy.slack / quiet.slack).isBetween(3.5, 4.5);
    assertThat(noisy.slack + quiet.slack).isBetween(299.0, 300.001);
  }

  @Test
  void aCellThatWouldEscapeAnywayGivesUpItsShare() {
    Cell quiet = cell(1);
    budget(4, quiet, cell(1_000));

    share();

    assertThat(quiet.slack).isGreaterThan(3.9);
  }

  @Test
  void aNoisyCellGetsSomeSlackSinceItSeldomUsesIt() {
    Cell quiet = cell(1);
    Cell noisy = cell(10);
    budget(2, quiet, noisy);

    share();

    assertThat(noisy.slack).isGreaterThan(quiet.slack / 3);
  }

  @Test
  void everyOneOfSeveralOverlappingBudgetsIsKept() {
    Cell shared = cell(3);
    Cell right = cell(3);
    budget(10, cell(3), shared);
    budget(50, shared, right);

    share();

    assertThat(budgets)
        .allMatch(
            budget ->
                budget.cells.stream().mapToDouble(cell -> cell.slack).sum() <= budget.limit + 1e-9);
    assertThat(right.slack).isGreaterThan(4 * shared.slack);
  }

  /** One agent can report anything, and its cell shares budgets with those of other zones. */
  @ParameterizedTest
  @ValueSource(doubles = {1e100, 1e200, 1e308})
  void aCellWithAnAbsurdValueCostsTheOthersNothing(double value) {
    Cell absurd = cell(0);
    absurd.begin(KeyedValue.of(Key.NONE, value, value), 0, 1_800_000);
    Cell shared = cell(1);
    Cell other = cell(1);
    budget(value / 100, absurd, shared);
    budget(10, shared, other);

    share();

    assertThat(List.of(shared.slack, other.slack)).allMatch(slack -> slack > 4 && slack < 6);
  }

  private Cell cell(double noise) {
    Cell cell = new Cell(KeyedValue.of(Key.NONE, 1e6, 1e6), 0);
    cell.noise = noise;
    cells.add(cell);
    return cell;
  }

  private void budget(double limit, Cell... members) {
    WidthBudget budget = new WidthBudget();
    budget.limit = limit;
    for (Cell cell : members) {
      budget.cells.add(cell);
      cell.join(budget, false);
    }
    budgets.add(budget);
  }

  private void share() {
    Market market = new Market(budgets, cells);
    IntStream.range(0, Market.ROUNDS).forEach(round -> market.trade());
    market.close();
    WidthBudget.fit(budgets, cells, 1);
    WidthBudget.fit(budgets, cells, Market.LARGEST_STEP);
  }
}
