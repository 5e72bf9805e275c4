package io.leeway.cli.client;

import io.leeway.cli.Table;
import io.leeway.client.FleetClient;
import io.leeway.client.MaintenanceWindow;
import io.leeway.client.MaintenanceWindow.Scope;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "maintenance",
    description = "Take sources out of every query for a time, as for a deploy.",
    synopsisSubcommandLabel = "COMMAND")
public final class MaintenanceCommand {
  private static final int NAMES_SHOWN = 5;

  @Command(
      description = "Take sources out, and return once they are out. They come back by themselves.",
      footer = {
        "%nStarting a window again replaces it, and selects its sources anew. To keep them, use extend.",
        "%nExamples:",
        "  leeway maintenance start cache-17 --for 10m && ssh cache-17 reboot",
        "  leeway maintenance start rack-7 --for 1h --selector '{site=\"ams-3\", rack=\"r7\"}'"
      })
  void start(
      @Parameters(
              paramLabel = "NAME",
              description =
                  "The window's name. With no --source or --selector, also the source's id.")
          String name,
      @Option(
              names = "--for",
              required = true,
              paramLabel = "DURATION",
              description = "For how long.")
          Duration duration,
      @Option(names = "--source", paramLabel = "ID", split = ",", description = "Sources, by id.")
          @Nullable List<String> sources,
      @Option(
              names = "--selector",
              paramLabel = "SELECTOR",
              description = "The sources that this picks now.")
          @Nullable String selector,
      @Mixin ClientOptions options) {
    Scope scope =
        sources == null && selector == null
            ? Scope.ofIds(name)
            : new Scope(Objects.requireNonNullElse(sources, List.of()), selector);
    print(options.patientClient().fleet().startMaintenance(name, scope, duration), options);
  }

  @Command(description = "Make a window last longer, with the sources that it has.")
  void extend(
      @Parameters(paramLabel = "NAME", description = "The window's name.") String name,
      @Option(
              names = "--for",
              required = true,
              paramLabel = "DURATION",
              description = "For at least how long from now.")
          Duration duration,
      @Mixin ClientOptions options) {
    print(options.patientClient().fleet().extendMaintenance(name, duration), options);
  }

  private static void print(MaintenanceWindow window, ClientOptions options) {
    options.print(
        window,
        () -> "In maintenance until %s: %s.".formatted(until(window), spell(window.sources())));
  }

  @Command(description = "End a window early, and return once its sources count again.")
  void end(
      @Parameters(paramLabel = "NAME", description = "The window's name.") String name,
      @Mixin ClientOptions options) {
    FleetClient fleet = options.patientClient().fleet();
    boolean listed =
        fleet.listMaintenance().stream().anyMatch(window -> window.name().equals(name));
    fleet.endMaintenance(name);
    options.print(
        Map.of("name", name),
        () ->
            listed
                ? "Ended " + name + "."
                : "No window is named " + name + ". It may have ended already.");
  }

  @Command(description = "List the maintenance windows.")
  void list(@Mixin ClientOptions options) {
    List<MaintenanceWindow> windows = options.client().fleet().listMaintenance();
    Table table = new Table("NAME", "UNTIL", "TOKEN", "SOURCES");
    for (MaintenanceWindow window : windows) {
      table.row(
          window.name(),
          until(window),
          window.owner().isEmpty() ? "-" : window.owner(),
          spell(window.sources()));
    }
    options.print(Map.of("windows", windows), table::toString);
  }

  private static String until(MaintenanceWindow window) {
    return AnswerText.instant(window.untilUs()).truncatedTo(ChronoUnit.SECONDS).toString();
  }

  private static String spell(List<String> sources) {
    int more = sources.size() - NAMES_SHOWN;
    return more <= 0
        ? String.join(", ", sources)
        : String.join(", ", sources.subList(0, NAMES_SHOWN)) + " and " + more + " more";
  }
}
