package io.leeway.cli.client;

import io.leeway.cli.Exit;
import io.leeway.cli.Table;
import io.leeway.client.ClusterStatus;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Show the cluster's health, and exit with 1 if no coordinator is healthy.")
public final class StatusCommand implements Callable<Integer> {
  @Option(names = "--zones", description = "List every zone, and not only those with a problem.")
  boolean allZones;

  @Mixin ClientOptions options;

  @Override
  public Integer call() {
    ClusterStatus status = options.client().status();
    options.print(
        status,
        () -> summary(status) + "\n\n" + coordinators(status) + zones(status) + outOfRange(status));
    return (status.healthy() ? Exit.OK : Exit.FAILED).code();
  }

  private static Table summary(ClusterStatus status) {
    ClusterStatus.AnswerCounts answers = status.answers();
    String health = status.healthy() ? "healthy" : "NOT HEALTHY: " + status.problem();
    String hint = status.silentSources() > 0 ? " (see 'leeway source list --silent')" : "";
    Table table =
        new Table()
            .row("seen by", status.coordinator() + ", " + health)
            .row(
                "sources",
                "%d, of which %d silent%s"
                    .formatted(status.sources(), status.silentSources(), hint))
            .row(
                "queries",
                "%d: %d bounded, %d widened, %d unavailable"
                    .formatted(
                        status.queries(),
                        answers.bounded(),
                        answers.widened(),
                        answers.unavailable()));
    addAbsences(table, status);
    ClusterStatus.QueryMemory memory = status.queryMemory();
    return memory == null ? table : table.row("query memory", describe(memory));
  }

  private static void addAbsences(Table table, ClusterStatus status) {
    if (status.unenrolledSources() > 0) {
      table.row(
          "not enrolled", status.unenrolledSources() + " of the silent, which the inventory lists");
    }
    if (status.sourcesInMaintenance() > 0) {
      table.row(
          "maintenance",
          status.sourcesInMaintenance() + " of the sources (see 'leeway maintenance list')");
    }
    ClusterStatus.Retirements retirements = status.retirements();
    if (retirements != null && retirements.unconfirmed() > 0) {
      table.row(
          "retired", retirements.unconfirmed() + " automatically (see 'leeway source retired')");
    }
    if (retirements != null && retirements.heldBack() > 0) {
      table.row(
          "HELD BACK",
          retirements.heldBack()
              + " long-silent sources are not retired, since so many may be a partition");
    }
  }

  private static String describe(ClusterStatus.QueryMemory memory) {
    String use =
        "%s of %s; a token may use %s"
            .formatted(
                AnswerText.megabytes(memory.usedBytes()),
                AnswerText.megabytes(memory.capacityBytes()),
                AnswerText.megabytes(memory.tokenLimitBytes()));
    return memory.suspendedQueries() == 0
        ? use
        : use + "; no room to serve " + memory.suspendedQueries() + " of the queries";
  }

  private static Table coordinators(ClusterStatus status) {
    Table table = new Table("COORDINATOR", "STATE", "ZONES", "SOURCES", "HTTP");
    for (ClusterStatus.Coordinator coordinator : status.coordinators()) {
      table.row(
          coordinator.id(),
          stateOf(coordinator),
          coordinator.zones(),
          coordinator.sources(),
          coordinator.http());
    }
    return table;
  }

  private static String stateOf(ClusterStatus.Coordinator coordinator) {
    if (!coordinator.reachable()) {
      return "unreachable";
    }
    if (coordinator.draining()) {
      return coordinator.zones() > 0 ? "draining" : "drained";
    }
    return coordinator.active() ? "active" : "inactive";
  }

  private static String outOfRange(ClusterStatus status) {
    Table table = new Table("OUTSIDE ITS DECLARED RANGE", "SOURCES", "SUCH AS");
    for (ClusterStatus.OutOfRange breach : status.outOfRange()) {
      table.row(breach.metric(), breach.sources(), String.join(", ", breach.examples()));
    }
    return table.isEmpty() ? "" : "\n\n" + table;
  }

  private String zones(ClusterStatus status) {
    Table table = new Table("ZONE", "OWNER", "SOURCES", "SILENT");

    for (ClusterStatus.Zone zone : status.zones()) {
      if (allZones || zone.silent() > 0 || zone.owner() == null) {
        table.row(
            zone.name(),
            Objects.requireNonNullElse(zone.owner(), "-"),
            zone.sources(),
            zone.silent());
      }
    }
    return table.isEmpty() ? "" : "\n\n" + table;
  }
}
