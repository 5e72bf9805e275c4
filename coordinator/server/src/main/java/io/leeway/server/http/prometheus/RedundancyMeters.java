package io.leeway.server.http.prometheus;

import io.leeway.protocol.seal.Expiry;
import io.leeway.server.redundancy.ProcessStatus;
import io.leeway.server.redundancy.Redundancy;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.MultiGauge.Row;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** The cluster's processes, as gauges. Each scrape replaces all their series. */
final class RedundancyMeters {
  private final MultiGauge up;
  private final MultiGauge safeToRestart;
  private final MultiGauge expiry;
  private int problems;

  RedundancyMeters(MeterRegistry registry) {
    up =
        MultiGauge.builder("leeway.process.up")
            .description("1 if a catalog member, coordinator or relay is known to be ready.")
            .register(registry);
    safeToRestart =
        MultiGauge.builder("leeway.process.safe.to.restart")
            .description("1 if all answers would go on without that process.")
            .register(registry);
    expiry =
        MultiGauge.builder("leeway.key.expiry.timestamp.seconds")
            .description("When a key that a process holds expires.")
            .register(registry);
    Gauge.builder("leeway.cluster.problems", () -> problems)
        .description("Problems that the status lists: lost redundancy and expired keys.")
        .register(registry);
  }

  void show(Redundancy redundancy) {
    List<Row<?>> upRows = new ArrayList<>();
    List<Row<?>> safeRows = new ArrayList<>();
    List<Row<?>> expiryRows = new ArrayList<>();
    for (ProcessStatus process : redundancy.processes()) {
      Tags tags =
          Tags.of("role", lowerCase(process.role()), "name", process.name())
              .and("zone", Objects.requireNonNullElse(process.zone(), ""));
      upRows.add(Row.of(tags, process.state().isReady() ? 1 : 0));
      safeRows.add(Row.of(tags, process.obstacle() == null ? 1 : 0));
      for (Expiry key : process.keys()) {
        expiryRows.add(Row.of(tags.and("key", lowerCase(key.key())), key.at().getEpochSecond()));
      }
    }
    replace(up, upRows);
    replace(safeToRestart, safeRows);
    replace(expiry, expiryRows);
    problems = redundancy.problems().size();
  }

  private static void replace(MultiGauge gauge, List<Row<?>> rows) {
    gauge.register(rows, /* overwrite= */ true);
  }

  private static String lowerCase(Enum<?> value) {
    return value.name().toLowerCase(Locale.ROOT);
  }
}
