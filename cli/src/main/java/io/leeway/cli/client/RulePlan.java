package io.leeway.cli.client;

import static java.util.Objects.requireNonNull;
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
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.stream.Stream;

/**
 * The queries that some rule files ask for. A rule's id is its name, with a number if that is
 * taken. It keeps the id when rules are edited or moved in their file, and so keeps its pages.
 * Other files' rules that read what these files record, or once recorded, are written again too.
 */
final class RulePlan {
  private final boolean prunes;
  private final Set<String> fileNames;
  private final Set<String> ruleNames;
  private final List<Rule> rules;
  private final RuleTranslator translator;
  private final Map<Rule, Manifest.Entry> entries = new HashMap<>();
  private final Map<Rule, String> reasons = new HashMap<>();
  private final Map<String, Rule> byId = new LinkedHashMap<>();
  private final List<Query> dropped;
  private final List<Rule.Remark> warnings = new ArrayList<>();

  RulePlan(
      List<Path> files, List<Rule> own, List<Query> registered, RuleFlags flags, boolean prunes) {
    this.prunes = prunes;
    this.ruleNames = own.stream().map(Rule::name).collect(toSet());
    this.rules = new ArrayList<>(own);
    this.fileNames = files.stream().map(flags::nameOf).collect(toSet());
    if (flags.name == null) {
      registered.stream()
          .filter(query -> !fileOf(query).isEmpty() && !owns(query))
          .collect(groupingBy(RulePlan::fileOf))
          .forEach(this::refuseIfMovedFrom);
    }
    OtherRules others =
        new OtherRules(
            registered,
            (name, file) -> fileNames.contains(file) && (prunes || ruleNames.contains(name)));
    this.translator =
        new RuleTranslator(
            Stream.concat(own.stream(), others.rules().keySet().stream()), others.unknownRecords());
    own.forEach(this::translate);
    warnings.addAll(translator.warnings());
    assignIds(registered);
    this.dropped =
        registered.stream().filter(query -> owns(query) && !byId.containsKey(query.id())).toList();
    Set<String> recorded =
        own.stream().filter(rule -> !rule.isAlert()).map(Rule::name).collect(toSet());
    refuseIfReadersCannotFollow(others, recorded, registered);
    others.rules().forEach((rule, query) -> follow(rule, query, recorded));
  }

  /** Returns the name of the rule file that put a query, or the empty text. */
  static String fileOf(Query query) {
    return query.annotations().getOrDefault(Metadata.RULE_FILE, "");
  }

  static String ruleNameOf(Query query) {
    return query.labels().getOrDefault("alertname", query.id().replaceFirst("-\\d+$", ""));
  }

  /** Returns whether a rule's query is of a recording rule, and not of an alert. */
  static boolean isRecord(Query query) {
    return query.labels().isEmpty();
  }

  static List<String> metricsOf(Query query) {
    return io.leeway.model.query.Query.parse(query.query()).expression().metrics();
  }

  /** Returns the queries to put. A replaced recording rule that stays is marked, and not read. */
  Manifest manifest() {
    SortedMap<String, Manifest.Entry> queries = new TreeMap<>();
    byId.forEach((id, rule) -> queries.compute(id, (same, none) -> entries.get(rule)));
    for (Query query : dropped) {
      if (!prunes && isRecord(query) && ruleNames.contains(ruleNameOf(query))) {
        Metadata metadata = Metadata.of(query.labels(), query.annotations());
        queries.put(
            query.id(),
            new Manifest.Entry(
                io.leeway.model.query.Query.parse(query.query()),
                RuleTranslator.withSource(metadata, RuleSource.DROPPED)));
      }
    }
    return new Manifest(List.of(), queries);
  }

  /** Returns the queries that these files put, and whose rules they no longer have in any state. */
  List<Query> dropped() {
    return dropped;
  }

  /** Returns how many rules are written, with those of other files that follow. */
  int size() {
    return rules.size();
  }

  int rulesIn(String fileName) {
    return (int) rules.stream().filter(rule -> rule.fileName().equals(fileName)).count();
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
    return warnings;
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

  private void refuseIfReadersCannotFollow(
      OtherRules others, Set<String> recorded, List<Query> registered) {
    Set<String> files = new TreeSet<>();
    if (!recorded.isEmpty()) {
      files.addAll(others.filesThatMayHold(recorded));
    }
    for (Query old : registered) {
      Manifest.Entry next = entries.get(byId.get(old.id()));
      boolean changes =
          next == null
              ? dropped.contains(old) && (prunes || recorded.contains(ruleNameOf(old)))
              : !next.query().toString().equals(old.query());
      if (changes && isRecord(old)) {
        files.addAll(others.filesThatMayHold(metricsOf(old)));
      }
    }
    if (!files.isEmpty()) {
      throw new CommandFailure(
          Exit.CONFLICT,
          "rules of %s may read what is recorded here, and the cluster lacks their source. Nothing was changed; apply the files together, with --prune if they have dropped those rules"
              .formatted(String.join(", ", files)));
    }
  }

  /** Writes another file's rule again, if it reads what these files record or once recorded. */
  private void follow(Rule rule, Query query, Set<String> recorded) {
    Set<String> readBefore = new TreeSet<>();
    requireNonNull(RuleSource.of(query))
        .reads()
        .forEach((file, names) -> readBefore.addAll(fileNames.contains(file) ? names : Set.of()));
    if (readBefore.isEmpty() && Collections.disjoint(recorded, translator.namesReadBy(rule))) {
      return;
    }
    rules.add(rule);
    byId.put(query.id(), rule);
    translate(rule);
    readBefore.retainAll(translator.namesReadBy(rule));
    readBefore.stream()
        .filter(name -> !translator.records(name))
        .forEach(name -> warnings.add(rule.remark(name + " is no longer recorded")));
  }

  private void translate(Rule rule) {
    try {
      Names.checkText("rule's name", rule.name());
      entries.put(rule, translator.translate(rule));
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
        namesakes.getOrDefault(List.of(rule.fileName(), rule.name()), List.of()).stream()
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
}
