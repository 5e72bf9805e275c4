package io.leeway.cli.client;

import static io.leeway.cli.client.YamlNodes.damagedAt;
import static io.leeway.cli.client.YamlNodes.fieldsOf;
import static io.leeway.cli.client.YamlNodes.itemsOf;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.model.query.RecordedRules;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.nodes.Node;

/** Reads a file of Prometheus's rules, or of its operator's PrometheusRule objects. */
final class RuleFile {
  private static final Set<String> RECORD_KEYS = Set.of("record", "expr", "labels");
  private static final Set<String> ALERT_KEYS =
      Set.of("alert", "expr", "for", "keep_firing_for", "labels", "annotations");

  /** Only a group's rules and labels matter, since every rule is decided at every beat. */
  private static final Set<String> GROUP_KEYS =
      Set.of(
          "name",
          "rules",
          "labels",
          "interval",
          "limit",
          "query_offset",
          "partial_response_strategy");

  private RuleFile() {}

  static boolean isOne(Path file) {
    return file.toString().matches("(?i).*\\.(ya?ml|rules?|json)");
  }

  static List<Rule> read(Path file, RuleFlags flags) throws IOException {
    byte[] content = Files.readAllBytes(file);
    List<Rule> rules = new ArrayList<>();
    try {
      for (Node document : YamlNodes.documents(content, Integer.MAX_VALUE)) {
        for (Node group : groupsOf(document)) {
          rules.addAll(rulesOf(file, flags, group));
        }
      }
    } catch (IOException e) {
      throw new CommandFailure(Exit.BAD_INPUT, file + ": " + e.getMessage());
    }
    return rules;
  }

  private static List<Node> groupsOf(Node document) throws IOException {
    Map<String, Node> fields = fieldsOf(fieldsOf(document).getOrDefault("spec", document));
    Node groups = fields.get("groups");
    if (groups == null && !fields.isEmpty()) {
      throw damagedAt(document, "expected the key \"groups\"");
    }
    return groups == null ? List.of() : itemsOf(groups);
  }

  private static List<Rule> rulesOf(Path file, RuleFlags flags, Node group) throws IOException {
    Map<String, Node> fields = fieldsOf(group);
    for (Map.Entry<String, Node> field : fields.entrySet()) {
      if (!GROUP_KEYS.contains(field.getKey())) {
        // A misspelt "rules" would otherwise, with --prune, delete the group's rules.
        throw damagedAt(group, "a group has no key \"%s\"".formatted(field.getKey()));
      }
    }
    String interval = textOf(fields.get("interval"));
    try {
      RecordedRules.intervalOf(interval);
    } catch (QuerySyntaxException e) {
      throw damagedAt(
          group, "a group's interval is a time such as 1m, not \"%s\"".formatted(interval));
    }
    Node listed = fields.get("rules");
    List<Rule> rules = new ArrayList<>();
    for (Node rule : listed == null ? List.<Node>of() : itemsOf(listed)) {
      rules.add(ruleOf(file, flags, rule, textsOf(fields.get("labels")), interval));
    }
    return rules;
  }

  private static Rule ruleOf(
      Path file, RuleFlags flags, Node rule, SortedMap<String, String> labels, String interval)
      throws IOException {
    Map<String, Node> fields = fieldsOf(rule);
    boolean isAlert = fields.containsKey("alert");
    String name = textOf(fields.get(isAlert ? "alert" : "record"));
    if (name.isEmpty()) {
      throw damagedAt(rule, "a rule needs a name, as its \"alert\" or its \"record\"");
    }
    labels.putAll(textsOf(fields.get("labels")));
    SortedMap<String, String> annotations = textsOf(fields.get("annotations"));
    String expression = textOf(fields.get("expr"));
    if (isAlert) {
      labels.replaceAll((key, text) -> AlertTemplates.withMetricName(text, expression));
      annotations.replaceAll((key, text) -> AlertTemplates.withMetricName(text, expression));
    }
    Set<String> known = isAlert ? ALERT_KEYS : RECORD_KEYS;
    return new Rule(
        file,
        YamlNodes.lineOf(rule),
        flags,
        name,
        isAlert,
        expression,
        textOf(fields.get("for")),
        textOf(fields.get("keep_firing_for")),
        interval,
        labels,
        annotations,
        fields.keySet().stream().filter(key -> !known.contains(key)).toList());
  }

  private static String textOf(@Nullable Node node) throws IOException {
    return node == null ? "" : YamlNodes.textOf(node);
  }

  private static SortedMap<String, String> textsOf(@Nullable Node node) throws IOException {
    SortedMap<String, String> texts = new TreeMap<>();
    if (node != null) {
      for (Map.Entry<String, Node> field : fieldsOf(node).entrySet()) {
        texts.put(field.getKey(), textOf(field.getValue()));
      }
    }
    return texts;
  }
}
