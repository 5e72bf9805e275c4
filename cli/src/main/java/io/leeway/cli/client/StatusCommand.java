package io.leeway.cli.client;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.cli.Table;
import io.leeway.client.ClusterStatus;
import io.leeway.client.ClusterStatus.ProcessStatus;
import io.leeway.client.LeewayClient;
import io.leeway.client.LeewayException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description =
        "Show the cluster's health and what is safe to restart. Exit with 1 if no coordinator is ready, or redundancy has been lost.",
    footer = {
      "%nExample:",
      "  leeway status --safe-to-restart ams/r1 --wait 5m && systemctl restart leeway-relay"
    })
public final class StatusCommand implements Callable<Integer> {
  /** A budget of which less than this share is used is only in the JSON. */
  private static final double LEAST_BUDGET_SHOWN = 0.01;

  private static final long POLL_MS = 500;

  /** With more, only the relays that are not safe to restart are listed. */
  private static final int FEW_PROCESSES = 30;

  @Option(
      names = "--zones",
      description = "List every zone and relay, and not only those with a problem.")
  boolean allZones;

  @Option(
      names = "--safe-to-restart",
      paramLabel = "PROCESS",
      description =
          "Only say whether this process is safe to restart, and exit with 1 if not: a catalog member's HOST:PORT, a coordinator's id, or a relay's ZONE/ID.")
  @Nullable String process;

  @Option(
      names = "--wait",
      paramLabel = "DURATION",
      defaultValue = "0s",
      description = "Wait this long for the cluster to be healthy, or the process to be safe.")
  Duration wait;

  @Mixin ClientOptions options;

  @Override
  public Integer call() throws InterruptedException {
    boolean passed = process == null ? showCluster() : showProcess(process);
    return (passed ? Exit.OK : Exit.FAILED).code();
  }

  private boolean showCluster() throws InterruptedException {
    ClusterStatus status = await(ClusterStatus::healthy);
    options.print(
        status,
        () ->
            Stream.of(
                    summary(status),
                    coordinators(status),
                    ProcessTables.restarts(listed(status.processes())),
                    ProcessTables.expiries(status.processes()),
                    regions(status),
                    zones(status),
                    outOfRange(status))
                .filter(table -> !table.isEmpty())
                .map(Table::toString)
                .collect(Collectors.joining("\n\n")));
    return status.healthy();
  }

  private boolean showProcess(String name) throws InterruptedException {
    ClusterStatus status =
        await(seen -> find(seen, name).filter(ProcessStatus::safeToRestart).isPresent());
    ProcessStatus found =
        find(status, name)
            .orElseThrow(
                () ->
                    new CommandFailure(
                        Exit.NOT_FOUND,
                        "no process is named " + name + "; 'leeway status --zones' lists them"));
    String verdict =
        found.safeToRestart() ? "safe to restart" : "NOT safe to restart: " + found.reason();
    options.print(found, () -> name + " is " + verdict);
    return found.safeToRestart();
  }

  /** Returns the last status, wanted or not. Until the wait is over, no reply is not an error. */
  private ClusterStatus await(Predicate<ClusterStatus> wanted) throws InterruptedException {
    LeewayClient client = options.client();
    long startNs = System.nanoTime();
    while (System.nanoTime() - startNs < wait.toNanos()) {
      try {
        ClusterStatus status = client.status();
        if (wanted.test(status)) {
          return status;
        }
      } catch (LeewayException e) {
        if (e.kind() != LeewayException.Kind.UNAVAILABLE) {
          throw e;
        }
        options.remark("no coordinator replies; still waiting");
      }
      Thread.sleep(POLL_MS);
    }
    return client.status();
  }

  private static Optional<ProcessStatus> find(ClusterStatus status, String name) {
    return status.processes().stream().filter(one -> one.name().equals(name)).findFirst();
  }

  private List<ProcessStatus> listed(List<ProcessStatus> processes) {
    return allZones || processes.size() <= FEW_PROCESSES
        ? processes
        : processes.stream().filter(one -> one.zone() == null || !one.safeToRestart()).toList();
  }

  private static String health(ClusterStatus status) {
    if (!status.ready()) {
      return "NOT READY: " + status.problem();
    }
    return status.healthy() ? "healthy" : "DEGRADED";
  }

  private static Table summary(ClusterStatus status) {
    ClusterStatus.AnswerCounts answers = status.answers();
    String hint = status.silentSources() > 0 ? " (see 'leeway source list --silent')" : "";
    Table table = new Table().row("seen by", status.coordinator() + ", " + health(status));
    status.problems().forEach(problem -> table.row("PROBLEM", problem));
    status.warnings().forEach(warning -> table.row("warning", warning));
    table
        .row(
            "sources",
            "%d, of which %d silent%s".formatted(status.sources(), status.silentSources(), hint))
        .row(
            "queries",
            "%d: %d bounded, %d widened, %d unavailable"
                .formatted(
                    status.queries(), answers.bounded(), answers.widened(), answers.unavailable()));
    addAbsences(table, status);
    ClusterStatus.QueryMemory memory = status.queryMemory();
    if (memory != null) {
      table.row("query memory", describe(memory));
    }
    if (status.load() != null) {
      addLoad(table, status.load());
    }
    return table;
  }

  private static void addLoad(Table table, ClusterStatus.Load load) {
    table.row("headroom", load.headroomPercent() + "% at the busiest coordinator");
    ClusterStatus.Shed shed = load.shed();
    if (!shed.equals(new ClusterStatus.Shed(0, 0, 0, 0))) {
      table.row(
          "SHED",
          "%d questions, %d unwatched, %d watched, %d alerts and controllers' queries"
              .formatted(shed.questions(), shed.unwatched(), shed.watched(), shed.critical()));
    }
    load.budgets().stream()
        .filter(budget -> budget.used() >= budget.limit() * LEAST_BUDGET_SHOWN)
        .forEach(budget -> table.row("budget", describe(budget)));
  }

  private static String describe(ClusterStatus.Budget budget) {
    String use =
        String.format(Locale.ROOT, "%s: %,d of %,d", budget.name(), budget.used(), budget.limit());
    String user = budget.token() + budget.server();
    return user.isEmpty() ? use : use + ", by " + user;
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
        : use + "; no room or time to serve " + memory.suspendedQueries() + " of the queries";
  }

  private static Table coordinators(ClusterStatus status) {
    Table table = new Table("COORDINATOR", "STATE", "ZONES", "SOURCES", "HTTP", "HEADROOM");
    for (ClusterStatus.Coordinator coordinator : status.coordinators()) {
      table.row(
          coordinator.id(),
          stateOf(coordinator),
          coordinator.zones(),
          coordinator.sources(),
          coordinator.http(),
          coordinator.headroomPercent() == null ? "" : coordinator.headroomPercent() + "%");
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

  private static Table regions(ClusterStatus status) {
    Table table = new Table("REGION", "ZONES", "COORDINATORS", "IF CUT OFF");
    for (ClusterStatus.Region region :
        Objects.requireNonNullElse(status.regions(), List.<ClusterStatus.Region>of())) {
      table.row(
          region.name(),
          region.zones(),
          region.coordinators().isEmpty() ? "-" : String.join(", ", region.coordinators()),
          region.lacks().isEmpty()
              ? "answers alone"
              : "lacks " + String.join("; ", region.lacks()));
    }
    return table;
  }

  private static Table outOfRange(ClusterStatus status) {
    Table table = new Table("OUTSIDE ITS DECLARED RANGE", "SOURCES", "SUCH AS");
    for (ClusterStatus.OutOfRange breach : status.outOfRange()) {
      table.row(breach.metric(), breach.sources(), String.join(", ", breach.examples()));
    }
    return table;
  }

  private Table zones(ClusterStatus status) {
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
    return table;
  }
}
