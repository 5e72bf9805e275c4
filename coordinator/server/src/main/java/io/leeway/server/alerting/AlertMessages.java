package io.leeway.server.alerting;

import io.leeway.catalog.state.Episode;
import io.leeway.catalog.state.StandingQuery;
import io.leeway.coordinator.answer.Answer;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.model.query.Schema;
import io.leeway.protocol.number.Range;
import io.leeway.server.series.ExportedLabels;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gives alerts their labels and annotations. */
final class AlertMessages {
  static final String SERVERS = "servers";
  static final String WAITING_FOR = "waiting_for";

  private static final String UNKNOWN = "LeewayAlertUnknown";
  private static final String COORDINATOR_CANNOT_DECIDE = "LeewayCoordinatorCannotDecide";
  private static final String WITHHELD = "LeewayAlertsWithheld";
  private static final String EXPRESSION = "expression";
  private static final String MISSING = "missing";
  private static final String MORE = "...";
  private static final int DIGITS = 4;
  private static final int MAX_MISSING_NAMED = 20;

  /** For each annotation. A template could otherwise repeat a long label hundreds of times. */
  private static final int MAX_CHARACTERS_FILLED_IN = 2_000;

  /** A pipeline after the variable, as in Prometheus's templates, is accepted and ignored. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile("\\{\\{\\s*\\$(?:(value|servers)|labels\\.(\\w+))\\s*(?:\\|[^{}]*)?}}");

  private final Map<String, String> clusterLabels;

  AlertMessages(Map<String, String> clusterLabels) {
    this.clusterLabels = clusterLabels;
  }

  /**
   * The labels that identify the alert win over the query's own. A group's label that has the name
   * of any of those is renamed, so a server can neither change one nor make two groups one alert.
   */
  Map<String, String> labels(StandingQuery query, Map<String, String> group) {
    Map<String, String> labels = new TreeMap<>();
    labels.put(AlertmanagerAlert.NAME_LABEL, query.id());
    labels.putAll(query.metadata().labels());
    labels.put(AlertmanagerAlert.QUERY_LABEL, query.id());
    labels.putAll(clusterLabels);
    labels.putAll(ExportedLabels.of(group, labels.keySet()));
    return labels;
  }

  /** Those of an alert's labels that come from its group. */
  Map<String, String> groupLabels(StandingQuery query, Map<String, String> group) {
    return ExportedLabels.of(group, labels(query, Map.of()).keySet());
  }

  /** The group whose page has these labels, or null if they are not the query's present ones. */
  @Nullable SortedMap<String, String> groupOf(StandingQuery query, Map<String, String> ofPage) {
    Set<String> reserved = labels(query, Map.of()).keySet();
    Map<String, String> exported = new TreeMap<>(ofPage);
    exported.keySet().removeAll(reserved);
    SortedMap<String, String> group = ExportedLabels.undo(exported, reserved);
    return labels(query, group).equals(ofPage) ? group : null;
  }

  /** Whether an alert says that something cannot be decided, and not that a condition holds. */
  static boolean isLeewaysOwn(AlertmanagerAlert alert) {
    String name = alert.labels().get(AlertmanagerAlert.NAME_LABEL);
    return UNKNOWN.equals(name) || COORDINATOR_CANNOT_DECIDE.equals(name);
  }

  /**
   * Whether an operator has changed the query's expression, condition or tolerance since the alert
   * was last found firing.
   */
  static boolean isOfAnotherQuestion(AlertmanagerAlert alert, StandingQuery query) {
    String text = alert.annotations().get(EXPRESSION);
    if (text == null
        || query.metadata().annotations().containsKey(EXPRESSION)
        || text.equals(query.query().toString())) {
      return false;
    }
    try {
      Schema schema = query.query().expression().schema();
      return !Query.parseStored(text).withSchema(schema).asksTheSameAs(query.query());
    } catch (QuerySyntaxException ofOtherMetrics) {
      return true;
    }
  }

  /** The servers that an alert names as at fault. */
  static List<String> serversOf(AlertmanagerAlert alert) {
    String servers = alert.annotations().get(SERVERS);
    return servers == null ? List.of() : List.of(servers.split(", "));
  }

  /** The members that an alert names as missing when it was last found firing. */
  static Set<String> missingOf(AlertmanagerAlert alert) {
    String missing = alert.annotations().getOrDefault(MISSING, "");
    return Set.copyOf(List.of(missing.replaceFirst("^\\d+ of \\d+: ", "").split(", ")));
  }

  /** The same page, saying which missing members hold its episode open. */
  static AlertmanagerAlert waitingFor(AlertmanagerAlert page, Stream<String> holders) {
    List<String> named = new ArrayList<>(holders.limit(MAX_MISSING_NAMED + 1).sorted().toList());
    if (named.size() > MAX_MISSING_NAMED) {
      named.set(MAX_MISSING_NAMED, MORE);
    }
    return page.annotated(WAITING_FOR, String.join(", ", named));
  }

  /** It keeps the query's labels, so that it reaches the same people. */
  Map<String, String> unknownLabels(StandingQuery query) {
    Map<String, String> labels = labels(query, Map.of());
    labels.put(AlertmanagerAlert.NAME_LABEL, UNKNOWN);
    return labels;
  }

  Map<String, String> coordinatorLabels(String coordinator) {
    Map<String, String> labels = new HashMap<>(clusterLabels);
    labels.put(AlertmanagerAlert.NAME_LABEL, COORDINATOR_CANNOT_DECIDE);
    labels.put("coordinator", coordinator);
    return labels;
  }

  AlertmanagerAlert firingAlert(
      StandingQuery query, Answer.Group group, List<String> servers, Instant from, Instant until) {
    return page(query, group.labels(), factsOf(query, group.result()), servers, from, until);
  }

  /** The page of an open episode whose alert is not known to be firing now, and so has no value. */
  AlertmanagerAlert openAlert(StandingQuery query, Episode episode, Instant until) {
    Map<String, String> facts = new HashMap<>(Map.of(EXPRESSION, query.query().toString()));
    List<String> servers = Stream.ofNullable(episode.group().get(Schema.INSTANCE)).toList();
    Instant from = AlertSnapshot.instantOf(episode.firedUs());
    return page(query, episode.group(), facts, servers, from, until);
  }

  private AlertmanagerAlert page(
      StandingQuery query,
      Map<String, String> group,
      Map<String, String> facts,
      List<String> servers,
      Instant from,
      Instant until) {
    Map<String, String> labels = labels(query, group);
    if (!servers.isEmpty()) {
      facts.put(SERVERS, String.join(", ", servers));
    }
    Map<String, String> annotations = new HashMap<>(facts);
    query
        .metadata()
        .annotations()
        .forEach((name, template) -> annotations.put(name, expand(template, facts, labels)));
    return new AlertmanagerAlert(labels, annotations, from, until);
  }

  AlertmanagerAlert unknownAlert(StandingQuery query, Result result, Instant from, Instant until) {
    Map<String, String> annotations = factsOf(query, result);
    String reason =
        result.reason() == null ? "" : ": " + result.reason().name().toLowerCase(Locale.ROOT);
    annotations.put(
        "summary", "Leeway cannot tell whether %s is firing%s".formatted(query.id(), reason));
    return new AlertmanagerAlert(unknownLabels(query), annotations, from, until);
  }

  AlertmanagerAlert coordinatorAlert(AlertSnapshot snapshot, int undecided, Instant until) {
    String summary =
        "The coordinator %s cannot decide %s of the alerts, because %s"
            .formatted(
                snapshot.coordinator(),
                snapshot.hasCatalog() ? undecided : "any",
                snapshot.problem());
    return new AlertmanagerAlert(
        coordinatorLabels(snapshot.coordinator()),
        Map.of("summary", summary),
        snapshot.now(),
        until);
  }

  /** No coordinator ends it, since one that knows less would. It lapses when none renews it. */
  AlertmanagerAlert withheldAlert(String owner, long queries, Instant from, Instant until) {
    Map<String, String> labels = new HashMap<>(clusterLabels);
    labels.put(AlertmanagerAlert.NAME_LABEL, WITHHELD);
    labels.put("token", owner.isEmpty() ? "(none)" : owner);
    String summary =
        "%d of this token's queries are firing and are not sent, because it has too many alerts"
            .formatted(queries);
    return new AlertmanagerAlert(labels, Map.of("summary", summary), from, until);
  }

  private static Map<String, String> factsOf(StandingQuery query, Result result) {
    Map<String, String> facts = new HashMap<>();
    facts.put(EXPRESSION, query.query().toString());
    boolean onReported =
        result.alertDecision() != null && result.alertDecision().basis() == Basis.REPORTED;
    Range value = onReported ? result.reported() : result.range();
    if (value != null) {
      facts.put("value", spell(value) + (onReported ? " over the servers that reported" : ""));
    }
    if (result.missing() > 0) {
      List<String> named = result.missingSources().stream().limit(MAX_MISSING_NAMED).toList();
      String more = named.size() < result.missing() ? ", " + MORE : "";
      facts.put(
          MISSING,
          "%d of %d: %s%s"
              .formatted(result.missing(), result.members(), String.join(", ", named), more));
    }
    return facts;
  }

  /** A placeholder is left empty if there is no such label, or no room for its value. */
  private static String expand(
      String template, Map<String, String> facts, Map<String, String> labels) {
    int longest = template.length() + MAX_CHARACTERS_FILLED_IN;
    StringBuilder expanded = new StringBuilder();
    Matcher found = PLACEHOLDER.matcher(template);
    while (found.find()) {
      String text = found.group(1) != null ? facts.get(found.group(1)) : labels.get(found.group(2));
      found.appendReplacement(expanded, "");
      expanded.append(text != null && expanded.length() + text.length() <= longest ? text : "");
    }
    return found.appendTail(expanded).toString();
  }

  /** Rounded outwards, so that it still holds the true value. */
  private static String spell(Range range) {
    String lo = spell(range.lo(), RoundingMode.FLOOR);
    String hi = spell(range.hi(), RoundingMode.CEILING);
    return lo.equals(hi) ? lo : lo + " to " + hi;
  }

  private static String spell(double number, RoundingMode rounding) {
    if (Double.isInfinite(number)) {
      return Double.toString(number);
    }
    BigDecimal rounded = BigDecimal.valueOf(number).round(new MathContext(DIGITS, rounding));
    return rounded.stripTrailingZeros().toPlainString();
  }
}
