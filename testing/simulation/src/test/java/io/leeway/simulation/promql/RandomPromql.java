package io.leeway.simulation.promql;

import io.leeway.simulation.trial.SeededRandom;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Random PromQL about a {@link RandomFleet}. Most of it is of a form that Leeway accepts and whose
 * two sides match, since a refusal or an empty result compares little.
 */
final class RandomPromql {
  private static final List<String> LABELS =
      List.of(
          "job job code code disk site site pool rack instance exported_site exported_job made"
              .split(" "));

  private static final List<String> SERVER_LABELS = List.of("site", "pool", "rack", "instance");

  /**
   * One query.
   *
   * @param ranked the operand, if the query is a topk or a bottomk
   */
  record Question(String text, @Nullable String ranked) {}

  private final SeededRandom random;

  /** Whether the present query is to name only declared gauges, which take a path of their own. */
  private boolean isOfGauges;

  RandomPromql(SeededRandom random) {
    this.random = random;
  }

  Question next() {
    int depth = random.count(0, 3);
    isOfGauges = random.of(0.1);
    if (random.of(0.1)) {
      String by = pick("", "", " by (site) ", " by (pool) ");
      String ranked =
          random.of(0.6) ? ofEachServer(depth) : overServers(depth, with(labels(), "site"));
      String ranking = pick("topk", "bottomk") + by + "(" + random.count(1, 3);
      return new Question(ranking + ", " + ranked + ")", ranked);
    }
    return new Question(
        switch (random.count(0, 13)) {
          case 0, 1 -> ofEachServer(depth);
          case 2 -> condition(ofEachServer(depth));
          case 3 -> condition(overServers(depth, labels()));
          case 4 -> {
            String count = "count" + list(" by", labels()) + " (" + counted(depth) + ")";
            yield random.of(0.5) ? count : condition(random.of(0.5) ? count : ofEachValue(count));
          }
          case 5 -> absence(depth);
          case 6 -> histogramQuantile(random.of(0.7) ? List.of() : labels());
          case 11, 12, 13 -> withOpenLabels(depth);
          default -> overServers(depth, labels());
        },
        null);
  }

  /** Some questions are put as a rule file's alerts are. */
  String clausesFor(Question question) {
    String bound = " within 5% or 0.05";
    return question.ranked() == null && random.of(0.2)
        ? " for 0s" + bound + pick("", " allow no series", " allow partial windows, no series")
        : bound;
  }

  /** An expression over several servers whose labels its text does not tell. */
  private String withOpenLabels(int depth) {
    String without = list(" without", with(labels(), "instance"));
    if (depth == 0) {
      return switch (random.count(0, 5)) {
        case 0 -> join(ofEachServer(0), operator(), scalar(0));
        case 1 -> "histogram_quantile(0.9, sum" + without + " (" + RandomFleet.HISTOGRAM + "))";
        default -> aggregate(without, ofEachServer(random.count(0, 1)));
      };
    }
    String operand = random.of(0.5) ? ofEachServer(depth - 1) : withOpenLabels(depth - 1);
    List<String> on = labels();
    return switch (random.count(0, 9)) {
      case 0 ->
          random.of(0.7)
              ? ofEachValue(withOpenLabels(depth - 1))
              : join(anything(depth - 1), " %", number());
      case 1 -> aggregate(pick(without, list(" by", on)), withOpenLabels(depth - 1));
      case 2, 3 -> manyToOne(operand, on, overServers(depth - 1, on));
      case 4 -> join(operand, setOperator() + anyMatching(on), anything(depth - 1));
      case 5 -> join(aggregate(without, operand), operator(), aggregate(without, operand));
      case 6 -> relabelled(withOpenLabels(depth - 1), label());
      case 7 ->
          join(
              pick("topk", "bottomk") + pick(without, list(" by", on)) + " (2, " + operand + ")",
              " *",
              "2");
      case 8 ->
          "round("
              + pick("stddev", "stdvar")
              + list(" by", on)
              + " ("
              + operand
              + "), 0.0009765625)";
      default -> join("c{instance=\"s0\"}", operator() + " on (job)", "up{instance=\"s1\"}");
    };
  }

  /** An expression whose series each come from one server, as a rule. */
  private String ofEachServer(int depth) {
    if (random.of(0.02)) {
      return overServers(0, labels());
    } else if (!isOfGauges && random.of(0.08)) {
      return oneToOne();
    } else if (depth == 0) {
      return random.of(0.1) ? pick("last", "max", "present") + overTime() : selector();
    }
    String operand = ofEachServer(depth - 1);
    return switch (random.count(0, 7)) {
      case 0, 1 -> ofEachValue(operand);
      case 2 ->
          random.of(0.8)
              ? relabelled(operand, label())
              : "label_join(%s, \"%s\", \"-\", \"%s\", \"%s\")"
                  .formatted(operand, label(), label(), label());
      case 3 -> aggregate(list(" by", with(labels(), "instance")), operand);
      case 4 ->
          random.of(0.9)
              ? aggregate(list(" without", labels()), operand)
              : join(operand, pick(" %", " ^"), pick("2", "0"));
      case 5 -> join(operand, setOperator() + matching(), ofEachServer(depth - 1));
      case 6 -> join(operand, operator() + matching(), ofEachServer(random.count(0, depth - 1)));
      default -> {
        List<String> on = with(labels(), "instance");
        yield random.of(0.5)
            ? manyToOne(operand, on, aggregate(list(" by", on), ofEachServer(depth - 1)))
            : manyToOne(operand, List.of("instance"), pick("info", RandomFleet.LOAD));
      }
    };
  }

  /** An expression that aggregates over servers, and has these labels as a rule. */
  private String overServers(int depth, List<String> labels) {
    String by = list(" by", labels);
    if (depth == 0) {
      String operand = ofEachServer(isOfGauges ? 0 : random.pick(List.of(0, 0, 1, 2)));
      return random.of(0.1) ? quantile(by, operand) : aggregate(by, operand);
    }
    String operand = overServers(depth - 1, labels);
    String extra = label();
    List<String> others = random.of(0.7) ? labels : labels();
    return switch (random.count(0, 14)) {
      case 0, 1 -> ofEachValue(operand);
      case 2 -> aggregate(by, overServers(depth - 1, with(labels, extra)));
      case 3 -> aggregate(" without (" + extra + ")", overServers(depth - 1, with(labels, extra)));
      case 4 -> join(operand, operator() + anyMatching(labels), overServers(depth - 1, labels));
      case 5 -> join(operand, setOperator() + anyMatching(labels), overServers(depth - 1, others));
      case 6 -> {
        List<String> on = labels.subList(0, random.count(0, labels.size()));
        yield manyToOne(operand, on, overServers(depth - 1, on));
      }
      case 7 -> relabelled(operand, extra);
      case 8 ->
          random.of(0.5)
              ? join(operand, operator(), scalar(depth - 1))
              : join(scalar(depth - 1), operator(), operand);
      case 9 -> aggregate(by, join(anything(depth - 1), " or" + anyMatching(labels), "vector(0)"));
      case 10 -> join(operand, setOperator() + anyMatching(labels), absence(depth - 1));
      case 11 -> join(operand, setOperator() + anyMatching(labels), "vector(" + scalar(0) + ")");
      case 12 -> join(operand, operator() + anyMatching(labels), ofEachServer(depth - 1));
      case 13 -> join(condition(operand), setOperator(), condition(overServers(depth - 1, others)));
      default -> histogramQuantile(labels);
    };
  }

  private String counted(int depth) {
    return random.of(0.5) ? anything(depth) : condition(anything(depth));
  }

  private String scalar(int depth) {
    return random.of(0.2) ? number() : "scalar(" + anything(depth) + ")";
  }

  private String condition(String operand) {
    return "(" + operand + ")" + comparison() + number();
  }

  private String anything(int depth) {
    return random.of(0.5) ? ofEachServer(depth) : overServers(depth, labels());
  }

  private String absence(int depth) {
    return switch (random.count(0, 3)) {
      case 0 -> "absent" + overTime();
      case 1 -> "absent(" + anything(depth) + ")";
      default -> "absent(" + selector() + ")";
    };
  }

  private String histogramQuantile(List<String> labels) {
    if (random.of(0.2)) {
      return "max%s (histogram_quantile(%s, %s%s))"
          .formatted(
              list(" by", labels),
              pick("0.1", "0.5", "0.99", "1"),
              RandomFleet.HISTOGRAM,
              matchers());
    }
    String buckets =
        buckets(random.count(0, 2), with(labels, "le"), pick("sum", "sum", "sum", "avg", "max"));
    return "histogram_quantile(" + pick("0.1", "0.5", "0.9", "0.99") + ", " + buckets + ")";
  }

  private String buckets(int depth, List<String> labels, String innermost) {
    String by = list(" by", labels);
    if (depth == 0) {
      // By the row "histograms whose buckets differ", only their sums are comparable.
      String metric = innermost.equals("sum") ? RandomFleet.HISTOGRAM : RandomFleet.FINE_HISTOGRAM;
      return innermost + by + " (" + metric + matchers() + ")";
    }
    String extra = pick("job", "job", "site", "pool", "instance");
    String alike = buckets(depth - 1, labels, innermost);
    String finer = buckets(depth - 1, with(labels, extra), innermost);
    return switch (random.count(0, 4)) {
      case 0 -> join(alike, " *", "2");
      case 1 -> join(alike, pick(" +", " or"), buckets(depth - 1, labels, innermost));
      case 2 -> "sum without (" + extra + ") (" + finer + ")";
      default -> "sum" + by + " (" + finer + ")";
    };
  }

  /** A count of a condition is left to {@link #next}, or put inside another aggregate. */
  private String aggregate(String grouping, String operand) {
    String name = pick("sum", "sum", "sum", "min", "max", "avg", "count", "count", "group");
    if (name.equals("count")) {
      String count = "count" + grouping + " (" + operand + ")";
      return random.of(0.7)
          ? "count" + grouping + " (abs(" + operand + "))"
          : pick("min", "group") + grouping + " (" + ofEachValue(count) + ")";
    }
    String aggregate = name + grouping + " (" + operand + ")";
    // By the row "rounding", Prometheus's mean may be on the wrong side of a threshold.
    return name.equals("avg") ? "round(" + aggregate + ", 0.0009765625)" : aggregate;
  }

  /** By the row "quantile", only the least and the greatest of finite values are comparable. */
  private String quantile(String grouping, String operand) {
    String finite = random.of(0.2) ? RandomFleet.LOAD : "(" + operand + ") > -1e9 < 1e9";
    return "quantile" + grouping + " (" + pick("0", "1") + ", " + finite + ")";
  }

  private String ofEachValue(String operand) {
    return switch (random.count(0, 5)) {
      case 0 ->
          pick("abs", "ceil", "floor", "round", "sgn", "sqrt", "ln", "-", "sort", "minute")
              + "("
              + operand
              + ")";
      case 1 -> pick("clamp_min", "clamp_max") + "(" + operand + ", " + number() + ")";
      case 2 -> join(number(), operator(), operand);
      case 3 -> random.of(0.3) ? "clamp(" + operand + ", 0, 2)" : condition(operand);
      default -> join(operand, operator(), number());
    };
  }

  private String relabelled(String operand, String target) {
    return "label_replace(%s, \"%s\", \"%s\", \"%s\", \"%s\")"
        .formatted(
            operand,
            target,
            pick("$1", "$1", "x", "v$1", ""),
            label(),
            pick("(.*)", "(.+)", "(x)"));
  }

  /** Matches on enough labels that each series has at most one partner. */
  private String oneToOne() {
    List<String> on = with(with(labels(), "instance"), "job");
    return random.of(0.5)
        ? join(pick("up", "c"), operator() + list(" on", on), pick("up", "c"))
        : join("b", operator() + list(" on", with(on, "code")), "a{disk=\"\"}");
  }

  private String manyToOne(String many, List<String> on, String one) {
    String matching = random.of(0.8) ? list(" on", on) : list(" ignoring", labels());
    String copied = "(" + (random.of(0.4) ? pick("disk", "site", "job", "code") : "") + ")";
    return random.of(0.7)
        ? join(many, operator() + matching + " group_left " + copied, one)
        : join(one, operator() + matching + " group_right " + copied, many);
  }

  private String matching() {
    return switch (random.count(0, 3)) {
      case 0 -> list(" on", with(with(labels(), "instance"), "job"));
      case 1 -> list(" ignoring", with(labels(), "disk"));
      case 2 -> list(" on", with(labels(), "instance"));
      default -> "";
    };
  }

  private String anyMatching(List<String> labels) {
    return pick(
        "", "", "", list(" on", labels), list(" on", labels()), list(" ignoring", labels()));
  }

  private String selector() {
    String metric =
        pick("a", "a", "a", "b", "b", "c", "up", "clash", RandomFleet.LOAD, RandomFleet.INFLIGHT);
    return (isOfGauges ? RandomFleet.LOAD : random.of(0.03) ? "nothing" : metric) + matchers();
  }

  private String overTime() {
    return "_over_time(" + selector() + "[3s])";
  }

  private String matchers() {
    List<String> matchers =
        IntStream.range(0, random.pick(List.of(0, 0, 0, 0, 1, 1, 2)))
            .mapToObj(unused -> matcher())
            .distinct()
            .toList();
    return matchers.isEmpty() ? "" : "{" + String.join(", ", matchers) + "}";
  }

  private String matcher() {
    String label = label();
    String value = label.equals("instance") ? pick("s0", "s1") : pick("x", "x", "y", "");
    return label + pick("=", "=", "!=", "!=", "=~", "!~") + '"' + value + '"';
  }

  private String operator() {
    return switch (random.count(0, 4)) {
      case 0 -> comparison();
      case 1 -> comparison() + "bool";
      default -> pick(" +", " -", " *", " /", " /");
    };
  }

  private String comparison() {
    return pick(" > ", " < ", " >= ", " <= ", " == ", " != ");
  }

  private String setOperator() {
    return pick(" and", " or", " unless");
  }

  private String number() {
    return pick("0", "0", "1", "2", "0.5", "-1", "8");
  }

  private String label() {
    return random.of(0.003) ? "__name__" : random.pick(isOfGauges ? SERVER_LABELS : LABELS);
  }

  private List<String> labels() {
    return Stream.generate(this::label).limit(random.count(0, 2)).distinct().toList();
  }

  private String pick(String... choices) {
    return random.pick(List.of(choices));
  }

  private static List<String> with(List<String> labels, String label) {
    return Stream.concat(labels.stream(), Stream.of(label)).distinct().toList();
  }

  private static String list(String keyword, List<String> labels) {
    return keyword + " (" + String.join(", ", labels) + ")";
  }

  private static String join(String left, String operator, String right) {
    return "((" + left + ")" + operator + " (" + right + "))";
  }
}
