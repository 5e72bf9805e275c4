package io.leeway.coordinator.allocation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarketTest {
  private record Budget(double limit, List<Buyer> cells) {}

  private final List<Budget> budgets = new ArrayList<>();
  private final List<Buyer> cells = new ArrayList<>();
  private final Market market = new Market();

  @Test
  void withRoomToSpareTheNoisierCellGetsMore() {
    Buyer quiet = cell(1);
    Buyer noisy = cell(8);
    budget(300, quiet, noisy);

    share();

    // Slack goes by the noise to the power of 2/3.
    assertThat(noisy.slack / quiet.slack).isBetween(3.5, 4.5);
    assertThat(noisy.slack + quiet.slack).isBetween(299.0, 300.001);
  }

  @Test
  void aCellThatWouldEscapeAnywayGivesUpItsShare() {
    Buyer quiet = cell(1);
    budget(4, quiet, cell(1_000));

    share();

    assertThat(quiet.slack).isGreaterThan(3.9);
  }

  @Test
  void aNoisyCellGetsSomeSlackSinceItSeldomUsesIt() {
    Buyer quiet = cell(1);
    Buyer noisy = cell(10);
    budget(2, quiet, noisy);

    share();

    assertThat(noisy.slack).isGreaterThan(quiet.slack / 3);
  }

  @Test
  void everyOneOfSeveralOverlappingBudgetsIsKept() {
    Buyer shared = cell(3);
    Buyer right = cell(3);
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
    Buyer absurd = cell(0);
    absurd.begin(value, 0, 1_800_000);
    Buyer shared = cell(1);
    Buyer other = cell(1);
    budget(value / 100, absurd, shared);
    budget(10, shared, other);

    share();

    assertThat(List.of(shared.slack, other.slack)).allMatch(slack -> slack > 4 && slack < 6);
  }

  @Test
  void slackGoesToTheGroupThatItCanKeepSilent() {
    Buyer alone = cell(1);
    ReportedGroup group = new ReportedGroup();
    Buyer crowded = cellOfGroup(group, 1);
    budget(4, alone, crowded);
    for (int other = 0; other < 3; other++) {
      budget(0.1, cellOfGroup(group, 1));
    }

    share();

    assertThat(alone.slack).isGreaterThan(1.5 * crowded.slack);
  }

  @Test
  void aGroupIsCrowdedBySumsThatHadTheirTurnEarlier() {
    ReportedGroup group = new ReportedGroup();
    for (int other = 0; other < 3; other++) {
      budget(0.1, cellOfGroup(group, 1));
    }
    share();
    market.clear();
    cells.clear();
    Buyer alone = cell(1);
    Buyer crowded = cellOfGroup(group, 1);
    budget(4, alone, crowded);

    share();

    assertThat(alone.slack).isGreaterThan(1.5 * crowded.slack);
  }

  @Test
  void aSubjectWithSeveralKeysFillsTheBudgetOfOneAndOverspendsNone() {
    Buyer left = cell(1);
    Buyer right = cell(1);
    int first = market.addBudgets(2);
    market.setLimit(first, 10);
    market.setLimit(first + 1, 10);
    market.addStake(left, first, 1);
    market.addStake(right, first, 1);
    market.addStake(left, first + 1, 8);
    market.addStake(right, first + 1, 1);

    share();

    assertThat(8 * left.slack + right.slack).isBetween(9.9, 10.001);
    assertThat(right.slack).isGreaterThan(2 * left.slack);
  }

  private Buyer cell(double noise) {
    return cellOfGroup(new ReportedGroup(), noise);
  }

  private Buyer cellOfGroup(ReportedGroup group, double noise) {
    Buyer cell = new Buyer(0);
    cell.noise = noise;
    cells.add(cell);
    market.add(cell, group, Double.MAX_VALUE);
    return cell;
  }

  private void budget(double limit, Buyer... members) {
    int budget = market.addBudgets(1);
    market.setLimit(budget, limit);
    for (Buyer cell : members) {
      market.addStake(cell, budget, 1);
    }
    budgets.add(new Budget(limit, List.of(members)));
  }

  private void share() {
    market.shareEqually();
    market.open();
    IntStream.range(0, Market.ROUNDS).forEach(round -> market.trade());
    market.close();
    cells.forEach(cell -> cell.slack = market.slackOf(cell));
  }
}
