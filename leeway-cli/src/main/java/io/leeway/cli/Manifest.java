package io.leeway.cli;

import static java.util.Objects.requireNonNull;

import io.leeway.client.Metric;
import io.leeway.core.query.Query;
import io.leeway.core.query.QuerySyntaxException;
import io.leeway.daemon.config.TomlText;
import io.leeway.protocol.datagram.Names;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import org.tomlj.TomlTable;

/**
 * The metrics and queries that a file asks for, checked as far as they can be without a cluster.
 *
 * @param queries by id
 */
record Manifest(List<Metric> metrics, SortedMap<String, Query> queries) {
  /** Throws {@link IllegalArgumentException}, which names the line. */
  static Manifest parse(String text) {
    TomlTable toml = TomlText.parse(text);
    allowOnly(toml, "metrics", "queries");
    return new Manifest(
        List.copyOf(entries(toml, "metrics", Manifest::metric).values()),
        entries(toml, "queries", Manifest::query));
  }

  private static <T> SortedMap<String, T> entries(
      TomlTable root, String section, BiFunction<TomlTable, String, T> read) {
    SortedMap<String, T> entries = new TreeMap<>();
    if (root.contains(section)) {
      TomlTable table = value(root, section, TomlTable.class, "a table, headed [" + section + "]");
      table.keySet().forEach(key -> entries.put(key, read.apply(table, key)));
    }
    return entries;
  }

  private static Metric metric(TomlTable metrics, String name) {
    TomlTable table =
        value(metrics, name, TomlTable.class, "a table, headed [metrics." + name + "]");
    allowOnly(table, "unit", "min", "max", "resolution");
    if (!table.keySet().containsAll(List.of("min", "max", "resolution"))) {
      throw mistake(metrics, name, "give its min, max and resolution");
    }
    String unit =
        table.contains("unit") ? value(table, "unit", String.class, "text in quotes") : "";
    Metric metric =
        new Metric(
            name, unit, number(table, "min"), number(table, "max"), number(table, "resolution"));
    try {
      // The coordinators' own checks, so that a bad file changes nothing.
      var unused =
          new io.leeway.core.metric.Metric(
              name, unit, metric.min(), metric.max(), metric.resolution());
      return metric;
    } catch (IllegalArgumentException e) {
      throw mistake(metrics, name, String.valueOf(e.getMessage()));
    }
  }

  private static Query query(TomlTable queries, String id) {
    String text =
        value(queries, id, String.class, "a query in single quotes, and quote an id that has dots");
    try {
      Names.checkText("query id", id);
      return Query.parse(text);
    } catch (QuerySyntaxException e) {
      throw mistake(queries, id, e.getMessage() + QueryMistakes.pointAt(text, e.column()));
    } catch (IllegalArgumentException e) {
      throw mistake(queries, id, String.valueOf(e.getMessage()));
    }
  }

  private static double number(TomlTable table, String key) {
    return value(table, key, Number.class, "a number").doubleValue();
  }

  private static <T> T value(TomlTable table, String key, Class<T> type, String wanted) {
    Object value = table.get(List.of(key));
    if (!type.isInstance(value)) {
      throw mistake(table, key, "give " + wanted);
    }
    return type.cast(requireNonNull(value));
  }

  /** A misspelt key would otherwise just not apply, and with --prune would delete. */
  private static void allowOnly(TomlTable table, String... keys) {
    for (String key : table.keySet()) {
      if (!List.of(keys).contains(key)) {
        throw mistake(table, key, "there is no such key; use one of " + String.join(", ", keys));
      }
    }
  }

  private static IllegalArgumentException mistake(TomlTable table, String key, String advice) {
    int line = requireNonNull(table.inputPositionOf(List.of(key))).line();
    return new IllegalArgumentException("line " + line + ": " + key + ": " + advice);
  }
}
