package io.leeway.cli.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.client.LeewayException;
import io.leeway.client.LeewayException.Kind;
import io.leeway.client.Query;
import io.leeway.model.query.Metadata;
import io.leeway.protocol.datagram.Names;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/**
 * The queries that some rule files ask for. A rule's id is its name, with a number if that is
 * taken. It keeps the id when rules are edited or moved in their file, and so keeps its pages.
 */
final class RulePlan {
  private final RuleFlags flags;
  private final Set<String> fileNames;
  private final List<Rule> rules;
  private final RuleTranslator translator;
  private final Map<Rule, Manifest.Entry> entries = new HashMap<>();
  private final Map<Rule, String> reasons = new HashMap<>();
  private final Map<String, Rule> byId = new LinkedHashMap<>();

  RulePlan(List<Path> files, List<Rule> rules, List<Query> registered, RuleFlags flags) {
    this.flags = flags;
    this.rules = rules;
    this.fileNames = files.stream().map(flags::nameOf).collect(toSet());
    List<Query> ofOtherFiles =
        registered.stream().filter(query -> !fileOf(query).isEmpty() && !owns(query)).toList();
    if (flags.name == null) {
      ofOtherFiles.stream().collect(groupingBy(RulePlan::fileOf)).forEach(this::refuseIfMovedFrom);
    }
    Map<String, String> recordedElsewhere = new HashMap<>();
    ofOtherFiles.stream()
        .filter(query -> query.labels().isEmpty())
        .forEach(query -> recordedElsewhere.put(ruleNameOf(query), fileOf(query)));
    this.translator = new RuleTranslator(rules, recordedElsewhere, flags);
    Map<String, String> readElsewhere = new HashMap<>();
    for (Query query : ofOtherFiles) {
      for (String metric :
          io.leeway.model.query.Query.parse(query.query()).expression().metrics()) {
        readElsewhere.put(metric, fileOf(query));
      }
    }
    rules.forEach(rule -> translate(rule, readElsewhere));
    assignIds(registered);
  }

  /** Returns the name of the rule file that put a query, or the empty text. */
  static String fileOf(Query query) {
    return query.annotations().getOrDefault(Metadata.RULE_FILE, "");
  }

  Manifest manifest() {
    SortedMap<String, Manifest.Entry> queries = new TreeMap<>();
    byId.forEach((id, rule) -> queries.compute(id, (same, none) -> entries.get(rule)));
    return new Manifest(List.of(), queries);
  }

  /** Returns whether these files put a query, and no longer have its rule in any state. */
  boolean hasDropped(Query query) {
    return owns(query) && !byId.containsKey(query.id());
  }

  int rulesIn(String fileName) {
    return (int) rules.stream().filter(rule -> flags.nameOf(rule.file()).equals(fileName)).count();
  }

  /** Returns true, and notes it, if a step failed because the cluster refuses one rule. */
  boolean takeRefusal(Change step, LeewayException failure) {
    Rule rule = byId.get(step.name());
    if (rule == null || (failure.kind() != Kind.BAD_REQUEST && failure.kind() != Kind.CONFLICT)) {
      return false;
    }
    reasons.put(rule, String.valueOf(failure.getMessage()));
    return true;
  }

  /** Returns why each rule that cannot run does not, in the files' order. */
  List<Rule.Remark> refusals() {
    return rules.stream()
        .filter(reasons::containsKey)
        .map(rule -> rule.remark(reasons.getOrDefault(rule, "")))
        .toList();
  }

  List<Rule.Remark> warnings() {
    return translator.warnings();
  }

  private boolean owns(Query query) {
    return fileNames.contains(fileOf(query));
  }

  /** To take a file that has moved for a new one would double each of its pages. */
  private void refuseIfMovedFrom(String otherFile, List<Query> itsQueries) {
    Set<String> names =
        rules.stream()
            .filter(rule -> otherFile.endsWith("/" + rule.file().getFileName()))
            .map(Rule::name)
            .collect(toSet());
    if (2 * itsQueries.stream().map(RulePlan::ruleNameOf).filter(names::contains).count()
        > itsQueries.size()) {
      throw new CommandFailure(
          Exit.CONFLICT,
          "%s has put rules of these names. If this is the same file, add --name '%s'. If it is another, give it a --name of its own"
              .formatted(otherFile, otherFile));
    }
  }

  private void translate(Rule rule, Map<String, String> readElsewhere) {
    try {
      Names.checkText("rule's name", rule.name());
      if (!rule.isAlert() && readElsewhere.containsKey(rule.name())) {
        // A recorded name has no series, so the other file's alert would stay clear for ever.
        throw new IllegalArgumentException(
            "%s is read by %s; apply both files together"
                .formatted(rule.name(), readElsewhere.get(rule.name())));
      }
      entries.put(rule, translator.translate(rule, flags.nameOf(rule.file())));
    } catch (IllegalArgumentException e) {
      reasons.put(rule, String.valueOf(e.getMessage()));
    }
  }

  private void assignIds(List<Query> registered) {
    Map<List<String>, List<Query>> namesakes =
        registered.stream().collect(groupingBy(query -> List.of(fileOf(query), ruleNameOf(query))));
    BiPredicate<Rule, Query> sameLabels =
        alike((entry, query) -> entry.metadata().labels().equals(query.labels()));
    BiPredicate<Rule, Query> sameText =
        alike((entry, query) -> entry.query().toString().equals(query.query()));
    List<Rule> rest = new ArrayList<>(rules);
    for (BiPredicate<Rule, Query> fits :
        List.<BiPredicate<Rule, Query>>of(
            sameLabels.and(sameText), sameLabels, sameText, (rule, query) -> true)) {
      for (Rule rule : List.copyOf(rest)) {
        namesakes.getOrDefault(List.of(flags.nameOf(rule.file()), rule.name()), List.of()).stream()
            .filter(query -> !byId.containsKey(query.id()) && fits.test(rule, query))
            .findFirst()
            .ifPresent(
                query -> {
                  byId.put(query.id(), rule);
                  rest.remove(rule);
                });
      }
    }
    Set<String> taken = new HashSet<>(registered.stream().map(Query::id).toList());
    for (Rule rule : rest) {
      String id = rule.name();
      for (int number = 2; !taken.add(id); number++) {
        id = rule.name() + "-" + number;
      }
      byId.put(id, rule);
    }
  }

  private BiPredicate<Rule, Query> alike(BiPredicate<Manifest.Entry, Query> test) {
    return (rule, query) -> {
      Manifest.Entry entry = entries.get(rule);
      return entry != null && test.test(entry, query);
    };
  }

  private static String ruleNameOf(Query query) {
    return query.labels().getOrDefault("alertname", query.id().replaceFirst("-\\d+$", ""));
  }
}
