package io.leeway.cli.client;

import io.leeway.client.Query;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;

/** These are the rules that the cluster has and that the files being applied leave in force. */
final class OtherRules {
  private record Recorded(String name, String file) {}

  private final Map<Rule, Query> withSource = new LinkedHashMap<>();

  /** These had no room for their source, or were put before sources were kept. */
  private final List<Query> withoutSource = new ArrayList<>();

  private final Map<String, String> unknownRecords = new HashMap<>();

  /**
   * Takes the present names of renamed files, and a test, of a rule's name and file, for whether
   * the command replaces that rule.
   */
  OtherRules(
      List<Query> registered,
      Map<String, String> renamings,
      BiPredicate<String, String> isReplaced) {
    Set<Recorded> recorded = new HashSet<>();
    Set<String> files = new HashSet<>();
    Set<String> names = new HashSet<>();
    for (Query query : registered) {
      String file = renamings.getOrDefault(RulePlan.fileOf(query), RulePlan.fileOf(query));
      files.add(file);
      names.add(RulePlan.ruleNameOf(query));
      RuleSource source = RuleSource.of(query);
      if (source != null) {
        source
            .reads()
            .forEach(
                (by, read) ->
                    read.forEach(
                        it -> recorded.add(new Recorded(it, renamings.getOrDefault(by, by)))));
      }
      if (file.isEmpty()
          || isReplaced.test(RulePlan.ruleNameOf(query), file)
          || RuleSource.isDropped(query)) {
        continue;
      } else if (source != null) {
        withSource.put(source.toRule(query, file), query);
      } else {
        withoutSource.add(query);
      }
    }
    withSource
        .keySet()
        .forEach(rule -> recorded.remove(new Recorded(rule.name(), rule.fileName())));
    // A renaming that was interrupted leaves readers that name the former file.
    recorded.removeIf(record -> !files.contains(record.file()) && names.contains(record.name()));
    recorded.stream()
        .filter(record -> !isReplaced.test(record.name(), record.file()))
        .forEach(record -> unknownRecords.put(record.name(), record.file()));
    withoutSource.stream()
        .filter(RulePlan::isRecord)
        .forEach(query -> unknownRecords.put(RulePlan.ruleNameOf(query), RulePlan.fileOf(query)));
  }

  /** Returns the rules that can be written again, each with its present query. */
  Map<Rule, Query> rules() {
    return withSource;
  }

  /** Returns the file of each recorded name whose expression only that file has. */
  Map<String, String> unknownRecords() {
    return unknownRecords;
  }

  /**
   * Returns the files of the rules that cannot be written again, and may hold an expression of some
   * metrics. An expression of no metrics may be in any rule.
   */
  List<String> filesThatMayHold(Collection<String> metrics) {
    return withoutSource.stream()
        .filter(it -> metrics.isEmpty() || !Collections.disjoint(metrics, RulePlan.metricsOf(it)))
        .map(RulePlan::fileOf)
        .toList();
  }
}
