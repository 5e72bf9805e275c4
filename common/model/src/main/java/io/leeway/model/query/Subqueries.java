package io.leeway.model.query;

import io.leeway.model.formula.Formula;
import io.leeway.model.query.Syntax.Apply;
import io.leeway.model.query.Syntax.Infix;
import io.leeway.model.query.Syntax.Subquery;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.PackedLabels;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Collects what one expression reads besides its terms: windows over steps, and the alerts. */
final class Subqueries {
  static final Duration USUAL_STEP = Duration.ofMinutes(1);
  static final Duration SHORTEST_STEP = Duration.ofSeconds(1);
  private static final Duration LONGEST_REACH = Duration.ofDays(35);
  private static final int MOST_STEPS = 250_000;
  private static final int MOST_WINDOWS = 32;
  private static final int DEEPEST = 4;
  private static final Set<String> SUMS_AND_MEANS =
      Set.of("sum_over_time", "avg_over_time", Lookup.Function.AVG_OR_ZERO.toString());
  private static final List<String> ANY_LABELS = List.of(PackedLabels.NAME);

  private final Schema schema;
  private final List<Lookup> lookups = new ArrayList<>(0);
  private final Map<Subquery, Expression> sources = new HashMap<>(0);

  /** The calls in the outermost division or subtraction of windows that is being split. */
  private List<Apply> shared = List.of();

  /** Whether that is a division, so that a common factor of its sides cancels. */
  private boolean isRatio;

  Subqueries(Schema schema) {
    this.schema = schema;
  }

  static boolean areIn(Syntax syntax) {
    return syntax.parts().anyMatch(Subqueries::isLookup);
  }

  static boolean isLookup(Syntax part) {
    return part instanceof Subquery || part instanceof Syntax.Alerts;
  }

  static boolean isCallOfOne(Apply call) {
    return call.operands().stream().anyMatch(Subquery.class::isInstance);
  }

  /**
   * Rewrites a window's sum over its count as its mean, so that doubt about the count cancels. The
   * mean is divided by 1, which keeps the labels that the division gave.
   */
  static Infix asMean(Infix infix) {
    if (infix.operator() != Operator.DIVIDE
        || !Shapes.isCallOf(infix.left(), "sum_over_time")
        || !Shapes.isCallOf(infix.right(), "count_over_time")
        || !infix.left().operands().toString().equals(infix.right().operands().toString())) {
      return infix;
    }
    return infix.with(
        new Apply(infix.column(), "avg_over_time", infix.left().operands()),
        new Apply(infix.right().column(), "present_over_time", infix.right().operands()));
  }

  List<Lookup> lookups() {
    return List.copyOf(lookups);
  }

  Formula add(Syntax.Alerts alerts) {
    return add(alerts, new Lookup.Alerts(alerts.selector()), ANY_LABELS);
  }

  /** Splits some arithmetic, whose windows are partners if it divides or subtracts them. */
  Formula addAllIn(Infix infix, Supplier<Formula> split) {
    if (!shared.isEmpty()
        || (infix.operator() != Operator.DIVIDE && infix.operator() != Operator.SUBTRACT)
        || !infix.operands().stream().allMatch(Subqueries::areIn)) {
      return split.get();
    }
    shared =
        infix
            .parts()
            .flatMap(part -> Stream.ofNullable(part instanceof Apply call ? call : null))
            .filter(call -> SUMS_AND_MEANS.contains(call.function()) && isCallOfOne(call))
            .toList();
    isRatio = infix.operator() == Operator.DIVIDE;
    Formula formula = split.get();
    shared = List.of();
    return formula;
  }

  Formula add(Apply call, Need need) {
    Lookup.Window window = windowOf(call, need);
    List<Apply> partners =
        (shared.contains(call) ? shared : List.<Apply>of())
            .stream().filter(other -> isPartner(window, windowOf(other, need))).toList();
    // Until its steps have filled, a rate covers another time than the agents' windows do.
    boolean isComparable = !window.mayBePartial() || (isRatio && !partners.isEmpty());
    Subquery subquery = (Subquery) call.operands().get(0);
    return add(
        subquery,
        window.with(windowsOf(partners), isComparable ? onAgents(call, partners) : null),
        Objects.requireNonNullElse(Shapes.labelsOf(innerOf(subquery)), ANY_LABELS));
  }

  /** Returns null unless the call and all its partners are long rates that agents can hold. */
  private Lookup.@Nullable Window onAgents(Apply call, List<Apply> partners) {
    Apply own = LongRates.lastOnAgents(call);
    List<Apply> others =
        partners.stream().map(LongRates::lastOnAgents).filter(Objects::nonNull).toList();
    try {
      return own == null || others.size() < partners.size()
          ? null
          : windowOf(own, Need.OPTIONAL).with(windowsOf(others), null).asSpare();
    } catch (QuerySyntaxException tooLongForAgents) {
      return null;
    }
  }

  private List<Lookup.Window> windowsOf(List<Apply> calls) {
    return calls.stream().map(call -> windowOf(call, Need.OPTIONAL)).distinct().toList();
  }

  private static boolean isPartner(Lookup.Window one, Lookup.Window other) {
    return one.stepUs() == other.stepUs()
        && one.lengthUs() == other.lengthUs()
        && one.offsetUs() == other.offsetUs()
        && !(one.name().equals(other.name()) && one.inner().equals(other.inner()));
  }

  private static Syntax innerOf(Subquery subquery) {
    return ZeroCounts.markCompared(subquery.inner(), /* isAlert= */ true);
  }

  private Lookup.Window windowOf(Apply call, Need need) {
    Lookup.Function function =
        Arrays.stream(Lookup.Function.values())
            .filter(one -> one.toString().equals(call.function()))
            .findAny()
            .orElseThrow(() -> refusalOf(call));
    if (call.operands().size() != 1) {
      throw call.refusal(call.function() + " takes 1 argument");
    }
    Subquery subquery = (Subquery) call.operands().get(0);
    Duration step = subquery.step().isZero() ? USUAL_STEP : subquery.step();
    check(subquery, step);
    Manner manner = Manner.ofSteps(microsOf(step), schema.manner().allowsPartialWindows());
    Syntax inner = innerOf(subquery);
    Expression source =
        sources.computeIfAbsent(
            subquery, first -> Splitter.split(inner, schema.sharing("").in(manner)));
    Liveness.check(source);
    boolean needsSeries =
        need == Need.REQUIRED
            && !schema.manner().allowsNoSeries()
            && !(inner instanceof Syntax.Alerts)
            && !Shapes.isCondition(inner);
    return new Lookup.Window(
        function,
        source,
        subquery.name(),
        subquery.tests(),
        microsOf(subquery.window()),
        microsOf(subquery.offset()),
        manner.allowsPartialWindows() && !subquery.isInFull(),
        needsSeries,
        List.of(),
        null,
        /* isSpare= */ false);
  }

  private Formula add(Syntax written, Lookup lookup, List<String> labels) {
    if (!lookups.contains(lookup)) {
      lookups.add(lookup);
    }
    if (countWindows(lookups) > MOST_WINDOWS) {
      throw written.refusal("a query can have at most " + MOST_WINDOWS + " windows over answers");
    }
    return new Formula.Given(lookups.indexOf(lookup), labels);
  }

  /** A window counts once, however many shares it is in. */
  private static long countWindows(List<Lookup> lookups) {
    return lookups.stream()
        .flatMap(one -> Stream.ofNullable(one instanceof Lookup.Window it ? it : null))
        .map(window -> window.with(List.of(), null))
        .distinct()
        .mapToLong(window -> 1 + countWindows(window.inner().lookups()))
        .sum();
  }

  private static QuerySyntaxException refusalOf(Apply call) {
    String advice =
        switch (call.function()) {
          case "rate", "irate", "increase" ->
              "take the rate inside the aggregate, as in sum(rate(m[5m]))";
          case "delta", "idelta", "deriv", "predict_linear", "changes", "resets" ->
              "compare max_over_time with min_over_time, or the value with its offset";
          default -> "use one of " + Arrays.toString(Lookup.Function.values());
        };
    return call.refusal(
        "%s cannot be taken of a subquery or a recorded name: %s"
            .formatted(call.function(), advice));
  }

  private static void check(Subquery subquery, Duration step) {
    if (step.compareTo(SHORTEST_STEP) < 0) {
      throw subquery.refusal("write a step of at least 1s");
    } else if (step.compareTo(subquery.window()) > 0) {
      throw subquery.refusal(
          "a window must be as long as its step, which is 1m unless you write one as in [30s:5s], or give a recording rule's group an interval");
    } else if (subquery.window().plus(subquery.offset()).compareTo(LONGEST_REACH) > 0) {
      throw subquery.refusal("a window and its offset can be at most 35d together");
    } else if (subquery.window().dividedBy(step) > MOST_STEPS) {
      throw subquery.refusal(
          "a window can have at most " + MOST_STEPS + " steps: write a longer step");
    } else if (depthOf(subquery) > DEEPEST) {
      throw subquery.refusal("windows can be nested at most " + DEEPEST + " deep");
    }
  }

  private static int depthOf(Syntax syntax) {
    return syntax
        .parts()
        .mapToInt(part -> part instanceof Subquery it ? 1 + depthOf(it.inner()) : 0)
        .max()
        .orElse(0);
  }

  private static long microsOf(Duration time) {
    return 1_000 * time.toMillis();
  }
}
