package io.leeway.cli.client;

import static java.util.function.Function.identity;

import io.leeway.client.Metric;
import io.leeway.daemon.config.Section;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.protocol.datagram.Names;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * The metrics and queries that a file asks for, checked as far as they can be without a cluster.
 *
 * @param queries by id
 */
record Manifest(List<Metric> metrics, SortedMap<String, Query> queries) {
  /** Throws {@link IllegalArgumentException}, which names the line. */
  static Manifest parse(String text) {
    Section root = Section.of(text);
    // A misspelt heading would otherwise, with --prune, delete every query.
    root.allowOnly("metrics", "queries");
    return new Manifest(
        List.copyOf(entries(root, "metrics", Manifest::metric).values()),
        entries(root, "queries", Manifest::query));
  }

  private static <T> SortedMap<String, T> entries(
      Section root, String heading, BiFunction<Section, String, T> read) {
    SortedMap<String, T> entries = new TreeMap<>();
    root.section(heading)
        .ifPresent(all -> all.keys().forEach(key -> entries.put(key, read.apply(all, key))));
    return entries;
  }

  private static Metric metric(Section metrics, String name) {
    Section declared = metrics.section(name).orElseThrow();
    declared.allowOnly("unit", "min", "max", "resolution");
    if (!declared.keys().containsAll(List.of("min", "max", "resolution"))) {
      throw metrics.mistake(name, "give its min, max and resolution");
    }
    String unit = declared.optional("unit", identity()).orElse("");
    Metric metric =
        new Metric(
            name,
            unit,
            number(declared, "min"),
            number(declared, "max"),
            number(declared, "resolution"));
    try {
      // The coordinators' own checks, so that a bad file changes nothing.
      var unused =
          new io.leeway.model.metric.Metric(
              name, unit, metric.min(), metric.max(), metric.resolution());
      return metric;
    } catch (IllegalArgumentException e) {
      throw metrics.mistake(name, String.valueOf(e.getMessage()));
    }
  }

  private static Query query(Section queries, String id) {
    String text =
        queries
            .get(id, String.class, "a query in single quotes, and quote an id that has dots")
            .orElseThrow();
    try {
      Names.checkText("query id", id);
      return Query.parse(text);
    } catch (QuerySyntaxException e) {
      throw queries.mistake(id, e.getMessage() + QueryMistakes.pointAt(text, e.column()));
    } catch (IllegalArgumentException e) {
      throw queries.mistake(id, String.valueOf(e.getMessage()));
    }
  }

  private static double number(Section declared, String key) {
    return declared.get(key, Number.class, "a number").orElseThrow().doubleValue();
  }
}
