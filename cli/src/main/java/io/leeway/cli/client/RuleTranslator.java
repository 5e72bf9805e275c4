package io.leeway.cli.client;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;

import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Liveness;
import io.leeway.model.query.Metadata;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.model.query.RecordedRules;
import io.leeway.model.query.ResultForm;
import io.leeway.model.query.Syntax;
import io.leeway.model.template.Template;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Makes the query that means what a rule does in Prometheus. */
final class RuleTranslator {
  private static final String BOUND_OF_RECORDS = "1%";

  /** This has no series, so the recording rule that it stands in for has no value. */
  static final String PLACEHOLDER = "sum(leeway_refused_rule) within 1%";

  /** Prometheus makes these itself, so only a server that reads a Prometheus can have them. */
  private static final Set<String> OF_PROMETHEUS =
      Set.of(
          "ALERTS_FOR_STATE",
          "scrape_body_size_bytes",
          "scrape_duration_seconds",
          "scrape_sample_limit",
          "scrape_samples_post_metric_relabeling",
          "scrape_samples_scraped",
          "scrape_series_added",
          "scrape_timeout_seconds");

  private static final Pattern TIME = Pattern.compile("(\\d+(ms|[smhdwy]))+");
  private static final Pattern READS_VALUE = Pattern.compile("\\{\\{[^}]*(\\$value|\\.Value)\\b");

  private final RecordedRules recorded;

  /** The same rules, as they are read once servers give series of every recorded name. */
  private final RecordedRules shadowed;

  private final Predicate<String> isExported;
  private final Map<String, String> recordedElsewhere;
  private final Map<String, List<Rule>> recordsByName;
  private final List<Rule.Remark> warnings = new ArrayList<>();
  private final Set<String> filesWithLongRates = new HashSet<>();

  /**
   * Takes all the rules that are known, the files of the other recorded names, and tests of whether
   * servers give series of a name and whether it is declared.
   */
  RuleTranslator(
      Stream<Rule> rules,
      Map<String, String> recordedElsewhere,
      Predicate<String> isExported,
      Predicate<String> isDeclared) {
    this.isExported = isExported;
    this.recorded = new RecordedRules(isExported, isDeclared);
    this.shadowed = new RecordedRules(any -> true, isDeclared);
    this.recordedElsewhere = recordedElsewhere;
    // The order makes a reader's text the same, whichever files are applied together.
    this.recordsByName =
        rules
            .filter(rule -> !rule.isAlert())
            .sorted(comparing(rule -> rule.labels() + canonical(rule.expression())))
            .collect(groupingBy(Rule::name));
    for (Rule rule : recordsByName.values().stream().flatMap(List::stream).toList()) {
      recorded.add(rule.name(), rule.expression(), rule.labels(), intervalOf(rule));
      shadowed.add(rule.name(), rule.expression(), rule.labels(), intervalOf(rule));
    }
  }

  /** Returns the names that a rule reads, by itself or through recording rules. */
  Set<String> namesReadBy(Rule rule) {
    return recorded.namesReadBy(rule.expression());
  }

  boolean records(String name) {
    return recordsByName.containsKey(name);
  }

  List<Rule.Remark> warnings() {
    return warnings;
  }

  /** Throws {@link IllegalArgumentException}, which says why the rule cannot run. */
  Manifest.Entry translate(Rule rule) {
    if (!rule.unknownKeys().isEmpty()) {
      throw new IllegalArgumentException(
          "such a rule has no key \"%s\"".formatted(rule.unknownKeys().get(0)));
    } else if (rule.expression().isBlank()) {
      throw new IllegalArgumentException("give its expr");
    }
    for (String name : namesReadBy(rule)) {
      if (recordedElsewhere.containsKey(name)) {
        // A recorded name has no series, so a rule that still read one could never fire.
        throw new IllegalArgumentException(
            "%s is recorded by %s; apply both files together"
                .formatted(name, recordedElsewhere.get(name)));
      } else if (OF_PROMETHEUS.contains(name) && !records(name) && !isExported.test(name)) {
        throw new IllegalArgumentException(
            "Prometheus makes %s itself, and Leeway has no such series".formatted(name));
      }
    }
    try {
      return new Manifest.Entry(
          queryOf(rule), withSource(metadataOf(rule), sourceOf(rule).toJson()));
    } catch (QuerySyntaxException e) {
      // The column is of a text that the user has not seen.
      throw new IllegalArgumentException(e.problem(), e);
    }
  }

  /** Returns a rule's query with its long rates left to the agents, or null if that cannot run. */
  @Nullable Query onAgents(Rule rule) {
    try {
      return queryOf(rule, /* rewritesRates= */ false);
    } catch (QuerySyntaxException refused) {
      return null;
    }
  }

  /** A rule that cannot run with windows in place of its long rates leaves those to the agents. */
  private Query queryOf(Rule rule) {
    try {
      Query query = queryOf(rule, /* rewritesRates= */ true);
      if (recorded.hasLongRates(rule.expression(), intervalOf(rule))
          && filesWithLongRates.add(rule.fileName())) {
        warnings.add(
            rule.remark(
                "this and the file's other sums of rates over more than 15m are taken as windows over answers, which start empty, and keep what servers gave before they left"));
      }
      return query;
    } catch (QuerySyntaxException refused) {
      return queryOf(rule, /* rewritesRates= */ false);
    }
  }

  private Query queryOf(Rule rule, boolean rewritesRates) {
    Function<RecordedRules, Syntax> writtenOut =
        rules ->
            rules.writtenOut(
                rule.expression(),
                rule.isAlert() ? Collections.emptySortedMap() : rule.labels(),
                intervalOf(rule),
                rewritesRates);
    Syntax syntax = writtenOut.apply(recorded);
    Query query =
        (rule.isAlert() ? alertOf(rule, syntax) : recordOf(rule, syntax))
            .withRecorded(recorded.recordedNamesOf(rule.expression()));
    return query.recorded().isEmpty()
        ? query
        : withFallback(query, rule, () -> writtenOut.apply(shadowed));
  }

  private static Duration intervalOf(Rule rule) {
    return RecordedRules.intervalOf(rule.interval());
  }

  /** Returns what keeps the source of a recording rule that cannot run, for other files to read. */
  Manifest.Entry standInFor(Rule record, String query) {
    return new Manifest.Entry(
        Query.parse(query), withSource(metadataOf(record), sourceOf(record).toJson()));
  }

  /** A reader whose fallback cannot run has none, and stops while servers give its names. */
  private static Query withFallback(Query query, Rule rule, Supplier<Syntax> shadowing) {
    try {
      Syntax both = shadowing.get();
      boolean wouldPage = !rule.isAlert() && Query.parse(both + " within 1").alert() != null;
      String text = wouldPage ? "(" + both + ") * 1" : both.toString();
      return Query.parse(query.withFallback(new Query.Fallback(text, null)).toString());
    } catch (QuerySyntaxException refused) {
      return query;
    }
  }

  private Query alertOf(Rule rule, Syntax syntax) {
    RuleFlags flags = rule.flags();
    boolean countsSilence = Liveness.saysTargetIsDown(syntax);
    Query query =
        Query.parse(
            "%s for %s keep_firing_for %s %s %s tolerate %s allow partial windows, no series"
                .formatted(
                    syntax,
                    timeOf(rule.forTime()),
                    timeOf(rule.keepTime()),
                    countsSilence ? "or silent" : "",
                    flags.bound == null ? "" : "within " + flags.bound,
                    flags.tolerance));
    if (Liveness.looksForReboots(syntax)) {
      warnings.add(
          rule.remark(
              "a reboot leaves it unknown, unless it takes changes of node_boot_time_seconds and agents have a disk that outlasts it; time() - node_boot_time_seconds < 600 would fire"));
    }
    boolean isOfUp =
        query.expression().metrics().equals(List.of(Liveness.UP))
            || syntax.partsAtAnyTime().anyMatch(Liveness::saysTargetIsDown);
    if (countsSilence || !isOfUp) {
      return query;
    } else if (isMetByOneServer(query, syntax)) {
      // A tolerance would call it clear while a server is dead, which is what it is there to find.
      warnings.add(rule.remark("a silent server leaves it unknown; a plain up == 0 would fire"));
      return query.withoutTolerance();
    }
    return query;
  }

  private static boolean isMetByOneServer(Query alert, Syntax syntax) {
    return alert.isMetByOneMember()
        || ResultForm.keepsInstance(alert.expression())
        || syntax
            .partsAtAnyTime()
            .anyMatch(part -> part instanceof Syntax.Reduce it && it.aggregate() == Aggregate.MIN);
  }

  private static Query recordOf(Rule rule, Syntax syntax) {
    RuleFlags flags = rule.flags();
    String clauses =
        " within %s tolerate %s allow partial windows"
            .formatted(flags.bound == null ? BOUND_OF_RECORDS : flags.bound, flags.tolerance);
    Query query = Query.parse(syntax + clauses);
    // A comparison would be an alert, and a recording rule must page nobody.
    return query.alert() == null ? query : Query.parse("(" + syntax + ") * 1" + clauses);
  }

  private RuleSource sourceOf(Rule rule) {
    SortedMap<String, SortedSet<String>> reads = new TreeMap<>();
    for (String name : namesReadBy(rule)) {
      for (Rule record : recordsByName.getOrDefault(name, List.of())) {
        reads.computeIfAbsent(record.fileName(), first -> new TreeSet<>()).add(name);
      }
    }
    return new RuleSource(
        canonical(rule.expression()),
        rule.isAlert() ? Collections.emptySortedMap() : rule.labels(),
        rule.forTime(),
        rule.keepTime(),
        rule.interval(),
        requireNonNullElse(rule.flags().bound, ""),
        rule.flags().tolerance,
        reads,
        namesReadBy(rule).stream().filter(this::records).filter(isExported).toList());
  }

  /** A rule with no room for its source still runs, and is applied together with what it reads. */
  static Metadata withSource(Metadata metadata, String source) {
    Map<String, String> annotations = new TreeMap<>(metadata.annotations());
    annotations.put(Metadata.RULE_SOURCE, source);
    try {
      return Metadata.of(metadata.labels(), annotations);
    } catch (IllegalArgumentException tooLong) {
      return metadata;
    }
  }

  static String canonical(String expression) {
    try {
      return Syntax.parse(expression).toString();
    } catch (QuerySyntaxException refusedWithItsRule) {
      return expression;
    }
  }

  static List<String> selectorsOf(String expression) {
    try {
      return Syntax.parse(expression)
          .partsAtAnyTime()
          .flatMap(
              part ->
                  part instanceof Syntax.Series it
                      ? Stream.of(it.metric() + it.selector())
                      : Stream.<String>empty())
          .distinct()
          .sorted()
          .toList();
    } catch (QuerySyntaxException refusedWithItsRule) {
      return List.of(expression);
    }
  }

  private Metadata metadataOf(Rule rule) {

    Map<String, String> annotations = new TreeMap<>(rule.annotations());
    if (rule.isAlert()) {
      if (rule.labels().containsKey("query")) {
        warnings.add(rule.remark("the label query is replaced by the rule's id; rename it"));
      }
      rule.labels()
          .forEach(
              (name, text) -> {
                if (READS_VALUE.matcher(text).find()) {
                  throw new IllegalArgumentException(
                      "the label %s reads $value, but a page's labels cannot change; make it an annotation"
                          .formatted(name));
                }
                checkTemplate(rule, name, text);
              });
      annotations.forEach((name, text) -> checkTemplate(rule, name, text));
    }
    annotations.put(Metadata.RULE_FILE, rule.fileName());
    return Metadata.of(rule.labelsOfQuery(), annotations);
  }

  private void checkTemplate(Rule rule, String name, String text) {
    if (AlertTemplates.readsMetricName(text)) {
      warnings.add(
          rule.remark(
              "__name__ is empty in the template of %s, since the result is not of one metric"
                  .formatted(name)));
    }
    try {
      if (Template.parse(text).asksQueries()) {
        warnings.add(rule.remark("the query in the template of %s finds nothing".formatted(name)));
      }
    } catch (IllegalArgumentException e) {
      warnings.add(
          rule.remark("the template of %s is sent as it is: %s".formatted(name, e.getMessage())));
    }
  }

  private static String timeOf(String text) {
    if (text.isEmpty() || text.equals("0")) {
      return "0s";
    } else if (!TIME.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "expected a time such as 5m, but found \"%s\"".formatted(text));
    }
    return text;
  }
}
