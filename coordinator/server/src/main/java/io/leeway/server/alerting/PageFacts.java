package io.leeway.server.alerting;

import io.leeway.catalog.state.Page;
import io.leeway.coordinator.alert.Alerts;
import io.leeway.coordinator.answer.AlertState;
import io.leeway.coordinator.answer.Basis;
import io.leeway.coordinator.answer.MissingMembers;
import io.leeway.coordinator.answer.Result;
import io.leeway.model.formula.Labels;
import io.leeway.model.query.Schema;
import io.leeway.model.query.ServerRanking;
import io.leeway.protocol.number.Range;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says what is known of one alert's pages, as the annotations that Leeway gives them. */
final class PageFacts {
  /**
   * What Leeway itself says of one page.
   *
   * @param value the number that stands for the value's interval in templates, or NaN
   */
  record Facts(Map<String, String> annotations, double value) {
    static final Facts NONE = new Facts(Map.of(), Double.NaN);
  }

  static final String SERVERS = "servers";
  static final String WAITING_FOR = "waiting_for";

  private static final String EXPRESSION = "expression";
  private static final String VALUE = "value";
  static final String MISSING = "missing";
  private static final int DIGITS = 4;
  private static final int MAX_MISSING_NAMED = MissingMembers.Unexcused.MAX_NAMES;

  private final AlertSnapshot.Entry alert;
  private final AlertSnapshot snapshot;
  private final String expression;
  private final boolean isReadInTurns;
  private final Map<Labels, Result> results;
  private final Map<Labels, Result> counts;
  private final Map<Labels, Result> rankings;

  PageFacts(AlertSnapshot.Entry alert, AlertSnapshot snapshot) {
    this.alert = alert;
    this.snapshot = snapshot;
    this.expression = alert.query().query().toString();
    this.isReadInTurns = Alerts.readsTheRestInTurns(alert.query().query(), alert.answer());
    this.results = alert.results();
    this.counts = ServerRankings.countsOf(alert.query(), snapshot);
    this.rankings = ServerRankings.rankingsOf(alert.query(), snapshot);
  }

  /** Takes the facts that the page last had, whose value stays while it is not firing. */
  Facts of(Page page, Facts before) {
    Result result = resultOf(page);
    boolean isFiring =
        result.alert() == AlertState.FIRING
            && (page.value() == null || results.containsKey(page.labels()));
    Facts firing = isFiring ? ofFiring(result) : lastKnown(page, before);
    Map<String, String> facts = new HashMap<>(firing.annotations());
    facts.put(EXPRESSION, expression);
    facts.put(SERVERS, spellServers(page));
    facts.put(WAITING_FOR, holdersOf(page, result));
    String own = page.labels().get(Schema.INSTANCE);
    facts.put(
        "silent",
        !own.isEmpty() && alert.answer().result().coverage().missing().lapsed().contains(own)
            ? own + " is silent: it is down, cut off, or its agent has stopped"
            : "");
    facts.put("groups_total", Objects.toString(groupsInAll(), ""));
    facts.values().removeIf(String::isEmpty);
    return new Facts(facts, firing.value());
  }

  static Facts ofEnded(Page page) {
    return serversOf(page).isEmpty()
        ? Facts.NONE
        : new Facts(Map.of(SERVERS, String.join(", ", serversOf(page))), Double.NaN);
  }

  private static Facts lastKnown(Page page, Facts before) {
    Range value = page.value();
    return value == null || before.annotations().containsKey(VALUE)
        ? before
        : new Facts(Map.of(VALUE, spell(value)), numberIn(value));
  }

  private static Facts ofFiring(Result result) {
    Map<String, String> facts = new HashMap<>();
    boolean onReported =
        result.alertDecision() != null
            && result.alertDecision().basis() == Basis.REPORTED
            && result.reported() != null;
    Range value = onReported ? result.reported() : result.range();
    if (value != null && !value.equals(Range.ALL)) {
      facts.put(VALUE, spell(value) + (onReported ? " over the servers that reported" : ""));
    }
    if (result.missing() > 0) {
      facts.put(MISSING, missingOf(result));
    }
    if (result.coverage().gaps().missingUs() > 0) {
      facts.put("not_seen", result.coverage().gaps().describe());
    }
    return new Facts(facts, numberIn(result.reported() == null ? value : result.reported()));
  }

  static String missingOf(Result result) {
    List<String> named = result.missingSources().stream().limit(MAX_MISSING_NAMED).toList();
    return "%d of %d: %s"
        .formatted(result.missing(), result.members(), list(named, result.missing()));
  }

  /** Returns a short number near the middle of a range, or its one finite end. */
  private static double numberIn(@Nullable Range range) {
    if (range == null || range.isOpen()) {
      return Stream.ofNullable(range)
          .flatMap(open -> Stream.of(open.lo(), open.hi()))
          .filter(Double::isFinite)
          .findFirst()
          .orElse(Double.NaN);
    }
    double middle = range.lo() / 2 + range.hi() / 2;
    for (int digits = 1; digits < MathContext.DECIMAL64.getPrecision(); digits++) {
      double rounded = BigDecimal.valueOf(middle).round(new MathContext(digits)).doubleValue();
      if (range.contains(Range.exactly(rounded))
          && Math.abs(rounded - middle) <= Math.abs(middle) / 1_000) {
        return rounded;
      }
    }
    return middle;
  }

  static List<String> serversOf(Page page) {
    String own = page.labels().get(Schema.INSTANCE);
    return own.isEmpty() ? page.servers() : List.of(own);
  }

  /**
   * Returns how many servers are at fault, or null if the list may be cut and they are not counted.
   */
  @Nullable Integer serversInAll(Page page) {
    int named = serversOf(page).size();
    Result result = resultOf(page);
    if (!page.labels().get(Schema.INSTANCE).isEmpty()) {
      return named;
    } else if (blamesTheMissing(page)) {
      return Math.max(named, result.missing());
    }
    Integer counted = valueOf(counts.get(page.labels()));
    if (counted == null) {
      return mayLackServers(page, named) ? null : Integer.valueOf(named);
    }
    long silent =
        page.servers().stream().filter(result.coverage().missing().sources()::contains).count();
    return Math.max(named, counted + (int) silent);
  }

  /** A short list need not be whole: a ranking may not have been made, or have doubtful entries. */
  private boolean mayLackServers(Page page, int named) {
    Result ranked = rankings.get(page.labels());
    if (named >= ServerRanking.SERVERS) {
      return true;
    } else if (ranked != null && ranked.range() != null) {
      return ServerRankings.mayLackSome(alert.query().query(), ranked);
    }
    return named == 0 && ServerRankings.isRankable(alert.query().query(), snapshot);
  }

  /**
   * Servers that no ranking has room to name are still spoken of, so that a template reads true.
   */
  private String spellServers(Page page) {
    if (!serversOf(page).isEmpty()) {
      return list(serversOf(page), serversInAll(page));
    }
    boolean isLeftOut = rankings.isEmpty() && ServerRankings.isFull(snapshot);
    return isLeftOut && serversInAll(page) == null ? "unnamed servers" : "";
  }

  /** Returns whether a page's servers at fault are its missing members. */
  boolean blamesTheMissing(Page page) {
    Result result = resultOf(page);
    return result.alertDecision() != null
        && ServerRankings.blamesTheMissing(alert.query().query(), result);
  }

  /** Returns for how many series the condition holds, if the answer lists only some of them. */
  @Nullable Integer groupsInAll() {
    Integer counted = ServerRankings.listsTooFew(alert) ? valueOf(counts.get(Labels.NONE)) : null;
    return counted != null && counted > alert.answer().groups().size() ? counted : null;
  }

  /** The whole answer stands in for a group that it hides. */
  private Result resultOf(Page page) {
    return results.getOrDefault(page.labels(), alert.answer().result());
  }

  /** Returns the missing members that may be holding a page open, with those at fault first. */
  private String holdersOf(Page page, Result result) {
    Set<String> missing = result.coverage().missing().sources();
    String own = page.labels().get(Schema.INSTANCE);
    if (!own.isEmpty()
        && !alert.query().query().expression().replacedLabels().contains(Schema.INSTANCE)) {
      if (missing.contains(own) || result.alert() != AlertState.UNKNOWN || isReadInTurns) {
        return missing.contains(own) ? own : "";
      }
    }
    MissingMembers.Unexcused all = result.coverage().missing().besides(page.excused());
    Stream<String> atFault =
        page.servers().stream().filter(id -> missing.contains(id) && !page.excused().contains(id));
    return list(
        Stream.concat(atFault, all.first().stream()).distinct().limit(MAX_MISSING_NAMED).toList(),
        all.count());
  }

  static String list(List<String> named, @Nullable Integer inAll) {
    String rest =
        inAll == null
            ? ", and perhaps more"
            : inAll > named.size() ? ", and %d more".formatted(inAll - named.size()) : "";
    return String.join(", ", named) + rest;
  }

  private static @Nullable Integer valueOf(@Nullable Result count) {
    Range range =
        count == null ? null : count.reported() == null ? count.range() : count.reported();
    return range == null || range.isOpen() ? null : Integer.valueOf((int) range.lo());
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
