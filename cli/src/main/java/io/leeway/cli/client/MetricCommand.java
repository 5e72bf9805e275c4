package io.leeway.cli.client;

import io.leeway.cli.Table;
import io.leeway.client.LeewayClient;
import io.leeway.client.Metric;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "metric",
    description = "Declare, list and delete metrics.",
    synopsisSubcommandLabel = "COMMAND")
public final class MetricCommand {
  @Command(
      description = "Declare a metric, so that queries can use it.",
      footer = {
        "%nA source that says nothing is taken to hold anything in the range, so a tight range makes widened answers more useful. A value outside the range counts as it is, and leaves the interval open on that side if its source then falls silent.",
        "%nExample:",
        "  leeway metric add egress_mbps --unit Mbit/s --min 0 --max 40000 --resolution 0.01"
      })
  void add(
      @Parameters(paramLabel = "NAME", description = "The name that agents report.") String name,
      @Option(
              names = "--unit",
              paramLabel = "UNIT",
              description = "For people to read; nothing is converted. Default: the one it has.")
          @Nullable String unit,
      @Option(
              names = "--min",
              paramLabel = "X",
              required = true,
              description = "The least value that a source can hold.")
          double min,
      @Option(
              names = "--max",
              paramLabel = "X",
              required = true,
              description = "The greatest value that a source can hold.")
          double max,
      @Option(
              names = "--resolution",
              paramLabel = "X",
              required = true,
              description = "The smallest step that matters. It is kept, but rounds nothing.")
          double resolution,
      @Mixin ClientOptions options) {
    LeewayClient client = options.client();
    Metric metric;
    if (unit == null) {
      metric = client.putMetricRange(name, min, max, resolution);
    } else {
      metric = new Metric(name, unit, min, max, resolution);
      client.putMetric(metric);
    }
    options.print(metric, () -> "Declared " + name + ".");
  }

  @Command(description = "Delete a metric's declaration, unless a query uses it.")
  void rm(@Parameters(paramLabel = "NAME") String name, @Mixin ClientOptions options) {
    options.client().deleteMetric(name);
    options.print(Map.of("deleted", name), () -> "Deleted " + name + ".");
  }

  @Command(description = "List the declared metrics.")
  void list(@Mixin ClientOptions options) {
    List<Metric> metrics = options.client().listMetrics();
    Table table = new Table("NAME", "UNIT", "MIN", "MAX", "RESOLUTION");
    for (Metric metric : metrics) {
      table.row(
          metric.name(),
          metric.unit(),
          AnswerText.number(metric.min()),
          AnswerText.number(metric.max()),
          AnswerText.number(metric.resolution()));
    }
    options.print(Map.of("metrics", metrics), table::toString);
  }
}
