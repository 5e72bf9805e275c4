package io.leeway.cli.node;

import io.leeway.server.alerting.AlertingOptions;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A coordinator's options for sending alerts. */
@Command
final class AlertingFlags {
  // This makes alerts page, where they are otherwise only fields of answers; there is no figure for
  // that gain. It is off by default because only the operator knows the address. Turn it on as soon
  // as anyone relies on an alert. See journal/alertmanager.md.
  @Option(
      names = "--alertmanager",
      split = ",",
      paramLabel = "URL",
      description = "Send alerts to each of these Alertmanagers. Give every coordinator the same.")
  List<String> alertmanagers = new ArrayList<>();

  @Option(
      names = "--alert-labels",
      split = ",",
      paramLabel = "NAME=VALUE",
      description =
          "Labels that tell this cluster's alerts from all others. Default: monitor=leeway.")
  Map<String, String> labels = new LinkedHashMap<>();

  @Option(
      names = "--alert-unknown-after",
      defaultValue = "1m",
      paramLabel = "DURATION",
      description =
          "How long beyond its 'for' an alert may stay unknown before that is an alert too. Default: ${DEFAULT-VALUE}.")
  Duration unknownAfter;

  @Option(
      names = "--external-url",
      paramLabel = "URL",
      description =
          "Where people reach the console, for the links in pages. Default: this coordinator's address.")
  URI externalUrl = URI.create("");

  AlertingOptions toOptions() {
    return new AlertingOptions(
        alertmanagers.stream().map(AlertingOptions::parseUrl).toList(),
        labels,
        unknownAfter,
        externalUrl.toString());
  }
}
