package io.leeway.simulation.trial;

import io.leeway.catalog.state.Command;
import io.leeway.catalog.state.Settings;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.model.metric.Metric;
import io.leeway.protocol.time.Timetable;
import java.util.List;

/** What an {@link Operator} does only under a {@link Hardship}. */
record HarshOperator(
    TrialContext context, SeededRandom random, Operator operator, Users users, Fleet fleet) {
  private static final List<Long> LEASES_US =
      List.of(2_000_000L, 2_001_000L, 2_200_000L, 3_800_000L, 5_600_000L, 9_000_000L);

  void start() {
    repeat(Hardship.DELETED_METRICS, random.spreadUs(2_000_000, 10_000_000), this::deleteMetric);
    repeat(Hardship.CHANGING_RANGES, random.spreadUs(2_000_000, 10_000_000), this::changeRange);
    repeat(Hardship.CHANGING_SETTINGS, random.spreadUs(1_000_000, 10_000_000), this::configure);
    repeat(Hardship.EMPTIED_ZONES, 6_000_000, this::emptyZone);
  }

  private void repeat(Hardship hardship, long meanGapUs, Runnable action) {
    if (context.has(hardship)) {
      context.nowAndThen(random, meanGapUs, action);
    }
  }

  /** A spare metric may take its index before it is declared again, or leave a second gap. */
  private void deleteMetric() {
    Metric metric = random.pick(fleet.metrics());
    for (StandingQuery query : List.copyOf(context.catalog().queries().values())) {
      if (query.query().expression().metrics().contains(metric.name())) {
        users.tryWrite(query.id(), null);
      }
    }
    Metric spare = new Metric("spare" + random.count(1, 2), "", 5, 6, 0.1);
    Command ofSpare =
        random.of(0.5) ? new Command.DeclareMetric(spare) : new Command.DeleteMetric(spare.name());
    operator.submitAfter(
        random.between(0, 500_000),
        new Command.DeleteMetric(metric.name()),
        () -> {
          operator.submitAfter(0, ofSpare, () -> {});
          operator.submitAfter(
              random.spreadUs(1_000, 4_000_000), new Command.DeclareMetric(metric), () -> {});
        });
  }

  private void changeRange() {
    Metric old = random.pick(fleet.metrics());
    double width = old.max() - old.min();
    double min = random.pick(List.of(old.min(), -1e30, old.min() + width / 5, old.max(), 0.0));
    double max =
        random.pick(List.of(Math.max(min, 0) + width, 1e30, Math.max(min, 0) + width / 10));
    double resolution = Math.max(old.resolution(), Math.max(-min, max) / 1e11);
    Metric metric = new Metric(old.name(), old.unit(), min, max, resolution);
    operator.submitAfter(0, new Command.DeclareMetric(metric), () -> {});
  }

  private void configure() {
    Timetable timetable =
        random.of(0.6) ? context.timetable() : new Timetable(random.pick(LEASES_US));
    double estimateBudget = random.pick(List.of(0.0, 1e-9, 0.1, 4.0, 120.0));
    operator.submitAfter(
        0, new Command.Configure(new Settings(timetable, 0, estimateBudget)), () -> {});
  }

  private void emptyZone() {
    String zone = random.pick(fleet.zones());
    for (Server server : fleet.servers()) {
      if (server.zone().equals(zone) || random.of(0.1)) {
        server.go();
        operator.retire(server.id());
      }
    }
    long vacantUs = Math.min(8_000_000, context.calmFromUs() - context.nowUs());
    context.timeline().after(random.between(0, vacantUs), () -> fleet.recruit(zone));
  }
}
