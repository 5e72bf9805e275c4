package io.leeway.model.query;

import static java.util.stream.Collectors.joining;

import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Found;
import io.leeway.model.metric.Threshold;
import io.leeway.model.reduction.TopK;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A parsed query. Its {@code toString} is its canonical text, and its {@link #storedText} parses
 * back to an equal query.
 *
 * @param everyUs the longest wanted between answers, or {@link #EVERY_BEAT}
 * @param withoutEstimates whether it has opted out of them
 * @param recorded the recorded names that were written out in it. While a server gives series of
 *     one, it goes by its fallback, or else has no answer, since it would leave those out
 */
public record Query(
    Expression expression,
    @Nullable Alert alert,
    Bound bound,
    Tolerance tolerance,
    long everyUs,
    boolean withoutEstimates,
    List<RecordedName> recorded,
    @Nullable Fallback fallback) {
  public static final long EVERY_BEAT = Long.MAX_VALUE;

  private static final String TOO_LONG_IN_FULL =
      "written out in full, it or one of its numbers is too long";

  private static final Set<Aggregate> ESTIMATED =
      Set.of(Aggregate.SUM, Aggregate.AVG, Aggregate.MIN, Aggregate.MAX);

  /**
   * The expression that also reads the servers' series of the recorded names.
   *
   * @param replaced null, or else the query as it was written while this stands in for its
   *     expression
   */
  public record Fallback(String text, @Nullable Query replaced) {}

  public Query(
      Expression expression,
      @Nullable Alert alert,
      Bound bound,
      Tolerance tolerance,
      long everyUs,
      boolean withoutEstimates) {
    this(expression, alert, bound, tolerance, everyUs, withoutEstimates, List.of(), null);
  }

  /** Throws {@link QuerySyntaxException}, which says where and what was expected. */
  public static Query parse(String text) {
    return asStored(parseOnce(text, false, false));
  }

  /** Reads a one-off question, whose bound and tolerance have defaults. It has no estimates. */
  public static Query parseQuestion(String text) {
    return parseQuestion(text, Tolerance.OF_QUESTIONS);
  }

  /** Reads a one-off question, which has the given tolerance unless it states one. */
  public static Query parseQuestion(String text, Tolerance unlessGiven) {
    return asStored(
        QuerySyntaxException.at(1, () -> new QueryParser(text, false).question(unlessGiven)));
  }

  private static Query asStored(Query query) {
    if (query.storedText().length() > QueryParser.LONGEST_QUERY) {
      throw new QuerySyntaxException(1, TOO_LONG_IN_FULL);
    }
    try {
      // The catalog keeps the canonical text, and every coordinator must be able to read it.
      return parseOnce(query.storedText(), true, false);
    } catch (QuerySyntaxException e) {
      throw new QuerySyntaxException(1, TOO_LONG_IN_FULL);
    }
  }

  /**
   * Reads the {@link #storedText} of a query that was accepted, whatever its patterns cost. If an
   * earlier release accepted an expression that this one refuses, the catalog must still be read,
   * so the query stays and its answers are unavailable.
   */
  public static Query parseStored(String text) {
    return parseOnce(text, true, true);
  }

  /** The constructors of server expressions refuse some names, and know no column. */
  private static Query parseOnce(String text, boolean wasAccepted, boolean wasStored) {
    return QuerySyntaxException.at(
        1, () -> new QueryParser(text, wasAccepted).query(wasStored, null));
  }

  /** The same text, compiled for other declarations. Throws {@link QuerySyntaxException}. */
  public Query withSchema(Schema schema) {
    return compiled(schema, false);
  }

  /** The same for a stored query, which becomes unanswerable where it would be refused. */
  public Query withDeclared(boolean isDeclared) {
    return compiled(expression.schema().withDeclared(isDeclared), true);
  }

  /**
   * The same query, with its terms {@linkplain Pick shared} by a label, or by none if it is empty.
   */
  public Query sharing(String label) {
    return withSchema(expression.schema().sharing(label));
  }

  private Query compiled(Schema schema, boolean wasStored) {
    if (usesFallback()) {
      return asWritten().compiled(schema, wasStored);
    }
    return schema.in(manner()).equals(expression.schema())
        ? this
        : QuerySyntaxException.at(
            1, () -> new QueryParser(toString(), true).query(wasStored, schema));
  }

  /**
   * Returns the query that means what this text did in the releases whose counts gave a comparison
   * their zero. Each count for which that makes a difference becomes {@code count_or_zero}.
   */
  public Query keepingZeros() {
    Syntax syntax = expression.syntax();
    Syntax kept = ZeroCounts.marked(syntax, this::hasLostItsZero, Syntax.Zero.KEPT);
    return kept.equals(syntax)
        ? this
        : parseStored(storedText().replace(syntax.toString(), kept.toString()));
  }

  private boolean hasLostItsZero(Syntax.Reduce count) {
    if (count.zero() != Syntax.Zero.COMPARED
        || !expression.isAnswerable()
        || Splitter.isAlertOnEachServer(expression.syntax(), expression.schema())) {
      return false;
    }
    Syntax unmarked =
        ZeroCounts.marked(
            expression.syntax(), it -> it.column() == count.column(), Syntax.Zero.SHOWN);
    return !Splitter.split(unmarked, expression.schema()).formula().equals(expression.formula());
  }

  public Manner manner() {
    return expression.schema().manner();
  }

  public Query withoutTolerance() {
    return new Query(
        expression, alert, bound, Tolerance.NONE, everyUs, withoutEstimates, recorded, fallback);
  }

  /** See {@link Expression#withFound}. */
  public Query withFound(List<Found> values, long instantUs) {
    Expression known = expression.withFound(values, instantUs);
    return new Query(known, alert, bound, tolerance, everyUs, withoutEstimates, recorded, fallback);
  }

  public Query withRecorded(List<RecordedName> names) {
    return new Query(
        expression, alert, bound, tolerance, everyUs, withoutEstimates, names, fallback);
  }

  /** It is not checked until the query's text is parsed. */
  public Query withFallback(@Nullable Fallback other) {
    return new Query(
        expression, alert, bound, tolerance, everyUs, withoutEstimates, recorded, other);
  }

  public boolean usesFallback() {
    return fallback != null && fallback.replaced() != null;
  }

  /** Returns the query with its own expression, whichever it uses now. */
  public Query asWritten() {
    return fallback == null || fallback.replaced() == null ? this : fallback.replaced();
  }

  /**
   * Returns the same query, which evaluates its fallback if it has one. It keeps its text and its
   * meaning, so the change is no edit.
   */
  public Query usingFallback() {
    Query written = asWritten();
    return fallback == null
        ? this
        : QuerySyntaxException.at(1, () -> new QueryParser(written.toString(), true).fallback())
            .withRecorded(recorded)
            .withFallback(new Fallback(fallback.text(), written));
  }

  /** Returns what it asks of one {@linkplain Expression#ofGroup group} of its members. */
  public Query ofGroup(Map<String, String> labels) {
    return expression.isGrouped()
        ? new Query(
            expression.ofGroup(labels),
            alert,
            bound,
            tolerance,
            everyUs,
            withoutEstimates,
            recorded,
            fallback)
        : this;
  }

  /** The canonical text, and the schema with which it was put. */
  public String storedText() {
    return this + asWritten().expression.schema().clause();
  }

  /** Null unless it is just one aggregate of a gauge. */
  public @Nullable Aggregate aggregate() {
    return expression.aggregate();
  }

  /** Whether clients are to be told of its value between answers. Only some aggregates can be. */
  public boolean hasEstimates() {
    Aggregate aggregate = aggregate();
    return !withoutEstimates && aggregate != null && ESTIMATED.contains(aggregate);
  }

  /** Whether it is an alert whose condition holds of some members exactly when it does of one. */
  public boolean isMetByOneMember() {
    Threshold threshold = alert == null ? null : alert.threshold();
    if (threshold == null || !(expression.formula() instanceof Formula.Leaf)) {
      return false;
    }
    return switch (expression.uses().get(0).aggregate()) {
      case MAX -> threshold.isUpward();
      case MIN -> !threshold.isUpward();
      case COUNT -> threshold.isUpward() && threshold.passes(1);
      default -> false;
    };
  }

  /** Whether it is an alert with a "for" whose groups are the foremost of the servers' series. */
  public boolean waitsOnEachSeries() {
    return alert != null
        && alert.forUs() > 0
        && !expression.isRanking()
        && !expression.terms().isEmpty()
        && expression.terms().get(0).reduction() instanceof TopK top
        && top.k() == TopK.MAX_K;
  }

  /**
   * Whether an answer to one is an answer to the other, though perhaps not a bounded one. An
   * alert's tolerance is part of what it asks, since it decides when the alert fires.
   */
  public boolean asksTheSameAs(Query other) {
    return expression.equals(other.expression) && meansTheSameAs(other);
  }

  /** The same, whichever of their metrics were declared when each was compiled. */
  public boolean meansTheSameAs(Query other) {
    return Objects.equals(asWritten().alert, other.asWritten().alert) && evaluatesTheSameAs(other);
  }

  /** Returns whether both are one alert, but for any change of "for" or "keep_firing_for". */
  public boolean differsOnlyInWaitsFrom(Query other) {
    return alert != null
        && other.alert != null
        && Objects.equals(writtenThreshold(), other.writtenThreshold())
        && alert.countsSilence() == other.alert.countsSilence()
        && evaluatesTheSameAs(other);
  }

  private @Nullable Threshold writtenThreshold() {
    Alert written = asWritten().alert;
    return written == null ? null : written.threshold();
  }

  private boolean evaluatesTheSameAs(Query other) {
    return asWritten().expression.toString().equals(other.asWritten().expression.toString())
        && manner().equals(other.manner())
        && (alert == null || tolerance.equals(other.tolerance));
  }

  @Override
  public String toString() {
    if (usesFallback()) {
      return asWritten().toString();
    }
    String every = everyUs == EVERY_BEAT ? "" : " every " + everyUs / 1_000 + "ms";
    String tolerate = tolerance.isNone() ? "" : " " + tolerance;
    String estimates = withoutEstimates ? " without estimates" : "";
    boolean isCompared = alert != null && alert.threshold() != null;
    return expression
            .syntax()
            .asOperand(isCompared ? Syntax.Precedence.COMPARISON : Syntax.Precedence.OR)
        + (alert == null
            ? ""
            : alert.clauses(isCompared || Shapes.isCondition(expression.syntax())))
        + " "
        + bound
        + tolerate
        + manner().clause()
        + every
        + estimates
        + (recorded.isEmpty()
            ? ""
            : recorded.stream()
                .map(RecordedName::toString)
                .collect(joining(", ", " recorded (", ")")))
        + (fallback == null ? "" : " else (" + fallback.text() + ")");
  }
}
