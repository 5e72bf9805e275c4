package io.leeway.cli.client;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.client.LeewayException;
import io.leeway.client.LeewayException.Kind;
import io.leeway.client.Query;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.RecordedName;
import io.leeway.model.query.Term;
import io.leeway.protocol.datagram.Names;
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
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The queries that some rule files ask for. A rule's id is its name, with a number if that is
 * taken. It keeps the id when rules are edited or moved, and so keeps its pages. Other files' rules
 * that read what these files record, or once recorded, are written again too.
 */
final class RulePlan {
  private static final Pattern METRIC_NAME = Pattern.compile("[a-zA-Z_:][\\w:]*");

  /** A query that an earlier release put may have these before a recorded number. */
  private static final Pattern BEFORE_NUMBER =
      Pattern.compile("\\bscalar(?=\\(+-?\\d)| on \\(\\) group_left \\(\\)(?= \\(*-?\\d)");

  private final ClusterFacts facts;
  private final List<Query> registered;
  private final Map<String, String> renamings;
  private final boolean prunes;
  private final Set<String> fileNames;
  private final Set<String> ruleNames;
  private final List<Rule> rules;
  private final RuleTranslator translator;
  private final Map<Rule, Manifest.Entry> entries = new HashMap<>();
  private final Map<Rule, String> reasons = new HashMap<>();
  private final Map<String, Rule> byId = new LinkedHashMap<>();
  private final List<Query> earlier;
  private final List<Query> dropped;
  private final List<Rule.Remark> warnings = new ArrayList<>();

  RulePlan(RuleSet wanted, List<Query> registered, ClusterFacts facts) {
    List<Rule> own = wanted.rules();
    this.facts = facts;
    this.prunes = wanted.prunes();
    this.ruleNames = own.stream().map(Rule::name).collect(toSet());
    this.rules = new ArrayList<>(own);
    this.registered = registered;
    this.renamings = MovedFiles.renamings(wanted, registered);
    Set<String> renamed = renamings.keySet();
    this.fileNames = Stream.concat(wanted.fileNames().stream(), renamed.stream()).collect(toSet());
    OtherRules others =
        new OtherRules(
            registered,
            renamings,
            (name, file) -> fileNames.contains(file) && (prunes || ruleNames.contains(name)));
    Set<String> exported = exportedBefore(registered);
    Set<String> followed = followedByTheCluster(registered);
    this.translator =
        new RuleTranslator(
            Stream.concat(own.stream(), others.rules().keySet().stream()),
            others.unknownRecords(),
            name -> exported.contains(name) || (!followed.contains(name) && facts.isExported(name)),
            facts::isDeclared);
    own.forEach(this::translate);
    warnings.addAll(translator.warnings());
    this.earlier = registered.stream().filter(query -> fileNames.contains(fileOf(query))).toList();
    byId.putAll(RuleIds.assign(wanted, entries, earlier, renamed, registered));
    Set<String> refusedNames = reasons.keySet().stream().map(Rule::name).collect(toSet());
    this.dropped =
        earlier.stream()
            .filter(
                query -> !byId.containsKey(query.id()) && !refusedNames.contains(ruleNameOf(query)))
            .toList();
    keepSourcesOfRefusedRecords();
    Set<String> recorded =
        own.stream().filter(rule -> !rule.isAlert()).map(Rule::name).collect(toSet());
    refuseIfReadersCannotFollow(others, recorded, registered);
    others.rules().forEach((rule, query) -> follow(rule, query, recorded));
    registered.forEach(this::keepRatesOfPages);
    registered.forEach(this::keepSpelling);
    leaveOutWhatWasRefused();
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

  /**
   * Returns the queries to put. A replaced recording rule that stays is marked, and not read. A
   * dropped or refused rule that stays goes with its renamed file.
   */
  Map<String, Manifest.Entry> queries() {
    SortedMap<String, Manifest.Entry> queries = new TreeMap<>();
    byId.forEach((id, rule) -> queries.compute(id, (same, none) -> entries.get(rule)));
    for (Query query : earlier) {
      boolean isDropped = dropped.contains(query);
      if (queries.containsKey(query.id())
          || (isDropped ? prunes : !renamings.containsKey(fileOf(query)))) {
        continue;
      }
      Map<String, String> annotations = new TreeMap<>(query.annotations());
      annotations.put(Metadata.RULE_FILE, presentFileOf(query));
      Metadata metadata = Metadata.of(query.labels(), annotations);
      io.leeway.model.query.Query text = io.leeway.model.query.Query.parse(query.query());
      if (isDropped && isRecord(query) && ruleNames.contains(ruleNameOf(query))) {
        queries.put(
            query.id(),
            new Manifest.Entry(text, RuleTranslator.withSource(metadata, RuleSource.DROPPED)));
      } else if (renamings.containsKey(fileOf(query))) {
        queries.put(query.id(), new Manifest.Entry(text, metadata));
      }
    }
    // Another command cannot follow a reader whose recording rule has not been put yet.
    Map<String, Manifest.Entry> ordered = new LinkedHashMap<>();
    queries.entrySet().stream()
        .sorted(comparingLong(query -> recordedNamesReadBy(query.getKey())))
        .forEach(query -> ordered.put(query.getKey(), query.getValue()));
    return ordered;
  }

  private long recordedNamesReadBy(String id) {
    Rule rule = byId.get(id);
    return rule == null
        ? 0
        : translator.namesReadBy(rule).stream().filter(translator::records).count();
  }

  /** Returns the queries that these files put, and whose rules they no longer have in any state. */
  List<Query> dropped() {
    return dropped;
  }

  String presentFileOf(Query query) {
    return renamings.getOrDefault(fileOf(query), fileOf(query));
  }

  /** Returns how many rules are written, with those of other files that follow. */
  int size() {
    return rules.size();
  }

  /** Returns true, and notes it, if a step failed because the cluster refuses one rule. */
  boolean takeRefusal(Change step, LeewayException failure) {
    Rule rule = byId.get(step.name());
    Manifest.Entry entry = entries.get(rule);
    if (entry == null || (failure.kind() != Kind.BAD_REQUEST && failure.kind() != Kind.CONFLICT)) {
      return false;
    }
    facts.noteRefusal(step.name(), entry, String.valueOf(failure.getMessage()));
    return true;
  }

  /** Returns whether a step only brings a rule into line with the recording rules that it reads. */
  boolean onlyFollows(Change step) {
    Rule rule = byId.get(step.name());
    return rule != null
        && registered.stream()
            .filter(query -> query.id().equals(step.name()) && rule.isWrittenAs(query))
            .filter(query -> fileOf(query).equals(rule.fileName()))
            .anyMatch(query -> requireNonNull(RuleSource.of(query)).wasPutWith(rule.flags()));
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

  /**
   * A reader with a fallback needs no edit, which would end its pages, when servers give a name.
   */
  private static Set<String> followedByTheCluster(List<Query> registered) {
    return registered.stream()
        .filter(query -> !fileOf(query).isEmpty() && query.query().contains(" else ("))
        .flatMap(
            query -> io.leeway.model.query.Query.parseStored(query.query()).recorded().stream())
        .map(RecordedName::metric)
        .collect(toSet());
  }

  /** A name stays exported once a reader has taken it so, though its servers may be down today. */
  private static Set<String> exportedBefore(List<Query> registered) {
    Set<String> names = new HashSet<>();
    for (Query query : registered) {
      RuleSource source = RuleSource.of(query);
      if (source != null) {
        names.addAll(source.exported());
      }
    }
    return names;
  }

  /**
   * A recording rule that cannot run is still read, so other files need its source. That goes with
   * the query of its earlier version, or else with a placeholder.
   */
  private void keepSourcesOfRefusedRecords() {
    leaveOutWhatWasRefused();
    Map<String, Query> running = earlier.stream().collect(toMap(Query::id, query -> query));
    byId.forEach(
        (id, rule) -> {
          Query old = running.get(id);
          if (reasons.containsKey(rule)
              && !rule.isAlert()
              && (old == null || isRecord(old))
              && METRIC_NAME.matcher(rule.name()).matches()) {
            String text = old == null ? RuleTranslator.PLACEHOLDER : old.query();
            entries.put(rule, translator.standInFor(rule, text));
          }
        });
  }

  private void leaveOutWhatWasRefused() {
    byId.forEach(
        (id, rule) -> {
          String reason = facts.refusalOf(id, entries.get(rule));
          if (reason != null) {
            entries.remove(rule);
            reasons.putIfAbsent(rule, reason);
          }
        });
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

  /**
   * Leaves a paging alert's long rates on the agents. Windows over answers start empty, so they
   * would end a page whose trouble came before.
   */
  private void keepRatesOfPages(Query old) {
    Rule rule = byId.get(old.id());
    Manifest.Entry next = entries.get(rule);
    if (rule == null
        || next == null
        || !rule.isAlert()
        || next.query().expression().lookups().isEmpty()) {
      return;
    }
    io.leeway.model.query.Query onAgents = translator.onAgents(rule);
    Set<Term> lost =
        new HashSet<>(io.leeway.model.query.Query.parseStored(old.query()).expression().terms());
    next.query().expression().terms().forEach(lost::remove);
    if (onAgents != null
        && !Collections.disjoint(lost, onAgents.expression().terms())
        && facts.hasOpenPages(old.id())) {
      entries.put(rule, new Manifest.Entry(onAgents, next.metadata()));
      warnings.add(
          rule.remark(
              "it is paging, so its long rates stay on the agents; apply it again once its pages have ended"));
    }
  }

  /** The cluster would take a new spelling of an unchanged alert for an edit, and end its pages. */
  private void keepSpelling(Query old) {
    Rule rule = byId.get(old.id());
    Manifest.Entry next = entries.get(rule);
    String respelled = BEFORE_NUMBER.matcher(old.query()).replaceAll("");
    if (rule != null
        && next != null
        && !respelled.equals(old.query())
        && rule.isAlert()
        && rule.isWrittenAs(old)
        && requireNonNull(RuleSource.of(old)).wasPutWith(rule.flags())
        && meansTheSame(respelled, next)) {
      entries.put(
          rule,
          new Manifest.Entry(
              io.leeway.model.query.Query.parse(old.query())
                  .withRecorded(next.query().recorded())
                  .withFallback(next.query().fallback()),
              next.metadata()));
    }
  }

  private static boolean meansTheSame(String text, Manifest.Entry entry) {
    try {
      return io.leeway.model.query.Query.parse(text).meansTheSameAs(entry.query());
    } catch (IllegalArgumentException notAQuery) {
      return false;
    }
  }

  private void translate(Rule rule) {
    try {
      Names.checkText("rule's name", rule.name());
      entries.put(rule, translator.translate(rule));
    } catch (IllegalArgumentException e) {
      reasons.put(rule, String.valueOf(e.getMessage()));
    }
  }
}
