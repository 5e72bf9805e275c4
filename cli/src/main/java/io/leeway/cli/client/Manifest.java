package io.leeway.cli.client;

import static java.util.function.Function.identity;

import io.leeway.client.Metric;
import io.leeway.daemon.config.Section;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.protocol.datagram.Names;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;

/**
 * The metrics and queries that a file asks for, checked as far as they can be without a cluster.
 *
 * @param queries by id, the alerts among them
 */
record Manifest(List<Metric> metrics, SortedMap<String, Entry> queries) {
  /** A query, and what its alerts carry to Alertmanager. */
  record Entry(Query query, Metadata metadata) {}

  /** Throws {@link IllegalArgumentException}, which names the line. */
  static Manifest parse(String text) {
    Section root = Section.of(text);
    // A misspelt heading would otherwise, with --prune, delete every query.
    root.allowOnly("metrics", "queries", "alerts");
    SortedMap<String, Entry> queries =
        entries(root, "queries", (all, id) -> new Entry(query(all, id, id), Metadata.NONE));
    queries.putAll(entries(root, "alerts", (all, id) -> alert(all, id, queries.keySet())));
    return new Manifest(List.copyOf(entries(root, "metrics", Manifest::metric).values()), queries);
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

  private static Entry alert(Section alerts, String id, Set<String> queryIds) {
    Section declared = alerts.section(id).orElseThrow();
    declared.allowOnly("query", "labels", "annotations");
    if (queryIds.contains(id)) {
      throw alerts.mistake(id, "there is a query of this name too; rename one of them");
    } else if (!declared.keys().contains("query")) {
      throw alerts.mistake(id, "give its query");
    }
    Query query = query(declared, "query", id);
    if (query.alert() == null) {
      throw declared.mistake("query", "give it a condition, such as > 0.9 for 30s");
    }
    Map<String, String> labels = declared.map("labels", identity());
    Map<String, String> annotations = declared.map("annotations", identity());
    try {
      return new Entry(query, Metadata.of(labels, annotations));
    } catch (IllegalArgumentException e) {
      throw alerts.mistake(id, String.valueOf(e.getMessage()));
    }
  }

  private static Query query(Section queries, String key, String id) {
    String text =
        queries
            .get(key, String.class, "a query in single quotes, and quote an id that has dots")
            .orElseThrow();
    try {
      Names.checkText("query id", id);
      return Query.parse(text);
    } catch (QuerySyntaxException e) {
      throw queries.mistake(key, e.getMessage() + QueryMistakes.pointAt(text, e.column()));
    } catch (IllegalArgumentException e) {
      throw queries.mistake(key, String.valueOf(e.getMessage()));
    }
  }

  private static double number(Section declared, String key) {
    return declared.get(key, Number.class, "a number").orElseThrow().doubleValue();
  }
}
