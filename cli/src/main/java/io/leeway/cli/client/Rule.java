package io.leeway.cli.client;

import io.leeway.client.Query;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One rule, as its file has it. A time that is not given is empty.
 *
 * @param flags those with which its file is applied
 * @param interval its group's
 * @param labels its own and its group's
 * @param unknownKeys those of its keys that Prometheus does not have for its kind
 */
record Rule(
    Path file,
    int line,
    RuleFlags flags,
    String name,
    boolean isAlert,
    String expression,
    String forTime,
    String keepTime,
    String interval,
    SortedMap<String, String> labels,
    SortedMap<String, String> annotations,
    List<String> unknownKeys) {

  /** This is the line of a rule that was read back from the cluster. */
  static final int NO_LINE = 0;

  /** Something that the user should know of a rule. */
  record Remark(String file, int line, String rule, String reason) {
    @Override
    public String toString() {
      return "%s%s: %s: %s".formatted(file, line == NO_LINE ? "" : ":" + line, rule, reason);
    }
  }

  /** Returns what the cluster knows the rule's file by. */
  String fileName() {
    return flags.nameOf(file);
  }

  /** Returns the labels that its query has. That of a recording rule has none. */
  SortedMap<String, String> labelsOfQuery() {
    SortedMap<String, String> all = new TreeMap<>();
    if (isAlert) {
      all.putAll(labels);
      all.replaceAll((label, text) -> text.isEmpty() ? AlertTemplates.EMPTY : text);
      all.put("alertname", name);
    }
    return all;
  }

  /** Returns whether a query is of a rule that reads as this does, in whatever file. */
  boolean isWrittenAs(Query query) {
    RuleSource source = RuleSource.of(query);
    return source != null && wording().equals(source.toRule(query, fileName()).wording());
  }

  /** Returns whether a query's rule reads just the series that this one does. */
  boolean readsTheSameAs(Query query) {
    RuleSource source = RuleSource.of(query);
    return source != null
        && RuleTranslator.selectorsOf(expression).equals(RuleTranslator.selectorsOf(source.expr()));
  }

  private List<Object> wording() {
    return List.of(
        name,
        RuleTranslator.canonical(expression),
        forTime,
        keepTime,
        isAlert ? labelsOfQuery() : labels,
        annotations);
  }

  Remark remark(String reason) {
    return new Remark(file.toString(), line, name, reason);
  }
}
