package io.leeway.simulation.trial;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Query;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.number.Range;
import io.leeway.simulation.truth.GaugeFormula;
import io.leeway.simulation.truth.GaugeFormula.Operation;
import io.leeway.simulation.truth.SeriesQuestion;
import io.leeway.simulation.truth.SeriesQuestion.Kind;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Clients that put and replace formulas over gauges, and alerts on those and on labelled series.
 * Each threshold is near the value when it is put, so that alerts go on and off.
 */
final class FormulaUsers {
  private static final int MAX_QUERIES = 6;

  /** By then most servers have enrolled. */
  private static final long FIRST_PUTS_US = 4_000_000;

  /** Some gauges are far out of range, and the parser refuses such numbers. */
  private static final double MAX_THRESHOLD = 1e30;

  private static final List<String> AGGREGATES = List.of("sum", "sum", "avg", "min", "max");
  private static final List<String> DURATIONS = List.of("", "", " for 1s", " for 3600ms");
  private static final List<Kind> KINDS_WITH_A_VALUE =
      Stream.of(Kind.values()).filter(kind -> !kind.isRanking()).toList();

  private final TrialContext context;
  private final SeededRandom random;
  private final Users users;
  private final Fleet fleet;

  FormulaUsers(TrialContext context, SeededRandom random, Users users, Fleet fleet) {
    this.context = context;
    this.random = random;
    this.users = users;
    this.fleet = fleet;
  }

  void start() {
    context
        .timeline()
        .after(FIRST_PUTS_US, () -> IntStream.rangeClosed(1, MAX_QUERIES).forEach(this::put));
    context.timeline().after(FIRST_PUTS_US, this::putAlertOnRareCustomers);
    context.nowAndThen(
        random, random.spreadUs(1_000_000, 10_000_000), () -> put(random.count(1, MAX_QUERIES)));
  }

  private void put(int number) {
    users.tryWrite("f" + number, random.of(0.5) ? gaugeFormula() : seriesAlert());
  }

  /**
   * The least of many servers' sessions is seldom this high, so this alert mostly holds only of a
   * customer that one server alone has. Nobody reports that customer while its server is missing.
   */
  private void putAlertOnRareCustomers() {
    SeriesQuestion question = new SeriesQuestion(Kind.LEAST_BY_CUSTOMER, "", "");
    Query query = question.alert(" > 200");
    context.truth().pages().register(query.expression().toString(), question);
    users.tryWrite("rare", query);
  }

  private Query gaugeFormula() {
    Metric left = random.pick(fleet.metrics());
    Metric right = random.pick(fleet.metrics());
    Operation operation = random.pick(List.of(Operation.values()));
    GaugeFormula formula = new GaugeFormula(aggregate(left), operation, aggregate(right));
    List<Double> values =
        formula
            .spans(context.truth(), roster(), context.nowUs(), all -> all, source -> false)
            .stream()
            .map(Range::hi)
            .filter(value -> Math.abs(value) < MAX_THRESHOLD)
            .toList();
    String alert = random.of(0.5) ? alertNear(values) : "";
    double least = 4 * roundingOf(operation, left, right);
    Query query =
        Query.parse(
            formula.text() + alert + " within " + decimal(random.spread(least, 50 * least)));
    context.truth().formulas().put(query.expression().toString(), formula);
    return query;
  }

  private String aggregate(Metric metric) {
    String selector =
        random.pick(
            List.of(
                "",
                "{site=\"" + random.pick(fleet.zones()) + "\"}",
                "{pool=\"" + random.pick(Fleet.POOLS) + "\"}"));
    return random.pick(AGGREGATES) + "(" + metric.name() + selector + ")";
  }

  /** The most that the metrics' resolutions can make of the result, so that a bound can be met. */
  private double roundingOf(Operation operation, Metric left, Metric right) {
    return operation.apply(topStepOfASum(left), topStepOfASum(right)).width();
  }

  private Range topStepOfASum(Metric metric) {
    double top = fleet.servers().size() * Math.max(metric.max(), -metric.min());
    return new Range(top, top + metric.resolution());
  }

  private Query seriesAlert() {
    Kind kind = random.pick(KINDS_WITH_A_VALUE);
    SeriesQuestion question =
        random.of(0.5)
            ? new SeriesQuestion(kind, "", "")
            : new SeriesQuestion(kind, "site", random.pick(fleet.zones()));
    List<Double> values =
        question.accounts(roster(), context.truth().pages(), context.nowUs()).stream()
            .flatMap(pages -> question.valueOver(pages).values().stream())
            .sorted()
            .toList();
    Query query = question.alert(alertNear(values));
    context.truth().pages().register(query.expression().toString(), question);
    return query;
  }

  private String alertNear(List<Double> values) {
    double level = (values.isEmpty() ? 1 : random.pick(values)) * random.uniform(0.9, 1.1);
    return " %s %s%s"
        .formatted(random.pick(List.of(">", "<")), decimal(level), random.pick(DURATIONS));
  }

  private Roster roster() {
    return context.catalog().rosters().latest();
  }

  private static String decimal(double number) {
    return new BigDecimal(number, new MathContext(6)).toPlainString();
  }
}
