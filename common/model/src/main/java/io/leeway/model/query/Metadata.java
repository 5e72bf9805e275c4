package io.leeway.model.query;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What a query's alerts carry to Alertmanager. It has no effect on the query's answers.
 *
 * @param labels by which Alertmanager routes the alerts
 * @param annotations text for those who are told
 */
public record Metadata(SortedMap<String, String> labels, SortedMap<String, String> annotations) {
  /** This annotation names the file of Prometheus's rules that put a query. It is not sent. */
  public static final String RULE_FILE = "leeway_rule_file";

  /** This annotation holds such a rule as its file has it. It is not sent. */
  public static final String RULE_SOURCE = "leeway_rule";

  private static final Pattern NAME = Pattern.compile("[a-zA-Z_][a-zA-Z0-9_]*");
  private static final int MAX_ENTRIES = 24;
  private static final int MAX_CHARACTERS = 4_000;

  public static final Metadata NONE = of(Map.of(), Map.of());

  public Metadata {
    labels = checked("label", labels);
    annotations = checked("annotation", annotations);
    if (labels.containsValue("")) {
      throw new IllegalArgumentException("a label's value may not be empty");
    }
    if (characters(labels, annotations) > MAX_CHARACTERS) {
      throw new IllegalArgumentException(
          "a query's labels and annotations may have " + MAX_CHARACTERS + " characters in all");
    }
  }

  public static Metadata of(Map<String, String> labels, Map<String, String> annotations) {
    return new Metadata(new TreeMap<>(labels), new TreeMap<>(annotations));
  }

  /** Returns whether the query is a rule, whose pages are labelled as Prometheus would. */
  public boolean isOfRuleFile() {
    return annotations.containsKey(RULE_FILE);
  }

  /** Returns the annotations but for those that only keep track of a rule. */
  public SortedMap<String, String> annotationsToSend() {
    SortedMap<String, String> sent = new TreeMap<>(annotations);
    sent.keySet().removeAll(Set.of(RULE_FILE, RULE_SOURCE));
    return sent;
  }

  public int characters() {
    return characters(labels, annotations);
  }

  /** Returns the size of its text as the catalog stores it. */
  public int storedBytes() {
    return Stream.concat(labels.entrySet().stream(), annotations.entrySet().stream())
        .mapToInt(
            entry -> (entry.getKey() + entry.getValue()).getBytes(StandardCharsets.UTF_8).length)
        .sum();
  }

  public void write(WireWriter out) {
    out.labels(labels).labels(annotations);
  }

  public static Metadata read(WireReader in) {
    return new Metadata(in.labels(), in.labels());
  }

  private static SortedMap<String, String> checked(String kind, SortedMap<String, String> entries) {
    if (entries.size() > MAX_ENTRIES) {
      throw new IllegalArgumentException("a query may have %d %ss".formatted(MAX_ENTRIES, kind));
    }
    for (String name : entries.keySet()) {
      if (!NAME.matcher(name).matches()) {
        throw new IllegalArgumentException(
            "the %s \"%.100s\" may hold only letters, digits and _, and may not start with a digit"
                .formatted(kind, name));
      }
    }
    return entries.isEmpty()
        ? Collections.emptySortedMap()
        : Collections.unmodifiableSortedMap(new TreeMap<>(entries));
  }

  private static int characters(Map<String, String> labels, Map<String, String> annotations) {
    return Stream.concat(labels.entrySet().stream(), annotations.entrySet().stream())
        .mapToInt(entry -> entry.getKey().length() + entry.getValue().length())
        .sum();
  }
}
