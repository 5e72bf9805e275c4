package io.leeway.server.series;

import static java.util.Objects.requireNonNull;

import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.Reason;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Schema;
import io.leeway.model.query.Tolerance;
import io.leeway.model.work.WorkMeter;
import io.leeway.server.series.PromSelector.Value;
import io.leeway.server.series.Recall.Shown;
import io.leeway.server.series.Row.Track;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A selector of a name that rules record, and its values. As in a question, a value is the middle
 * of an interval that may be acted on.
 */
public final class RecordedSelection {
  /** The values of each series, by its labels, and what they lack. */
  public record Values(Map<Map<String, String>, List<Value>> bySeries, List<String> warnings) {}

  /**
   * A rule that records the name.
   *
   * @param labels those that it adds to its series
   * @param sinceUs when its present expression was registered
   * @param keepsServerLabel tests whether each of its series is one server's, with a label of it
   */
  public record Rule(Map<String, String> labels, long sinceUs, Predicate<String> keepsServerLabel) {
    boolean isPerServer() {
      return keepsServerLabel.test(Schema.INSTANCE);
    }
  }

  /** The fleet as it is now, since a row has no labels of servers. */
  public interface Servers {
    /** Returns a server's labels, or none for a name that no server has. */
    Map<String, String> of(String server);

    /** Returns the names of the servers that are not in maintenance. */
    Stream<String> inService();
  }

  private final String name;
  private final List<Matcher> tests;
  private final Map<String, Map<String, String>> rules = new TreeMap<>();
  private final Map<String, Rule> byId;
  private final WorkMeter meter;
  private final Servers servers;

  public RecordedSelection(PromSelector selector, Map<String, Rule> byId, Servers servers) {
    this.servers = servers;
    this.byId = byId;
    this.name = String.valueOf(selector.name());
    this.tests = selector.filter().tests();
    this.meter = selector.meter();
    byId.forEach(
        (id, rule) -> {
          if (selector.filter().mayPass(rule.labels, meter)) {
            rules.put(id, rule.labels);
          }
        });
    // To a read, no ids would mean all.
    if (rules.isEmpty()) {
      byId.forEach((id, rule) -> rules.put(id, rule.labels));
    }
  }

  public Set<String> queries() {
    return rules.keySet();
  }

  /** Returns a filter that passes at least the tracks which it selects. */
  public TrackFilter filter() {
    return new TrackFilter(
        tests.stream()
            .filter(test -> rules.values().stream().noneMatch(own -> own.containsKey(test.label())))
            .toList(),
        null,
        /* isPlain= */ true);
  }

  /**
   * Programs ignore warnings, so this throws unless all that it may select is usable, and lacks no
   * more servers than the request tolerates.
   */
  public Values evaluateAt(Recall recall, long instantUs, Tolerance tolerance) {
    Evaluation evaluation = new Evaluation(recall, Steps.only(instantUs), tolerance);
    Map<String, Shown> byRule = new HashMap<>();
    evaluation.sampling.shownFirst().forEach(shown -> byRule.put(shown.row().query(), shown));
    for (String rule : queries()) {
      Shown shown = byRule.get(rule);
      if (shown == null
          || shown.isExpired()
          || isOfEarlierRule(rule, shown)
          || shown.row().isAbridged()
          || evaluation.unusable != null
          || shown.row().unlisted().stream().anyMatch(known -> filter().mayPass(known, meter))
          || (shown.whole().actOn() == null && evaluation.bySeries.isEmpty())) {
        throw new PromSelector.NoUsableInterval(
            evaluation.unusable == null ? rule : evaluation.unusable);
      } else if (evaluation.lacksTooMany || mayLackSeries(rule, shown, evaluation, tolerance)) {
        throw PromSelector.NoUsableInterval.forMissingServers(rule);
      }
    }
    return evaluation.values();
  }

  /** A row says how many servers are missing, and not which. So any that gave nothing may be. */
  private boolean mayLackSeries(String id, Shown shown, Evaluation found, Tolerance tolerance) {
    Rule rule = requireNonNull(byId.get(id));
    Point whole = shown.whole();
    if (whole.missing() == 0) {
      return false;
    } else if (!rule.isPerServer()) {
      return found.bySeries.isEmpty() && !allows(tolerance, whole.missing(), whole.members());
    }
    Set<String> heard = new HashSet<>();
    shown.row().tracks().forEach(it -> heard.add(it.name().plainLabels().get(Schema.INSTANCE)));
    TrackFilter filter = filter();
    List<String> selected =
        servers.inService().filter(it -> filter.mayPass(keptOf(rule, it), meter)).toList();
    long unheard = selected.stream().filter(server -> !heard.contains(server)).count();
    return unheard > 0
        && !allows(tolerance, (int) Math.min(whole.missing(), unheard), selected.size());
  }

  private static boolean allows(Tolerance tolerance, int missing, int members) {
    return missing < members && tolerance.allows(missing, members);
  }

  public Values evaluate(Recall recall, Steps steps) {
    return new Evaluation(recall, steps, null).values();
  }

  /** Returns the labels of the series that it selects, whether or not they are usable. */
  public List<Map<String, String>> series(Recall recall) {
    List<Map<String, String>> all = new ArrayList<>();
    rules.forEach(
        (rule, own) ->
            recall.rows().getOrDefault(rule, List.of()).stream()
                .flatMap(row -> row.tracks().stream())
                .filter(track -> !track.isRanking() && track.points().get(0).lo() != null)
                .map(track -> labelsOf(rule, track.name()))
                .filter(this::selects)
                .forEach(all::add));
    return all;
  }

  /**
   * A row does not say which labels its rule added. An id passes from one rule to another, so an
   * earlier expression's values cannot be given the present labels.
   */
  private boolean isOfEarlierRule(String id, Shown shown) {
    Rule rule = requireNonNull(byId.get(id));
    return !rule.labels.isEmpty() && shown.row().fromUs() < rule.sinceUs;
  }

  /** Returns the labels that a rule's series have of their server. */
  private Map<String, String> keptOf(Rule rule, String server) {
    Map<String, String> labels = new TreeMap<>(servers.of(server));
    labels.keySet().removeIf(rule.keepsServerLabel.negate());
    labels.put(Schema.INSTANCE, server);
    return labels;
  }

  private Map<String, String> labelsOf(String id, TrackName part) {
    Rule rule = requireNonNull(byId.get(id));
    Map<String, String> labels = part.plainLabels();
    String server = labels.get(Schema.INSTANCE);
    if (server != null && rule.isPerServer()) {
      keptOf(rule, server).forEach(labels::putIfAbsent);
    }
    labels.putAll(rule.labels);
    labels.values().removeIf(String::isEmpty);
    labels.put(Series.NAME_LABEL, name);
    return labels;
  }

  private boolean selects(Map<String, String> labels) {
    return tests.stream()
        .allMatch(test -> test.accepts(labels.getOrDefault(test.label(), ""), meter));
  }

  private final class Evaluation {
    final Map<Map<String, String>, List<Value>> bySeries = LabelOrder.newMap();
    final Map<Map<String, String>, List<Value>> ofRule = LabelOrder.newMap();
    final Sampling sampling;

    /** A rule of which some selected series could not be acted on. */
    @Nullable String unusable;

    @Nullable String edited;
    boolean lacksSeries;
    boolean lacksSteps;
    int missing;

    /** That of an instant query, which is in addition to each rule's own. */
    final @Nullable Tolerance tolerance;

    boolean lacksTooMany;
    boolean lacksLabels;

    Evaluation(Recall recall, Steps steps, @Nullable Tolerance tolerance) {
      this.tolerance = tolerance;
      sampling = new Sampling(recall, steps, meter);
      rules.forEach(
          (rule, own) -> {
            sampling.sample(rule, track -> samplerOf(rule, track));
            ofRule.forEach((labels, values) -> bySeries.merge(labels, values, Evaluation::joined));
            ofRule.clear();
          });
    }

    /** A series may pass from one rule to another. If both have a step, the first one's stands. */
    static List<Value> joined(List<Value> first, List<Value> second) {
      Map<Long, Value> byInstant = new TreeMap<>();
      second.forEach(value -> byInstant.put(value.instantUs(), value));
      first.forEach(value -> byInstant.put(value.instantUs(), value));
      return List.copyOf(byInstant.values());
    }

    Sampling.@Nullable Sampler samplerOf(String rule, TrackName part) {
      Map<String, String> labels = labelsOf(rule, part);
      boolean isPerServer = requireNonNull(byId.get(rule)).isPerServer();
      String server = isPerServer ? labels.get(Schema.INSTANCE) : null;
      lacksLabels |= server != null && servers.of(server).isEmpty();
      boolean isSelected = selects(labels);
      if (!isSelected && !part.isWhole()) {
        return null;
      }
      return (atUs, shown, track, point) -> {
        if (isOfEarlierRule(rule, shown)) {
          edited = rule;
          return;
        }
        lacksSeries |= track.name().isWhole() && point.actOn() == null;
        if (isPerServer && part.isWhole()) {
          missing = Math.max(missing, point.missing());
        } else if (isSelected) {
          lacksTooMany |=
              !isPerServer
                  && tolerance != null
                  && point.actOn() == Basis.REPORTED
                  && !tolerance.allows(point.missing(), point.members());
          add(rule, labels, atUs, track, point);
        }
      };
    }

    /** As in PromQL, a condition has only the series of which it holds. */
    void add(String rule, Map<String, String> labels, long atUs, Track track, Point point) {
      Double middle = point.middle();
      if (point.alert() == AlertState.CLEAR) {
        return;
      } else if (point.actOn() == null || point.alert() == AlertState.UNKNOWN) {
        unusable = rule;
      }
      if (middle != null && !track.isRanking() && point.alert() != AlertState.UNKNOWN) {
        missing = Math.max(missing, point.missing());
        lacksSteps |= point.reason() == Reason.WINDOW_INCOMPLETE;
        sampling.add(ofRule.computeIfAbsent(labels, first -> new ArrayList<>()), atUs, middle);
      }
    }

    Values values() {
      List<String> own = new ArrayList<>();
      if (unusable != null || lacksSeries) {
        own.add("values that had no usable interval are left out");
      }
      if (edited != null) {
        own.add(
            ("values from before a rule with labels was changed or restored are left out;"
                    + " leeway_query_hi{query=\"%s\"} has them")
                .formatted(edited));
      }
      if (lacksLabels) {
        own.add("the series of servers that have left lack those servers' labels");
      }
      if (lacksSteps) {
        own.add("a window lacked some steps or servers; the rule's answer says for how long");
      }
      if (missing > 0) {
        own.add("up to %d servers were missing".formatted(missing));
      }
      return new Values(
          bySeries, Stream.concat(own.stream(), sampling.warnings("the means").stream()).toList());
    }
  }
}
