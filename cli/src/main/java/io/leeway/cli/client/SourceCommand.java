package io.leeway.cli.client;

import io.leeway.cli.Table;
import io.leeway.client.LeewayClient;
import io.leeway.client.SourcePage;
import java.util.List;
import java.util.Map;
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
      description = "List the enrolled sources.",
      footer = {"%nExample:", "  leeway source list --silent --zone ams-3"})
  void list(
      @Option(names = "--silent", description = "Only those whose lease has run out.")
          boolean silent,
      @Option(names = "--zone", paramLabel = "ZONE", description = "Only those of this zone.")
          @Nullable String zone,
      @Option(
              names = "--limit",
              paramLabel = "N",
              defaultValue = "100",
              description = "The most to list. Default: ${DEFAULT-VALUE}.")
          int limit,
      @Mixin ClientOptions options) {
    SourcePage page = options.client().listSources(new SourcePage.Filter(silent, zone, limit));
    Table table = new Table("ID", "ZONE", "STATE", "LABELS");
    for (SourcePage.Source source : page.sources()) {
      table.row(
          source.id(), source.zone(), source.silent() ? "silent" : "live", spell(source.labels()));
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
        "%nA retired source that speaks again is enrolled again.",
        "%nExample, to retire all that are silent:",
        "  leeway source list --silent --json | jq -r '.sources[].id' | xargs leeway source retire"
      })
  void retire(
      @Parameters(paramLabel = "ID", arity = "1..*", description = "The sources' ids.")
          List<String> ids,
      @Mixin ClientOptions options) {
    LeewayClient client = options.client();
    for (String id : ids) {
      long effectiveUs = client.retireSource(id);
      options.print(
          Map.of("id", id, "effective_us", effectiveUs),
          () -> "Retired %s, from %s.".formatted(id, AnswerText.timeOfDay(effectiveUs)));
    }
  }

  private static String spell(Map<String, String> labels) {
    return labels.entrySet().stream()
        .map(label -> label.getKey() + "=" + label.getValue())
        .sorted()
        .collect(Collectors.joining(" "));
  }
}
