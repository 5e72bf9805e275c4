package io.leeway.server.http.prometheus;

import io.leeway.coordinator.ClusterOverview;
import io.leeway.coordinator.admission.BudgetUse;
import io.leeway.coordinator.load.LoadStatus;
import io.leeway.coordinator.load.Rank;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.List;
import java.util.Locale;
import java.util.function.ToLongFunction;

/** The gauges of headroom, of what is shed, and of the budgets for queries. */
final class LoadMeters {
  private final MultiGauge used;
  private final MultiGauge limits;
  private LoadStatus load = LoadStatus.IDLE;
  private int ownHeadroomPercent = 100;

  LoadMeters(MeterRegistry registry) {
    Gauge.builder("leeway.headroom.ratio", () -> ownHeadroomPercent / 100.0)
        .description("The share of its time that this coordinator did not need at the last beat.")
        .register(registry);
    for (Rank rank : Rank.values()) {
      Gauge.builder("leeway.shed.queries", () -> load.shed(rank))
          .description("Queries in the whole cluster that are shed for lack of time.")
          .tag("rank", rank.name().toLowerCase(Locale.ROOT))
          .register(registry);
    }
    used =
        MultiGauge.builder("leeway.budget.used")
            .description("What queries use of a budget, or the token that uses most.")
            .register(registry);
    limits =
        MultiGauge.builder("leeway.budget.limit")
            .description("The limit of a budget for queries.")
            .register(registry);
  }

  void show(ClusterOverview overview) {
    load = overview.load();
    ownHeadroomPercent = load.headroomPercentById().getOrDefault(overview.coordinator(), 100);
    show(used, overview.budgets(), BudgetUse::used);
    show(limits, overview.budgets(), BudgetUse::limit);
  }

  private static void show(
      MultiGauge gauge, List<BudgetUse> budgets, ToLongFunction<BudgetUse> reading) {
    gauge.register(
        budgets.stream()
            .<MultiGauge.Row<?>>map(
                one -> MultiGauge.Row.of(Tags.of("budget", one.name()), reading.applyAsLong(one)))
            .toList(),
        /* overwrite= */ true);
  }
}
