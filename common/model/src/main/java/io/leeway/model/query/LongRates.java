package io.leeway.model.query;

import io.leeway.model.formula.HistogramQuantile;
import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Reduce;
import io.leeway.model.query.Syntax.Series;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Operator;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a rule's long sums of rates as windows over a short one. An agent's window goes when its
 * server does, but steps keep what the server gave.
 */
final class LongRates {
  private static final Duration LONGEST_ON_AGENTS = Duration.ofMinutes(15);

  /** A window of fewer steps would lag by too much of its length. */
  private static final int FEWEST_STEPS = 10;

  /**
   * Steps and samples are not evenly spaced, so a rate over one step would leave out some of the
   * time between two. Rates over two steps overlap, and every event is in at least one.
   */
  private static final int STEPS_OF_A_RATE = 2;

  /** What the agents hold is taken from the latest of so many steps that is usable. */
  private static final int STEPS_OF_AGENTS = 3;

  private LongRates() {}

  /**
   * Returns the expression, rewritten if it can be.
   *
   * @param interval that of the rule's group. Steps are as long, if that is over a minute
   */
  static Syntax asWindows(Syntax syntax, Duration interval, Predicate<String> isRecorded) {
    Duration step =
        interval.compareTo(Subqueries.USUAL_STEP) > 0 ? interval : Subqueries.USUAL_STEP;
    if (syntax.parts().anyMatch(LongRates::needsAgents)) {
      return syntax;
    }
    return syntax.rewritten(
        part ->
            part instanceof Reduce sum
                    && addsServersUp(sum)
                    && sum.operand() instanceof Apply call
                    && (call.function().equals("rate") || call.function().equals("increase"))
                    && call.operands().size() == 1
                    && call.operands().get(0) instanceof Series series
                    && !isRecorded.test(series.metric())
                    && isLong(series.window(), step)
                ? asWindow(sum, call, series, step)
                : part);
  }

  /**
   * Makes each comparison of a long sum with a number also go by what the agents hold. That is
   * never more than the whole sum, but it counts events exactly, and does not start again at an
   * edit.
   *
   * @param windows an expression whose long sums have been rewritten
   * @param plain the same one without that
   */
  static Syntax heldToAgents(Syntax windows, Syntax plain) {
    if (!(windows instanceof Infix infix)
        || !(plain instanceof Infix twin)
        || infix.operator() != twin.operator()) {
      return windows;
    } else if (infix.operator().kind() == Operator.Kind.SET) {
      return infix.with(
          heldToAgents(infix.left(), twin.left()), heldToAgents(infix.right(), twin.right()));
    }
    boolean isMirrored = isNumber(twin.left());
    Syntax sum = isMirrored ? twin.right() : twin.left();
    Syntax limit = isMirrored ? twin.left() : twin.right();
    if (infix.operator().kind() != Operator.Kind.FILTER
        || !isNumber(limit)
        || !isSumOfRates(sum)
        || !Subqueries.areIn(infix)) {
      return windows;
    }
    Operator test = isMirrored ? infix.operator().mirrored() : infix.operator();
    boolean holdsAbove =
        test == Operator.GREATER || test == Operator.GREATER_OR_EQUAL || test == Operator.NOT_EQUAL;
    boolean isLimitAbove = test == Operator.GREATER_OR_EQUAL || test == Operator.LESS;
    Operator above = isLimitAbove ? Operator.GREATER_OR_EQUAL : Operator.GREATER;
    return new Infix(
        infix.column(),
        holdsAbove ? Operator.OR : Operator.UNLESS,
        infix,
        new Infix(infix.column(), above, sum, limit, Matching.DEFAULT),
        Matching.DEFAULT);
  }

  /**
   * Returns a window of the last values of a long rate on the agents, or null if the call is not
   * what a long rate is rewritten as.
   */
  static @Nullable Apply lastOnAgents(Apply call) {
    if (!(call.function().equals(Lookup.Function.AVG_OR_ZERO.toString())
        && call.operands().get(0) instanceof Syntax.Subquery steps
        && steps.name().isEmpty()
        && steps.inner() instanceof Reduce sum
        && addsServersUp(sum)
        && Shapes.isCallOf(sum.operand(), "rate")
        && sum.operand().operands().get(0) instanceof Series recent
        && recent.offset().isZero()
        && recent.window().equals(steps.step().multipliedBy(STEPS_OF_A_RATE))
        && isLong(steps.window(), steps.step()))) {
      return null;
    }
    int column = sum.column();
    Syntax last =
        new Syntax.Subquery(
            column,
            over(steps.window(), sum, recent),
            steps.tests(),
            steps.step().multipliedBy(STEPS_OF_AGENTS),
            steps.step(),
            steps.offset(),
            "",
            /* isInFull= */ false);
    return new Apply(column, Lookup.Function.LAST.toString(), List.of(last));
  }

  /** Writes each mean over the steps of a sum of rates as the same rate on the agents. */
  static Syntax asOnAgents(Syntax syntax) {
    return syntax.rewritten(
        part ->
            part instanceof Apply call
                    && (call.function().equals(Lookup.Function.AVG.toString())
                        || call.function().equals(Lookup.Function.AVG_OR_ZERO.toString()))
                    && call.operands().get(0) instanceof Syntax.Subquery steps
                    && steps.offset().isZero()
                    && steps.tests().matchers().isEmpty()
                    && steps.inner() instanceof Reduce sum
                    && addsServersUp(sum)
                    && Shapes.isCallOf(sum.operand(), "rate")
                    && sum.operand().operands().get(0) instanceof Series recent
                    && recent.offset().isZero()
                ? over(steps.window(), sum, recent)
                : part);
  }

  /** Returns a sum of the rates of some series, with another window and no offset. */
  private static Reduce over(Duration window, Reduce sum, Series series) {
    Series other =
        new Series(sum.column(), series.metric(), series.selector(), window, Duration.ZERO);
    return sum.with(sum.by(), new Apply(sum.column(), "rate", List.of(other)));
  }

  private static boolean isNumber(Syntax syntax) {
    return syntax.parts().allMatch(part -> part instanceof Syntax.Literal || part instanceof Infix);
  }

  /** A recorded sum may have been given its rule's labels. */
  private static boolean isSumOfRates(Syntax syntax) {
    return Shapes.isCallOf(syntax, "label_replace")
        ? isSumOfRates(syntax.operands().get(0))
        : syntax instanceof Reduce sum
            && addsServersUp(sum)
            && (Shapes.isCallOf(sum.operand(), "rate")
                || Shapes.isCallOf(sum.operand(), "increase"));
  }

  /**
   * A long rate that has yet to fill says nothing of what came before, and {@code == 0} would page.
   * But the share of one in another is as good over the time so far.
   */
  static Syntax withPartialShares(Syntax syntax) {
    return syntax.rewritten(LongRates::withPartialShare);
  }

  private static Syntax withPartialShare(Syntax part) {
    boolean isShare =
        part instanceof Infix infix
            && infix.operator() == Operator.DIVIDE
            && infix.operands().stream().allMatch(Subqueries::areIn)
            && part.parts().noneMatch(Series.class::isInstance);
    return isShare
        ? part.rewritten(one -> one instanceof Syntax.Subquery it ? it.allowingPart() : one)
        : part;
  }

  /** Only agents know which buckets each server has, and whether two sums are exactly equal. */
  private static boolean needsAgents(Syntax part) {
    return Shapes.isCallOf(part, "histogram_quantile") || !Ties.witnessesOf(part).isEmpty();
  }

  private static boolean addsServersUp(Reduce sum) {
    return sum.aggregate() == Aggregate.SUM
        && sum.by().mode() == LabelChoice.Mode.ONLY
        && !Schema.GAUGES.keepsServersApart(sum.by())
        && sum.by().labels().stream().noneMatch(HistogramQuantile::isOfBuckets);
  }

  private static boolean isLong(Duration window, Duration step) {
    return window.compareTo(LONGEST_ON_AGENTS) > 0
        && window.dividedBy(step) >= FEWEST_STEPS
        && window.toMillis() % step.toMillis() == 0;
  }

  private static Syntax asWindow(Reduce sum, Apply call, Series series, Duration step) {
    int column = sum.column();
    Duration span = step.multipliedBy(STEPS_OF_A_RATE);
    Syntax steps =
        new Syntax.Subquery(
            column,
            over(span, sum, series),
            new Selector(List.of()),
            series.window(),
            step,
            series.offset(),
            "",
            /* isInFull= */ true);
    Syntax rate = new Apply(column, Lookup.Function.AVG_OR_ZERO.toString(), List.of(steps));
    Syntax seconds = new Syntax.Literal(column, BigDecimal.valueOf(series.window().toMillis(), 3));
    return call.function().equals("rate")
        ? rate
        : new Infix(column, Operator.MULTIPLY, rate, seconds, Matching.DEFAULT);
  }
}
