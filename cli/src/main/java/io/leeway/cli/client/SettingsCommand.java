package io.leeway.cli.client;

import io.leeway.cli.Table;
import io.leeway.client.LeewayClient;
import io.leeway.client.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "settings",
    description = "Show or change the cluster's settings.",
    footer = {"%nExample:", "  leeway settings --lease 5s --retire-after 1h"})
public final class SettingsCommand implements Runnable {
  @Option(
      names = "--lease",
      paramLabel = "DURATION",
      description =
          "How long a source may be silent before its queries are widened. A longer lease means fewer messages, and older answers.")
  @Nullable Duration lease;

  @Option(
      names = "--retire-after",
      paramLabel = "DURATION",
      description =
          "Retire a source that has been silent for this long, or never if 0. At most 5%% of a zone and 1%% of the fleet are retired in this way.")
  @Nullable Duration retireAfter;

  @Option(
      names = "--estimate-budget",
      paramLabel = "N",
      description =
          "How many messages a minute estimates may cost, on average for each source. 0 turns them off.")
  @Nullable Double estimateBudget;

  @Option(
      names = "--passing-labels",
      paramLabel = "LABEL",
      split = ",",
      description =
          "The labels whose groups go with their servers, as those of pods do. A tolerance must hold within any other group. The list replaces the old one, and '' empties it.")
  @Nullable List<String> passingLabels;

  @Option(
      names = "--controller-tokens",
      paramLabel = "NAME",
      split = ",",
      description =
          "The names of the API tokens whose queries are shed last in an overload, as alerts are. The list replaces the old one, and '' empties it.")
  @Nullable List<String> controllerTokens;

  @Mixin ClientOptions options;

  @Override
  public void run() {
    LeewayClient client = options.client();
    Settings after =
        Stream.of(lease, retireAfter, estimateBudget, passingLabels, controllerTokens)
                .allMatch(Objects::isNull)
            ? client.getSettings()
            : client.updateSettings(this::change);
    Table table =
        new Table()
            .row("lease", seconds(after.leaseMs()))
            .row(
                "retire-after",
                after.retireAfterMs() == 0 ? "never" : seconds(after.retireAfterMs()))
            .row(
                "estimate-budget",
                after.estimateBudget() == 0
                    ? "off"
                    : AnswerText.number(after.estimateBudget()) + " a minute for each source")
            .row("passing-labels", namesOf(after.passingLabels()))
            .row("controller-tokens", namesOf(after.controllerTokens()));
    options.print(after, table::toString);
  }

  private Settings change(Settings before) {
    return new Settings(
        lease == null ? before.leaseMs() : lease.toMillis(),
        retireAfter == null ? before.retireAfterMs() : retireAfter.toMillis(),
        estimateBudget == null ? before.estimateBudget() : estimateBudget,
        passingLabels == null ? before.passingLabels() : withoutBlanks(passingLabels),
        controllerTokens == null ? before.controllerTokens() : withoutBlanks(controllerTokens));
  }

  private static List<String> withoutBlanks(List<String> names) {
    return names.stream().map(String::strip).filter(name -> !name.isEmpty()).toList();
  }

  private static String namesOf(@Nullable List<String> labels) {
    return labels == null || labels.isEmpty() ? "none" : String.join(",", labels);
  }

  private static String seconds(long ms) {
    return AnswerText.number(ms / 1_000.0) + "s";
  }
}
