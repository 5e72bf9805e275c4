package io.leeway.cli.client;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.leeway.catalog.state.StandingQuery;
import io.leeway.cli.CommandFailure;
import io.leeway.cli.Exit;
import io.leeway.client.LeewayClient;
import io.leeway.client.Metric;
import io.leeway.client.PendingWrite;
import io.leeway.client.Plan;
import io.leeway.client.Query;
import io.leeway.model.query.Metadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "apply",
    description =
        "Make the cluster's metrics and queries match a file, or load Prometheus's rule files.",
    footer = {
      "%nThe whole file is checked first, and then only what differs is written, so it is safe to run again, and after a failure.",
      "%nFiles named *.yml, *.yaml, *.rules or *.json hold Prometheus's rules. Each rule that cannot run is listed, the rest are applied, and the exit code is then 1. Other files' rules follow the recording rules that they read.",
      "%nAny other file is TOML:",
      "%n  [metrics.egress_mbps]",
      "  unit = \"Mbit/s\"",
      "  min = 0",
      "  max = 40000",
      "  resolution = 0.01",
      "%n  [queries]",
      "  eu-egress = 'sum(egress_mbps{region=\"eu-west\"}) within 1%%'",
      "%n  [alerts.EgressDrop]",
      "  query = 'sum(egress_mbps) by (site) < 1000 for 30s tolerate 5%%'",
      "  labels = { severity = \"page\" }",
      "  annotations = { summary = \"{{ $$labels.site }} serves only {{ $$value }} Mbit/s\" }"
    })
public final class ApplyCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "One file of metrics and queries, or any number of rule files.")
  List<Path> files = List.of();

  @Option(
      names = {"-n", "--dry-run"},
      description = "Show the difference, or what would be refused, and change nothing.")
  boolean dryRun;

  // This makes the file the whole truth about queries; there is no figure for that gain. It is off
  // by default because it deletes other teams' queries too. Turn it on if one file holds all the
  // cluster's queries. See journal/bugs/bug-117-prune-from-an-empty-file.md.
  @Option(
      names = "--prune",
      description =
          "Also delete the rules that these rule files no longer have. With TOML, delete every query that is not in the file, whoever registered it, but for rule files'.")
  boolean prune;

  // This frees the places of metrics, of which there are 256. It is off by default, even with
  // --prune, because many files list only queries. Turn it on if one file holds all the cluster's
  // metrics. Its gain was not measured. See journal/metric-deletion.md.
  @Option(
      names = "--prune-metrics",
      description = "Also delete every metric that is not in the file. No query may still use one.")
  boolean pruneMetrics;

  // This lets an empty file delete everything; there is no figure for that gain. It is off by
  // default because a template that failed once deleted every query so. Turn it on by hand, to
  // empty a cluster. See journal/bugs/bug-117-prune-from-an-empty-file.md.
  @Option(
      names = "--force",
      description =
          "Prune even if that ends a page or the steps of a window of over a day, or if a file is empty, or would lose as many queries, rules or metrics as it has.")
  boolean force;

  @Option(
      names = "--watch",
      description = "Then print the answers of the file's queries, until Ctrl-C.")
  boolean watch;

  @Mixin RuleFlags ruleFlags;
  @Mixin ClientOptions options;

  /**
   * Each change of the present round and what makes it, in the order in which they must be made.
   */
  private final Map<Change, Consumer<Plan>> steps = new LinkedHashMap<>();

  /** For some of those changes, what asks the cluster whether it would refuse them. */
  private final Map<Change, Runnable> checks = new HashMap<>();

  /** What a forced prune loses, as far as that has been warned of. */
  private final Set<String> warnedOf = new HashSet<>();

  /** The file's queries as the cluster last gave them, with their warnings, by id. */
  private final Map<String, Query> applied = new TreeMap<>();

  /** What the files have, whether or not it has to be written. */
  private final Set<PendingWrite> listed = new HashSet<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean isWhole = true;
    if (files.stream().allMatch(RuleFile::isOne)) {
      isWhole = applyRules();
    } else if (files.size() > 1 || ruleFlags.areAnyGiven()) {
      throw new CommandFailure(
          Exit.BAD_INPUT,
          "several files, --name, --renamed-from, --not-renamed, --within and --tolerate are only for rule files, named *.yml");
    } else {
      applyManifest(read(files.get(0)));
    }
    if (!dryRun) {
      failIfAnyIsPending(options.client());
    }
    if (!dryRun && !watch) {
      LimitWarnings.tell(applied.keySet(), options.client(), options::remark);
    }
    return watch && !dryRun ? watchApplied() : (isWhole ? Exit.OK : Exit.FAILED).code();
  }

  /** A pending write looks done to a later run, which must not report success either. */
  private void failIfAnyIsPending(LeewayClient client) {
    List<PendingWrite> pending = new ArrayList<>(client.listPending());
    Set<PendingWrite> existing = new HashSet<>();
    if (!pending.isEmpty()) {
      client.listQueries().forEach(query -> existing.add(new PendingWrite("query", query.id())));
      client.listMetrics().forEach(one -> existing.add(new PendingWrite("metric", one.name())));
    }
    pending.removeIf(
        write -> !listed.contains(write) && (existing.contains(write) || !prunes(write)));
    if (!pending.isEmpty()) {
      throw new CommandFailure(
          Exit.UNAVAILABLE,
          "every change is saved, but a region that is cut off may still answer without these, which are pending: %s. Apply the file again to learn when they count everywhere"
              .formatted(pending.stream().map(PendingWrite::toString).collect(joining(", "))));
    }
  }

  private boolean prunes(PendingWrite write) {
    return write.kind().equals("query") ? prune : write.kind().equals("metric") && pruneMetrics;
  }

  private void applyManifest(Manifest manifest) throws IOException {
    LeewayClient client = options.client();
    Rounds rounds = new Rounds(dryRun, options::remark);
    rounds.run(client::beginPlan, () -> planManifest(manifest, client));
    options.print(Map.of("applied", !dryRun, "changes", rounds.made()), rounds::describe);
    applied.values().forEach(options::warnOf);
  }

  private Rounds.Round planManifest(Manifest manifest, LeewayClient client) {
    steps.clear();
    planMetrics(manifest, client);
    List<Query> registered = client.listQueries();
    registered.stream()
        .filter(query -> manifest.queries().containsKey(query.id()))
        .forEach(ApplyCommand::refuseIfOfRule);
    planQueries(manifest.queries(), registered, client);
    if (prune) {
      // Coordinators put and delete the rankings themselves, while an alert fires.
      List<Query> strays =
          registered.stream()
              .filter(query -> !manifest.queries().containsKey(query.id()))
              .filter(query -> !query.id().startsWith(StandingQuery.RANKING_PREFIX))
              .filter(query -> RulePlan.fileOf(query).isEmpty())
              .toList();
      refuseIfCutShort(
          files.get(0).toString(), "queries", manifest.queries().size(), strays.size());
      planDeletions(strays, registered, manifest.queries(), client);
    }
    if (pruneMetrics) {
      planMetricDeletions(manifest, registered, client);
    }
    return new Rounds.Round(steps, checks, (change, refusal) -> false, change -> false, false);
  }

  private static void refuseIfOfRule(Query query) {
    if (!RulePlan.fileOf(query).isEmpty()) {
      throw new CommandFailure(
          Exit.CONFLICT,
          "%s is the id of a rule of %s. Give the query another id, or delete that rule first"
              .formatted(query.id(), RulePlan.fileOf(query)));
    }
  }

  private Rounds.Round planRules(
      RulePlan plan, RuleSet wanted, List<Query> registered, LeewayClient client) {
    steps.clear();
    planQueries(plan.queries(), registered, client);
    if (prune) {
      Map<String, Long> lost =
          plan.dropped().stream().collect(groupingBy(plan::presentFileOf, counting()));
      for (Path file : wanted.emptyFiles()) {
        refuseIfCutShort(
            file.toString(), "rules", 0, lost.getOrDefault(ruleFlags.nameOf(file), 0L));
      }
      lost.forEach((name, count) -> refuseIfCutShort(name, "rules", wanted.countOf(name), count));
      planDeletions(plan.dropped(), registered, plan.queries(), client);
    }
    return new Rounds.Round(steps, checks, plan::takeRefusal, plan::onlyFollows, true);
  }

  /** Returns whether every rule can run. */
  private boolean applyRules() throws IOException {
    ruleFlags.check();
    RuleSet wanted = RuleSet.read(files, ruleFlags, prune);
    LeewayClient client = options.client();
    ClusterFacts facts = new ClusterFacts(options.clientForQuestions(), options::remark);
    Set<Rule.Remark> warnings = new LinkedHashSet<>();
    AtomicReference<RulePlan> latest = new AtomicReference<>();
    Rounds rounds = new Rounds(dryRun, options::remark);
    rounds.run(
        client::beginPlan,
        () -> {
          List<Query> registered = client.listQueries();
          RulePlan next = new RulePlan(wanted, registered, facts);
          latest.set(next);
          warnings.addAll(next.warnings());
          return planRules(next, wanted, registered, client);
        });
    RulePlan plan = requireNonNull(latest.get());
    List<Rule.Remark> refusals = plan.refusals();
    options.print(
        Map.of("applied", !dryRun, "changes", rounds.made(), "refused", refusals),
        rounds::describe);
    applied.values().forEach(options::warnOf);
    warnings.forEach(warning -> options.remark("warning: " + warning));
    refusals.forEach(refusal -> options.remark(refusal.toString()));
    if (wanted.rules().isEmpty()) {
      options.remark("warning: there are no rules in " + files);
    } else if (!refusals.isEmpty()) {
      options.remark(
          "%d of %d rules cannot run. Any earlier version of them stays"
              .formatted(refusals.size(), plan.size()));
    }
    return refusals.isEmpty();
  }

  private int watchApplied() throws InterruptedException {
    WatchCommand watcher = new WatchCommand();
    watcher.ids = List.copyOf(applied.keySet());
    watcher.options = options;
    return watcher.call();
  }

  private static Manifest read(Path file) throws IOException {
    try {
      return Manifest.parse(Files.readString(file));
    } catch (IllegalArgumentException e) {
      throw new CommandFailure(Exit.BAD_INPUT, file + ": " + e.getMessage());
    }
  }

  private void planMetrics(Manifest manifest, LeewayClient client) {
    Map<String, Metric> metrics = new HashMap<>();
    client.listMetrics().forEach(metric -> metrics.put(metric.name(), metric));
    for (Metric wanted : manifest.metrics()) {
      listed.add(new PendingWrite("metric", wanted.name()));
      Metric old = metrics.put(wanted.name(), wanted);
      if (!wanted.equals(old)) {
        steps.put(
            new Change("metric", wanted.name(), old == null ? null : spell(old), spell(wanted)),
            plan -> plan.putMetric(wanted));
      }
    }
  }

  /** Texts are compared in their canonical spelling, which is how the cluster lists them. */
  private void planQueries(
      Map<String, Manifest.Entry> queries, List<Query> all, LeewayClient client) {
    applied.clear();
    checks.clear();
    List<String> undeclared =
        steps.keySet().stream().filter(step -> step.before() == null).map(Change::name).toList();
    Map<String, Query> registered = new TreeMap<>();
    all.forEach(query -> registered.put(query.id(), query));
    queries.forEach(
        (id, entry) -> {
          listed.add(new PendingWrite("query", id));
          Query old = registered.get(id);
          String text = entry.query().toString();
          Metadata metadata = entry.metadata();
          String wanted = spell(text, metadata);
          if (old != null && text.equals(old.query()) && metadata.equals(metadataOf(old))) {
            applied.put(id, old);
          } else {
            Change change =
                new Change(
                    "query", id, old == null ? null : spell(old.query(), metadataOf(old)), wanted);
            // The cluster would take a metric that is yet to be declared for an exporter's.
            if (Collections.disjoint(entry.query().expression().metrics(), undeclared)) {
              checks.put(
                  change,
                  () -> client.checkQuery(id, text, metadata.labels(), metadata.annotations()));
            }
            steps.put(
                change,
                plan ->
                    applied.put(
                        id, plan.putQuery(id, text, metadata.labels(), metadata.annotations())));
          }
        });
  }

  private void planDeletions(
      List<Query> pruned,
      List<Query> registered,
      Map<String, Manifest.Entry> wanted,
      LeewayClient client) {
    if (!pruned.isEmpty()) {
      for (String loss : PruneLosses.of(pruned, registered, wanted, client.countOpenPages())) {
        if (!force) {
          throw new CommandFailure(
              Exit.CONFLICT,
              loss
                  + ". If the file was cut short, apply the whole one; if you mean it, add --force");
        } else if (warnedOf.add(loss)) {
          options.remark("warning: " + loss);
        }
      }
    }
    pruned.forEach(old -> steps.put(deletionOf(old), plan -> plan.deleteQuery(old.id())));
  }

  private static Change deletionOf(Query query) {
    return new Change("query", query.id(), query.query(), null);
  }

  /** These come last, after the queries that used them have been changed or deleted. */
  private void planMetricDeletions(Manifest manifest, List<Query> registered, LeewayClient client) {
    List<String> wanted = manifest.metrics().stream().map(Metric::name).toList();
    List<Metric> strays =
        client.listMetrics().stream().filter(old -> !wanted.contains(old.name())).toList();
    refuseIfCutShort(files.get(0).toString(), "metrics", wanted.size(), strays.size());
    Map<String, String> remaining = new TreeMap<>();
    registered.stream()
        .filter(query -> !query.id().startsWith(StandingQuery.RANKING_PREFIX))
        .filter(query -> !steps.containsKey(deletionOf(query)))
        .forEach(query -> remaining.put(query.id(), query.query()));
    manifest.queries().forEach((id, entry) -> remaining.put(id, entry.query().toString()));
    remaining.forEach((id, text) -> refuseIfItUses(strays, id, text));
    for (Metric old : strays) {
      steps.put(
          new Change("metric", old.name(), spell(old), null),
          plan -> plan.deleteMetric(old.name()));
    }
  }

  private static void refuseIfItUses(List<Metric> pruned, String id, String text) {
    List<String> used = io.leeway.model.query.Query.parseStored(text).expression().metrics();
    for (Metric metric : pruned) {
      if (used.contains(metric.name())) {
        throw new CommandFailure(
            Exit.CONFLICT,
            "the metric %s would be deleted, but the query %s uses it. Nothing was changed"
                .formatted(metric.name(), id));
      }
    }
  }

  /** A template or a copy that fails leaves a file empty, or with only its beginning. */
  private void refuseIfCutShort(String file, String kind, long inFile, long lost) {
    if (force || lost == 0) {
      return;
    }
    String advice = "Nothing was changed; if you mean it, add --force";
    if (inFile == 0) {
      throw new CommandFailure(
          Exit.BAD_INPUT,
          "%s has no %s, so all %d would be deleted. %s".formatted(file, kind, lost, advice));
    } else if (lost > 1 && lost >= inFile) {
      throw new CommandFailure(
          Exit.BAD_INPUT,
          "%d %s would be deleted, and %s has only %d, as if it were cut short. %s"
              .formatted(lost, kind, file, inFile, advice));
    }
  }

  private static Metadata metadataOf(Query query) {
    return Metadata.of(query.labels(), query.annotations());
  }

  /** A rule's source is left out, since it would only repeat the query. */
  private static String spell(String query, Metadata metadata) {
    Map<String, String> annotations = new TreeMap<>(metadata.annotations());
    annotations.remove(Metadata.RULE_SOURCE);
    String labels = metadata.labels().isEmpty() ? "" : ", labels " + metadata.labels();
    return query + labels + (annotations.isEmpty() ? "" : ", annotations " + annotations);
  }

  private static String spell(Metric metric) {
    return "%s to %s%s, in steps of %s"
        .formatted(
            AnswerText.number(metric.min()),
            AnswerText.number(metric.max()),
            metric.unit().isEmpty() ? "" : " " + metric.unit(),
            AnswerText.number(metric.resolution()));
  }
}
