package io.leeway.model.query;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.leeway.model.metric.Threshold;
import io.leeway.model.reduction.TopK;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Texts;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** The query that ranks the servers behind an alert, the worst first. */
public final class ServerRanking {
  /** A ranking lists this many. */
  public static final int SERVERS = 10;

  private static final Bound BOUND = new Bound(0, 0.05);

  private static final String SERVER = "server";

  /** An answer has room for this many groups. */
  private static final int IDS_OF_A_PART = 1_000;

  /** These leave room in a query for their escapes, and for the rest of it. */
  private static final int CHARACTERS_OF_IDS = 40_000;

  /** An aggregate over servers, and whether it is its rise that makes the alert fire. */
  private record Cause(Syntax.Reduce reduce, boolean isUpward) {
    boolean isExtreme() {
      return reduce.aggregate() == Aggregate.MAX || reduce.aggregate() == Aggregate.MIN;
    }

    /** Whether one server's value is enough to take the aggregate that way. */
    boolean isMovedByOne() {
      return reduce.aggregate() == (isUpward ? Aggregate.MAX : Aggregate.MIN);
    }

    /**
     * Returns the text of the series to rank. A count that falls lacks those that fail its test.
     */
    Optional<String> culprits() {
      if (reduce.aggregate() != Aggregate.COUNT || isUpward) {
        return Optional.of(reduce.operand().toString());
      }
      return reduce.operand() instanceof Syntax.Infix test
              && test.operator().isComparison()
              && test.right() instanceof Syntax.Literal
          ? Optional.of("(%s) unless (%s)".formatted(test.left(), test))
          : Optional.empty();
    }

    Aggregate withinAServer() {
      return switch (reduce.aggregate()) {
        case SUM, COUNT -> reduce.aggregate();
        default -> direction() == Aggregate.TOPK ? Aggregate.MAX : Aggregate.MIN;
      };
    }

    Aggregate direction() {
      return switch (reduce.aggregate()) {
        case MAX, COUNT -> Aggregate.TOPK;
        case MIN -> Aggregate.BOTTOMK;
        default -> isUpward ? Aggregate.TOPK : Aggregate.BOTTOMK;
      };
    }
  }

  private ServerRanking() {}

  /**
   * It ranks what the alert's first aggregate over servers takes in, in the alert's own groups.
   * There is none for a histogram's quantile, for groups of series, or if that aggregate's foremost
   * servers may have no part in the firing.
   */
  public static Optional<Query> of(Query alert) {
    return textOf(alert).flatMap(ServerRanking::parse);
  }

  /** Returns whether an alert is of a kind that has a ranking, at less cost than making it. */
  public static boolean existsFor(Query alert) {
    return textOf(alert).isPresent();
  }

  private static Optional<String> textOf(Query alert) {
    Expression expression = alert.expression();
    if (!byOf(alert).containsAll(expression.labelsOfSeries())
        || expression.syntax().parts().anyMatch(ServerRanking::isHistogramQuantile)) {
      return Optional.empty();
    }
    return causeOf(alert)
        .filter(cause -> !cause.isExtreme() || cause.isMovedByOne() || isCompared(cause, alert))
        .flatMap(
            cause ->
                cause
                    .culprits()
                    .map(
                        culprits ->
                            "%s(%d, %s)%s %s%s"
                                .formatted(
                                    cause.direction(),
                                    SERVERS,
                                    ofEachServer(cause.withinAServer(), culprits, alert),
                                    groupingOf(alert),
                                    BOUND,
                                    allowanceOf(alert))));
  }

  /** A new server that can fire the alert must be ranked too. */
  private static String allowanceOf(Query alert) {
    return alert.manner().allowsPartialWindows() ? " allow partial windows" : "";
  }

  /**
   * Returns the query that counts the servers at fault in each of the alert's groups, or the series
   * at fault if it is an alert on each. There is none if no test tells them from the others, as in
   * a sum.
   */
  public static Optional<Query> countOf(Query alert) {
    return atFault(alert)
        .map(
            culprits ->
                isOfEachSeries(alert)
                    ? "count(%s) within 0".formatted(culprits)
                    : "count(%s)%s within 0"
                        .formatted(
                            ofEachServer(Aggregate.COUNT, culprits, alert), groupingOf(alert)))
        .flatMap(ServerRanking::parse);
  }

  /**
   * Returns a question whose groups are the servers at fault in one group of the alert. If no test
   * tells them from the others, it ranks as many of the worst as a ranking may.
   */
  public static Optional<String> questionOf(Query alert, Map<String, String> group) {
    Optional<String> atFault = atFault(alert);
    if (isOfEachSeries(alert)) {
      return atFault.map(culprits -> listing(Aggregate.MAX, culprits));
    }
    List<Matcher> inGroup =
        byOf(alert).stream()
            .map(name -> new Matcher(name, Matcher.Operator.EQUALS, group.getOrDefault(name, "")))
            .toList();
    return of(alert)
        .flatMap(ranked -> causeOf(alert))
        .flatMap(
            cause ->
                atFault
                    .map(culprits -> listing(cause.withinAServer(), narrowed(culprits, inGroup)))
                    .or(() -> cause.culprits().map(all -> ranking(cause, narrowed(all, inGroup)))));
  }

  /**
   * Returns a question that has a group just if one server is at fault. There is none if no test
   * tells such servers from the others.
   */
  public static Optional<String> questionOfOne(Query alert, String server) {
    List<Matcher> only = List.of(new Matcher(Schema.INSTANCE, Matcher.Operator.EQUALS, server));
    return atFault(alert)
        .filter(any -> isOfEachSeries(alert) || of(alert).isPresent())
        .map(culprits -> listing(Aggregate.COUNT, narrowed(culprits, only)));
  }

  /** Returns whether a question lists servers, as those that {@link #questionOf} gives may. */
  public static boolean listsServers(Query question) {
    return question.alert() == null
        && question.expression().syntax() instanceof Syntax.Reduce reduce
        && reduce.by().equals(LabelChoice.only(List.of(SERVER)))
        && reduce.parameter() == null
        && reduce.operand() instanceof Syntax.Apply copy
        && Shapes.isCallOf(copy, "label_replace")
        && isOfSingleServers(copy, question.expression().schema())
        && copy.toString()
            .equals(Syntax.parse(withServer(copy.operands().get(0).toString())).toString());
  }

  /**
   * Divides a question that {@linkplain #listsServers lists servers} among some of them, so that no
   * part has too many for an answer.
   */
  public static List<String> partsOf(Query question, List<String> servers) {
    Syntax whole = question.expression().syntax();
    long room = CHARACTERS_OF_IDS / whole.parts().filter(Syntax.Series.class::isInstance).count();
    List<String> parts = new ArrayList<>();
    for (int next = 0; next < servers.size(); ) {
      StringJoiner ids = new StringJoiner("|");
      int end = Math.min(servers.size(), next + IDS_OF_A_PART);
      while (next < end && ids.length() < room) {
        ids.add(servers.get(next++).replaceAll("[\\\\.+*?()|\\[\\]{}^$]", "\\\\$0"));
      }
      Matcher some = new Matcher(Schema.INSTANCE, Matcher.Operator.MATCHES, ids.toString());
      parts.add(narrowed(whole.toString(), List.of(some)) + " " + question.bound());
    }
    return parts;
  }

  /** Returns the text of the series at fault, if a test tells them from the others. */
  private static Optional<String> atFault(Query alert) {
    Threshold threshold = requireNonNull(alert.alert()).threshold();
    String test = threshold == null ? "" : " " + threshold;
    if (isOfEachSeries(alert)) {
      return Optional.of("(" + alert.expression().syntax() + ")" + test);
    }
    return causeOf(alert)
        .flatMap(
            cause ->
                cause.isMovedByOne() && isCompared(cause, alert)
                    ? Optional.of("(" + cause.reduce().operand() + ")" + test)
                    : cause
                        .culprits()
                        .filter(any -> cause.reduce().aggregate() == Aggregate.COUNT));
  }

  /**
   * The servers' ids are copied to a label of series. Grouping by their own label would make a
   * group of every selected server, at fault or not, and a large fleet has too many.
   */
  private static String listing(Aggregate aggregate, String series) {
    return "%s by (%s) (%s) %s".formatted(aggregate, SERVER, withServer(series), BOUND);
  }

  private static String withServer(String series) {
    return "label_replace(%s, \"%s\", \"$1\", \"%s\", \"(.*)\")"
        .formatted(series, SERVER, Schema.INSTANCE);
  }

  private static String ranking(Cause cause, String series) {
    return "%s(%d, %s by (%s) (%s)) %s"
        .formatted(
            cause.direction(), TopK.MAX_K, cause.withinAServer(), Schema.INSTANCE, series, BOUND);
  }

  /** Adds the matchers to every selector of an expression. */
  private static String narrowed(String expression, List<Matcher> matchers) {
    return Syntax.parse(expression)
        .rewritten(
            part ->
                part instanceof Syntax.Series series
                    ? new Syntax.Series(
                        series.column(),
                        series.metric(),
                        new Selector(
                            Stream.concat(series.selector().matchers().stream(), matchers.stream())
                                .toList()),
                        series.window(),
                        series.offset())
                    : part)
        .toString();
  }

  /**
   * Returns whether each agent judges the condition, so that the groups are the series at fault.
   */
  public static boolean isOfEachSeries(Query alert) {
    return isOfSingleServers(alert.expression().syntax(), alert.expression().schema());
  }

  /**
   * Returns whether the alert fires when a sum or a count falls, as the loss of a member makes it.
   */
  public static boolean isOfAShortfall(Query alert) {
    return causeOf(alert)
        .filter(cause -> isCompared(cause, alert) && !cause.isUpward())
        .filter(cause -> cause.reduce().aggregate().isZeroWhenEmpty())
        .isPresent();
  }

  /**
   * Whether only a server that may come first is to be named. That is so for a max or a min whose
   * threshold is not known, as in a formula.
   */
  public static boolean namesOnlyTheFirst(Query alert) {
    return causeOf(alert)
        .filter(cause -> cause.isExtreme() && !isCompared(cause, alert))
        .isPresent();
  }

  /**
   * Whether a ranked server is to be named. While members are missing a ranking's intervals can be
   * wide, and its order then says nothing. So the server's value must be known to the ranking's
   * bound, unless it is certainly beyond the threshold of a max or a min.
   */
  public static boolean isAtFault(Query alert, Range value) {
    if (!isOfAnyOne(alert)) {
      return isKnown(value) && !addsNothing(alert, value);
    }
    Threshold threshold = requireNonNull(requireNonNull(alert.alert()).threshold());
    boolean lowPasses = threshold.passes(value.lo());
    boolean highPasses = threshold.passes(value.hi());
    return isKnown(value) ? lowPasses || highPasses : lowPasses && highPasses;
  }

  /** Returns whether a ranked server's value is too wide to tell that it is not at fault. */
  public static boolean isInDoubt(Query alert, Range value) {
    return !isKnown(value) && (!isOfAnyOne(alert) || mayPassAlone(alert, value));
  }

  private static boolean isKnown(Range value) {
    return Double.isFinite(value.width()) && value.width() <= BOUND.allowedWidth(value);
  }

  /** Whether any one server beyond the threshold makes the alert fire. */
  private static boolean isOfAnyOne(Query alert) {
    Threshold threshold = requireNonNull(alert.alert()).threshold();
    return threshold != null
        && alert.expression().syntax() instanceof Syntax.Reduce reduce
        && reduce.aggregate() == (threshold.isUpward() ? Aggregate.MAX : Aggregate.MIN)
        && isOfSingleServers(reduce.operand(), alert.expression().schema());
  }

  private static boolean addsNothing(Query alert, Range value) {
    return value.lo() == 0
        && value.hi() == 0
        && causeOf(alert)
            .filter(cause -> cause.isUpward() && cause.reduce().aggregate() == Aggregate.SUM)
            .isPresent();
  }

  /** Whether a ranked server's own value may be beyond the threshold of a plain aggregate. */
  public static boolean mayPassAlone(Query alert, Range value) {
    Threshold threshold = requireNonNull(alert.alert()).threshold();
    return threshold != null
        && alert.expression().syntax() instanceof Syntax.Reduce reduce
        && reduce.aggregate() != Aggregate.COUNT
        && isOfSingleServers(reduce.operand(), alert.expression().schema())
        && (threshold.passes(value.lo()) || threshold.passes(value.hi()));
  }

  /** Whether the aggregate itself is compared with the alert's threshold. */
  private static boolean isCompared(Cause cause, Query alert) {
    return requireNonNull(alert.alert()).threshold() != null
        && cause.reduce().equals(alert.expression().syntax());
  }

  private static Optional<Cause> causeOf(Query alert) {
    Threshold threshold = requireNonNull(alert.alert()).threshold();
    Expression expression = alert.expression();
    boolean isUpward = threshold == null || threshold.isUpward();
    if (expression.lookups().isEmpty()) {
      return causeIn(expression.syntax(), isUpward, expression.schema());
    }
    // The servers behind a window are those of its past, which only a long rate's agents know.
    Syntax onAgents = LongRates.asOnAgents(expression.syntax());
    return Subqueries.areIn(onAgents)
        ? Optional.empty()
        : causeIn(onAgents, isUpward, expression.schema())
            .filter(
                cause -> Set.copyOf(cause.reduce().by().labels()).equals(Set.copyOf(byOf(alert))));
  }

  /** Returns the labels of the alert's groups. A window over answers divides no members. */
  private static List<String> byOf(Query alert) {
    Expression expression = alert.expression();
    return expression.lookups().isEmpty() ? expression.by() : expression.labelsOfSeries();
  }

  private static Optional<Cause> causeIn(Syntax part, boolean isUpward, Schema schema) {
    if (part instanceof Syntax.Reduce reduce
        && mergesServers(reduce, schema)
        && isOfSingleServers(reduce.operand(), schema)) {
      return Optional.of(new Cause(reduce, isUpward));
    }
    List<Syntax> merging =
        part.operands().stream().filter(operand -> !isOfSingleServers(operand, schema)).toList();
    if (merging.isEmpty()) {
      return Optional.empty();
    }
    Syntax first = merging.get(0);
    if (!(part instanceof Syntax.Infix infix)) {
      return causeIn(first, isUpward, schema);
    }
    boolean isLeft = first.equals(infix.left());
    // Either side of an "or" may be the one that fired, and the right of an "unless" never is.
    return switch (infix.operator()) {
      case OR -> merging.size() == 1 ? causeIn(first, isUpward, schema) : Optional.empty();
      case UNLESS -> isLeft ? causeIn(first, isUpward, schema) : Optional.empty();
      case GREATER, GREATER_OR_EQUAL -> causeIn(first, isLeft, schema);
      case LESS, LESS_OR_EQUAL -> causeIn(first, !isLeft, schema);
      case SUBTRACT, DIVIDE -> causeIn(first, isUpward == isLeft, schema);
      case MULTIPLY -> causeIn(first, isUpward != hasNegativeFactor(infix), schema);
      default -> causeIn(first, isUpward, schema);
    };
  }

  private static boolean hasNegativeFactor(Syntax.Infix product) {
    return product.operands().stream()
        .anyMatch(factor -> factor instanceof Syntax.Literal number && number.value().signum() < 0);
  }

  /** Makes one value of a server's series, since one server could otherwise fill a list. */
  private static String ofEachServer(Aggregate aggregate, String series, Query alert) {
    String by =
        Stream.concat(Stream.of(Schema.INSTANCE), byOf(alert).stream().map(Texts::name))
            .collect(joining(", "));
    return alert.expression().isOfGauges()
        ? series
        : "%s by (%s) (%s)".formatted(aggregate, by, series);
  }

  private static String groupingOf(Query alert) {
    String by = String.join(", ", byOf(alert).stream().map(Texts::name).toList());
    return by.isEmpty() ? "" : " by (" + by + ")";
  }

  private static Optional<Query> parse(String text) {
    try {
      return Optional.of(Query.parse(text));
    } catch (QuerySyntaxException cannotBeRanked) {
      return Optional.empty();
    }
  }

  private static boolean isHistogramQuantile(Syntax part) {
    return Shapes.isCallOf(part, "histogram_quantile");
  }

  private static boolean isOfSingleServers(Syntax operand, Schema schema) {
    return operand.parts().noneMatch(part -> mergesServers(part, schema));
  }

  private static boolean mergesServers(Syntax part, Schema schema) {
    return Subqueries.isLookup(part)
        || (part instanceof Syntax.Reduce reduce && !schema.keepsServersApart(reduce.by()));
  }
}
