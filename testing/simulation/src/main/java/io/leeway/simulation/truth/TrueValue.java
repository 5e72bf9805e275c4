package io.leeway.simulation.truth;

import io.leeway.model.formula.Arithmetic;
import io.leeway.model.formula.Formula;
import io.leeway.model.metric.Threshold;
import io.leeway.model.query.Aggregate;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Matcher;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Count;
import io.leeway.model.reduction.Quantile;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.model.roster.Member;
import io.leeway.model.roster.MemberMetrics;
import io.leeway.model.roster.Roster;
import io.leeway.protocol.expression.Operator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What a query means, worked out by brute force and with none of the system's arithmetic. */
public final class TrueValue {
  /**
   * So many digits hold any quotient that a double can equal, and tell every other one from a
   * double. A double has up to 767 significant digits, and a sum of doubles spans about 640 powers
   * of ten.
   */
  private static final int DIGITS_OF_A_QUOTIENT = 1000;

  private TrueValue() {}

  /** Whether it is one aggregate of a gauge or a ratio of two sums, which this class works out. */
  public static boolean isModelled(Query query) {
    Expression expression = query.expression();
    return expression.aggregate() != null
        || (expression.isOfGauges()
            && expression.formula() instanceof Arithmetic ratio
            && ratio.operator() == Operator.DIVIDE
            && ratio.operands().stream().allMatch(Formula.Leaf.class::isInstance)
            && expression.uses().stream().allMatch(use -> use.aggregate() == Aggregate.SUM));
  }

  /** The ids of the sources in a roster that the query ranges over. */
  public static List<String> members(Query query, Roster roster) {
    return query.expression().terms().stream()
        .flatMap(term -> members(term, roster))
        .map(Member::id)
        .distinct()
        .toList();
  }

  public static Stream<Member> members(Term term, Roster roster) {
    return once(withMetric(term, roster));
  }

  /** Returns the servers whose series a query of gauges must ask for. None of them has any. */
  public static Stream<Member> mayHaveSeries(Query query, Roster roster, FleetModel fleet) {
    return counted(roster, fleet).filter(member -> mayHaveSeries(member, query, fleet));
  }

  /**
   * Returns those that a bounded answer must have heard for their series. A record that is true of
   * none of a server's runs does not excuse it, if one of those has inputs.
   */
  public static Stream<Member> mustBeHeardForSeries(Query query, Roster roster, FleetModel fleet) {
    return counted(roster, fleet)
        .filter(
            member ->
                mayHaveSeries(member, query, fleet)
                    || (fleet.runsNamedBy(member).isEmpty()
                        && fleet.runsOf(ClaimedMembers.idOf(member.id())).stream()
                            .anyMatch(Biography::hasInputs)
                        && query.expression().terms().stream()
                            .anyMatch(term -> failsNoTest(member, term))));
  }

  private static Stream<Member> counted(Roster roster, FleetModel fleet) {
    return roster.zones().stream()
        .flatMap(
            zone ->
                zone.members().stream()
                    .filter(member -> !zone.maintenance().containsKey(member.id()))
                    // A hostile relay can enrol a server that does not exist.
                    .filter(
                        member -> zone.isOfUnenrolled() || !fleet.runsOf(member.id()).isEmpty()));
  }

  /**
   * Such a server has inputs, lacks a gauge or a label, and fails no test of a label that it has.
   * Its inputs, gauges and labels must be those of one of its runs in the model. One for which no
   * run has spoken may have anything.
   */
  public static boolean mayHaveSeries(Member member, Query query, FleetModel fleet) {
    List<Biography> runs = fleet.runsNamedBy(member);
    if (runs.isEmpty()
        && !member.metrics().open()
        && !fleet.runsOf(ClaimedMembers.idOf(member.id())).isEmpty()) {
      return false;
    }
    boolean lacksLabel =
        query.expression().labels().stream().anyMatch(label -> member.label(label).isEmpty());
    return (runs.isEmpty() || runs.stream().anyMatch(Biography::hasInputs))
        && query.expression().terms().stream()
            .filter(
                term ->
                    lacksLabel || runs.isEmpty() || !fleet.countsWithGauge(member, term.metric()))
            .anyMatch(term -> failsNoTest(member, term));
  }

  private static boolean failsNoTest(Member member, Term term) {
    return term.selector().matchers().stream()
        .filter(test -> !member.label(test.label()).isEmpty())
        .allMatch(test -> test.accepts(labelOf(member, test.label())));
  }

  /** The sources that a term's labels select, whether they have its metric or not. */
  static Stream<Member> selected(Term term, Roster roster) {
    return once(described(term, roster));
  }

  /**
   * A relabelled source is in the roster twice, and counts by its first description that passes.
   */
  private static Stream<Member> once(Stream<Member> descriptions) {
    Set<String> ids = new HashSet<>();
    return descriptions.filter(member -> ids.add(member.id()));
  }

  /** Returns every description under which a source is a member of a term. */
  public static Stream<Member> withMetric(Term term, Roster roster) {
    String metric = term.metricOfMembers();
    return described(term, roster).filter(member -> metric == null || hasMetric(member, metric));
  }

  private static Stream<Member> described(Term term, Roster roster) {
    return roster.zones().stream()
        .flatMap(
            zone ->
                zone.members().stream()
                    .filter(member -> !zone.maintenance().containsKey(member.id())))
        .filter(member -> passes(member, term));
  }

  private static Map<String, String> groupOf(Member member, Query query) {
    return query.expression().by().stream()
        .collect(Collectors.toMap(name -> name, name -> labelOf(member, name)));
  }

  /** The labels of each group that has a member. */
  public static Set<Map<String, String>> groups(Query query, Roster roster) {
    return query.expression().terms().stream()
        .flatMap(term -> withMetric(term, roster))
        .map(member -> groupOf(member, query))
        .collect(Collectors.toSet());
  }

  /** What a query asks of one of its groups. */
  public static Query ofGroup(Query query, Map<String, String> labels) {
    return new Query(
        query
            .expression()
            .narrowed(
                labels.entrySet().stream()
                    .map(
                        label ->
                            new Matcher(label.getKey(), Matcher.Operator.EQUALS, label.getValue()))
                    .toList()),
        query.alert(),
        query.bound(),
        query.tolerance(),
        query.everyUs(),
        query.withoutEstimates());
  }

  /**
   * The query's value when its members have these values, or empty if it then has none. For a ratio
   * it is one of the sums, and for a ranking the value in its last place.
   */
  public static Optional<BigDecimal> of(Query query, Collection<Double> values) {
    Reduction reduction = query.expression().terms().get(0).reduction();
    return switch (query.expression().uses().get(0).aggregate()) {
      case SUM -> Optional.of(sum(values));
      case AVG -> quotient(sum(values), new BigDecimal(values.size()));
      case MIN -> values.stream().min(Double::compare).map(BigDecimal::new);
      case MAX -> values.stream().max(Double::compare).map(BigDecimal::new);
      case QUANTILE -> quantile(((Quantile) reduction).q(), values);
      case COUNT -> Optional.of(count(((Count) reduction).threshold(), values));
      case TOPK -> lastPlace(((TopK) reduction).k(), Comparator.reverseOrder(), values);
      case BOTTOMK -> lastPlace(((TopK) reduction).k(), Comparator.naturalOrder(), values);
      case GROUP, STDDEV, STDVAR -> throw new IllegalArgumentException("not of a gauge: " + query);
    };
  }

  public static boolean passes(BigDecimal value, Threshold threshold) {
    int order = value.compareTo(new BigDecimal(threshold.level()));
    return switch (threshold.operator()) {
      case ABOVE -> order > 0;
      case AT_LEAST -> order >= 0;
      case BELOW -> order < 0;
      case AT_MOST -> order <= 0;
    };
  }

  static Optional<BigDecimal> quotient(BigDecimal dividend, BigDecimal divisor) {
    // Dividing to a scale is far cheaper than to a precision, which strips zeros one at a time.
    int scale = DIGITS_OF_A_QUOTIENT - magnitudeOf(dividend) + magnitudeOf(divisor);
    return divisor.signum() == 0
        ? Optional.empty()
        : Optional.of(dividend.divide(divisor, scale, RoundingMode.HALF_UP));
  }

  private static int magnitudeOf(BigDecimal number) {
    return number.precision() - number.scale();
  }

  /** Whether the query, or the numerator of a ratio, selects any source in any group. */
  public static boolean hasMembers(Query query, Roster roster) {
    return members(query.expression().terms().get(0), roster).findAny().isPresent();
  }

  private static BigDecimal count(Threshold threshold, Collection<Double> values) {
    return new BigDecimal(
        values.stream().filter(value -> passes(new BigDecimal(value), threshold)).count());
  }

  private static Optional<BigDecimal> lastPlace(
      int k, Comparator<Double> order, Collection<Double> values) {
    return values.stream().sorted(order).limit(k).max(order).map(BigDecimal::new);
  }

  /** The smallest value that at least that share of the values do not exceed. */
  private static Optional<BigDecimal> quantile(BigDecimal share, Collection<Double> values) {
    BigDecimal needed = share.multiply(new BigDecimal(values.size()));
    List<Double> sorted = values.stream().sorted().toList();
    return IntStream.range(0, sorted.size())
        .filter(index -> new BigDecimal(index + 1).compareTo(needed) >= 0)
        .mapToObj(index -> new BigDecimal(sorted.get(index)))
        .findFirst();
  }

  private static boolean hasMetric(Member member, String gauge) {
    MemberMetrics metrics = member.metrics();
    return metrics.open() || metrics.declared().contains(gauge) || metrics.former().contains(gauge);
  }

  private static String labelOf(Member member, String name) {
    return ClaimedMembers.idOf(member.label(name));
  }

  private static boolean passes(Member member, Term term) {
    return term.selector().matchers().stream()
        .allMatch(matcher -> matcher.accepts(labelOf(member, matcher.label())));
  }

  private static BigDecimal sum(Collection<Double> values) {
    return values.stream().map(BigDecimal::new).reduce(BigDecimal.ZERO, BigDecimal::add);
  }
}
