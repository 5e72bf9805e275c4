package io.leeway.server.http.cluster;

import io.leeway.coordinator.admission.BudgetUse;
import io.leeway.coordinator.load.LoadStatus;
import io.leeway.coordinator.load.Rank;
import java.util.List;
import java.util.stream.Stream;

/** How much time the coordinators have left, what they shed, and how full each budget is. */
record LoadJson(int headroomPercent, Shed shed, List<BudgetUse> budgets) {
  private static final double NEARLY_FULL = 0.8;

  record Shed(int questions, int unwatched, int watched, int critical) {
    int inAll() {
      return questions + unwatched + watched + critical;
    }
  }

  static LoadJson of(LoadStatus load, List<BudgetUse> budgets) {
    Shed shed =
        new Shed(
            load.shed(Rank.QUESTION),
            load.shed(Rank.UNWATCHED),
            load.shed(Rank.WATCHED),
            load.shed(Rank.CRITICAL));
    return new LoadJson(load.headroomPercent(), shed, budgets);
  }

  Stream<String> warnings(boolean isStrained) {
    return Stream.concat(
        warningOfTime(isStrained),
        budgets.stream()
            .filter(budget -> budget.used() > NEARLY_FULL * budget.limit())
            .map(LoadJson::warningOf));
  }

  private Stream<String> warningOfTime(boolean isStrained) {
    String advice = "delete or simplify queries, or add coordinators";
    if (shed.inAll() > 0) {
      return Stream.of(
          "the coordinators are overloaded, and shed %d queries, of which %d are alerts or controllers'; %s"
              .formatted(shed.inAll(), shed.critical(), advice));
    }
    return isStrained
        ? Stream.of(
            "a coordinator has only %d%% of headroom; %s".formatted(headroomPercent, advice))
        : Stream.empty();
  }

  private static String warningOf(BudgetUse budget) {
    String ofQueries =
        budget.token().isEmpty() ? "queries use" : "the token " + budget.token() + " uses";
    return "%s %d%% of the budget %s"
        .formatted(
            budget.server().isEmpty() ? ofQueries : "the server " + budget.server() + " uses",
            100 * budget.used() / budget.limit(),
            budget.name());
  }
}
