package io.leeway.server.alerting;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.catalog.state.Page;
import io.leeway.model.query.Metadata;
import io.leeway.model.template.Template;
import io.leeway.protocol.time.CatalogTimes;
import io.leeway.server.alerting.PageFacts.Facts;
import io.leeway.server.series.ExportedLabels;
import io.leeway.server.series.LabelOrder;
import java.net.URLEncoder;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Gives alerts their labels, their annotations and their links. */
final class AlertMessages {
  private static final String WITHHELD = "LeewayAlertsWithheld";
  private static final String NUMBER_LABEL = "leeway_page";

  private static final String QUERY_PATH = "#/queries/";
  private static final int MAX_CHARACTERS_REMEMBERED = 10_000_000;

  private final Map<String, String> clusterLabels;
  private final Supplier<String> console;

  private final int hashOfLabels;

  /**
   * Labels are needed at every look, so a rule's are filled in once: by their templates, and then
   * by series.
   */
  private final Map<Map<String, String>, Map<Map<String, String>, Map<String, String>>> filledIn =
      LabelOrder.newMap();

  private int charactersRemembered;

  AlertMessages(Map<String, String> clusterLabels, Supplier<String> consoleUrl) {
    this.clusterLabels = clusterLabels;
    this.console = consoleUrl;
    this.hashOfLabels = new TreeMap<>(clusterLabels).toString().hashCode();
  }

  /**
   * The labels that identify the alert win over the query's own, though a rule's win over the
   * cluster's, as in Prometheus. A group's label that has the name of any of those is renamed, so a
   * server can neither change one nor make two groups one alert.
   */
  Map<String, String> labels(String query, Metadata metadata, Page page) {
    return labels(query, metadata, page, /* ruleWins= */ true);
  }

  /**
   * Returns the labels under which protocol version 9 posted a page, where the cluster's won over a
   * rule's.
   */
  Map<String, String> labelsBeforeUpgrade(String query, Metadata metadata, Page page) {
    return labels(query, metadata, page, /* ruleWins= */ false);
  }

  private Map<String, String> labels(String query, Metadata metadata, Page page, boolean ruleWins) {
    Map<String, String> series = seriesOf(metadata, page);
    Map<String, String> labels = new TreeMap<>(metadata.labels());
    Map<String, String> ofCluster = new TreeMap<>(clusterLabels);
    if (metadata.isOfRuleFile()) {
      labels.putAll(labelsOfRule(metadata, series));
      labels.values().removeIf(value -> !ruleWins && value.isEmpty());
      series.entrySet().removeAll(labels.entrySet());
      ofCluster.keySet().removeIf(name -> ruleWins && !labels.getOrDefault(name, "").isEmpty());
    }
    labels.putIfAbsent(AlertmanagerAlert.NAME_LABEL, query);
    labels.put(AlertmanagerAlert.QUERY_LABEL, query);
    labels.putAll(ofCluster);
    labels.put(NUMBER_LABEL, Integer.toString(page.number()));
    labels.putAll(
        page.group().equals(Page.OVERFLOW)
            ? Map.of(AlertmanagerAlert.NAME_LABEL, WITHHELD)
            : ExportedLabels.of(series, labels.keySet()));
    labels.remove(NUMBER_LABEL, "0");
    labels.values().removeIf(String::isEmpty);
    return labels;
  }

  AlertmanagerAlert page(
      String query, Metadata metadata, Page page, Facts facts, AlertSnapshot snapshot) {
    Map<String, String> labels = labels(query, metadata, page);
    return new AlertmanagerAlert(
            labels,
            facts,
            () -> annotations(query, metadata, page, labels, facts),
            console.get()
                + pagePathIn(snapshot)
                + URLEncoder.encode(query, UTF_8).replace("+", "%20"),
            snapshot.pastInstantOf(page.sinceUs()),
            snapshot.now().plus(CatalogTimes.PAGE_VALIDITY_US, ChronoUnit.MICROS))
        .of(page);
  }

  /** A page's link has this after the console's address. The console ignores its parameter. */
  private String pagePathIn(AlertSnapshot snapshot) {
    return "/?cluster="
        + Integer.toHexString(hashOfLabels)
        + Long.toHexString(snapshot.cluster())
        + QUERY_PATH;
  }

  /** Returns whether an alert is a page of this cluster, or of one that has its labels and more. */
  boolean mayBePage(AlertmanagerAlert held) {
    return !held.query().isEmpty()
        && held.link().contains(QUERY_PATH)
        && held.labels().entrySet().containsAll(clusterLabels.entrySet());
  }

  /**
   * Returns whether a page was sent under this cluster's name and exactly its labels, and links to
   * its console or to one of these addresses. An address alone may be another cluster's too, as
   * loopback is.
   */
  boolean isOwnPage(AlertmanagerAlert held, Set<String> addresses, AlertSnapshot snapshot) {
    String pagePath = pagePathIn(snapshot);
    return held.link().startsWith(console.get() + pagePath)
        || addresses.stream().anyMatch(at -> held.link().contains("://" + at + pagePath));
  }

  /** Returns one of Leeway's own alerts. */
  AlertmanagerAlert own(
      Map<String, String> labels, Map<String, String> annotations, Instant from, Instant until) {
    Map<String, String> all = new TreeMap<>(clusterLabels);
    all.putAll(labels);
    return new AlertmanagerAlert(
        all, new Facts(annotations, Double.NaN), Map::of, console.get() + "/#/alerts", from, until);
  }

  private Map<String, String> annotations(
      String query, Metadata metadata, Page page, Map<String, String> labels, Facts facts) {
    if (page.group().equals(Page.OVERFLOW)) {
      return Map.of(
          "summary",
          "Some groups of %s have fired, and have no pages of their own".formatted(query));
    }
    Map<String, String> templates = metadata.annotationsToSend();
    return expand(templates, metadata.isOfRuleFile() ? seriesOf(metadata, page) : labels, facts);
  }

  private synchronized Map<String, String> labelsOfRule(Metadata rule, Map<String, String> series) {
    if (rule.labels().values().stream().noneMatch(Template::hasActions)) {
      return rule.labels();
    } else if (charactersRemembered > MAX_CHARACTERS_REMEMBERED) {
      filledIn.clear();
      charactersRemembered = 0;
    }
    return filledIn
        .computeIfAbsent(rule.labels(), first -> LabelOrder.newMap())
        .computeIfAbsent(
            new TreeMap<>(series),
            first -> {
              Map<String, String> labels = expand(rule.labels(), series, Facts.NONE);
              charactersRemembered += labels.toString().length() + series.toString().length();
              return labels;
            });
  }

  /** To Prometheus, and so to a rule, an empty label is no label. */
  private static Map<String, String> seriesOf(Metadata metadata, Page page) {
    Map<String, String> series = new TreeMap<>(page.serverLabels());
    series.putAll(page.group());
    series.values().removeAll(metadata.isOfRuleFile() ? Set.of("") : Set.of());
    return series;
  }

  private Map<String, String> expand(
      Map<String, String> templates, Map<String, String> labels, Facts facts) {
    String servers = facts.annotations().getOrDefault(PageFacts.SERVERS, "");
    Template.Data data =
        new Template.Data(labels, facts.value(), servers, clusterLabels, console.get());
    Map<String, String> expanded = new TreeMap<>(templates);
    expanded.replaceAll((name, template) -> Template.expand(template, data));
    return expanded;
  }
}
