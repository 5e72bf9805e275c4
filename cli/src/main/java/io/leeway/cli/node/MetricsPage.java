package io.leeway.cli.node;

import java.util.Map;

/** Metrics in Prometheus's text format. A library for this would be larger than the agent. */
final class MetricsPage {
  private final StringBuilder text = new StringBuilder();

  MetricsPage gauge(String name, String help, long value) {
    return family(name, "gauge", help).sample(name, value);
  }

  MetricsPage flag(String name, String help, boolean value) {
    return gauge(name, help, value ? 1 : 0);
  }

  MetricsPage counter(String name, String help, long value) {
    return family(name, "counter", help).sample(name, value);
  }

  /** One series for each value of a label. */
  MetricsPage flags(String name, String help, String label, Map<String, Boolean> values) {
    family(name, "gauge", help);
    values.forEach(
        (key, on) -> sample("%s{%s=\"%s\"}".formatted(name, label, escape(key)), on ? 1 : 0));
    return this;
  }

  @Override
  public String toString() {
    return text.toString();
  }

  private MetricsPage family(String name, String type, String help) {
    text.append("# HELP " + name + " " + help + "\n# TYPE " + name + " " + type + "\n");
    return this;
  }

  private MetricsPage sample(String series, long value) {
    text.append(series + " " + value + "\n");
    return this;
  }

  private static String escape(String value) {
    return value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\n", "\\n");
  }
}
