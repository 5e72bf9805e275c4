package io.leeway.cli.client;

import io.leeway.cli.Table;
import io.leeway.client.FleetClient;
import io.leeway.client.LeewayClient;
import io.leeway.client.SourcePage;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "source",
    description = "List sources, and retire those that are gone.",
    synopsisSubcommandLabel = "COMMAND")
public final class SourceCommand {
  @Command(
      description = "List the sources on the roster.",
      footer = {"%nExample:", "  leeway source list --silent --zone ams-3"})
  void list(
      @Option(names = "--silent", description = "Only those whose lease has run out.")
          boolean silent,
      @Option(names = "--zone", paramLabel = "ZONE", description = "Only those of this zone.")
          @Nullable String zone,
      @Option(
              names = "--without-metric",
              paramLabel = "METRIC",
              description = "Only those that do not have this metric.")
          @Nullable String withoutMetric,
      @Option(
              names = "--join-token",
              paramLabel = "NUMBER",
              description = "Only those that the join token with this number admitted.")
          @Nullable String joinToken,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "100",
              description = "The most to list. Default: ${DEFAULT-VALUE}.")
          int limit,
      @Mixin ClientOptions options) {
    SourcePage page =
        options
            .client()
            .listSources(new SourcePage.Filter(silent, zone, withoutMetric, joinToken, limit));
    Table table = new Table("ID", "ZONE", "STATE", "LABELS");
    for (SourcePage.Source source : page.sources()) {
      table.row(source.id(), source.zone(), stateOf(source), spell(source.labels()));
    }
    options.print(page, table::toString);
    if (page.sources().size() < page.total()) {
      options.remark(
          "these are %d of %d; raise --limit for more"
              .formatted(page.sources().size(), page.total()));
    }
  }

  @Command(
      description =
          "Take sources out of every query, so that their silence stops widening answers.",
      footer = {
        "%nA retired source that speaks again is enrolled again. One that the inventory lists stays missing until then.",
        "%nExample, to retire all that are silent:",
        "  leeway source list --silent --json | jq -r '.sources[].id' | xargs leeway source retire"
      })
  void retire(
      @Parameters(paramLabel = "ID", arity = "1..*", description = "The sources' ids.")
          List<String> ids,
      @Mixin ClientOptions options) {
    LeewayClient client = options.client();
    Set<String> expected = Set.copyOf(client.fleet().listInventory());
    Batch.run(
        ids,
        options::remark,
        id -> {
          long effectiveUs = client.retireSource(id);
          String note =
              expected.contains(id) ? " It is still missing, since the inventory lists it." : "";
          options.print(
              Map.of("id", id, "effective_us", effectiveUs),
              () ->
                  "Retired %s, from %s.%s".formatted(id, AnswerText.timeOfDay(effectiveUs), note));
        });
  }

  @Command(
      description =
          "Give up the StatsD and OTLP senders that have fallen silent on sources, so that they hold no page open.",
      footer = {
        "%nAn OTLP sender that was refused for splitting its collections is believed again too.",
        "%nExample:",
        "  leeway source forget worker-4"
      })
  void forget(
      @Parameters(paramLabel = "ID", arity = "1..*", description = "The sources' ids.")
          List<String> ids,
      @Mixin ClientOptions options) {
    LeewayClient client = options.client();
    Batch.run(
        ids,
        options::remark,
        id -> {
          client.forgetSenders(id);
          options.print(Map.of("id", id), () -> "Forgot the silent senders of %s.".formatted(id));
        });
  }

  @Command(
      description =
          "List the sources that were retired for their silence, and count against the limits on that.")
  void retired(
      @Option(
              names = "--confirm",
              description = "Accept that they are gone, so that others may be retired.")
          boolean confirm,
      @Mixin ClientOptions options) {
    FleetClient fleet = options.client().fleet();
    List<FleetClient.RetiredSource> retired = fleet.listRetirements();
    if (confirm) {
      fleet.confirmRetirements();
    }
    Table table = new Table("ID", "ZONE");
    retired.forEach(source -> table.row(source.id(), source.zone()));
    options.print(Map.of("sources", retired), table::toString);
  }

  private static String stateOf(SourcePage.Source source) {
    if (source.maintenanceUntilUs() != null) {
      return "maintenance";
    } else if (!source.silent()) {
      return "live";
    }
    return source.enrolled() ? "silent" : "not enrolled";
  }

  private static String spell(Map<String, String> labels) {
    return labels.entrySet().stream()
        .map(label -> label.getKey() + "=" + label.getValue())
        .sorted()
        .collect(Collectors.joining(" "));
  }
}
