package io.leeway.model.formula;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import io.leeway.model.query.Schema;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.number.Range;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormulaTest {
  private static final double INFINITY = Double.POSITIVE_INFINITY;
  private static final Schema SERIES = Schema.SERIES;
  private static final List<String> VALUES = List.of("", "x", "y");

  private static final List<String> OPERATORS =
      List.of(
          "+",
          "-",
          "*",
          "/",
          ">",
          "<=",
          "==",
          "!=",
          ">= bool",
          "< bool",
          "and",
          "or",
          "unless",
          "and on (a)",
          "or on ()",
          "unless on ()",
          "or on (a)",
          "/ on (a) group_left ()",
          "- on () group_right ()",
          "> on () group_left ()",
          "* on (a)",
          "< ignoring (a)",
          "+ on (a) group_left (b)",
          "== on (b) group_right (a)");

  private static final List<String> FUNCTIONS =
      List.of(
          "sum(%s)",
          "sum by (a) (%s)",
          "max by (a) (%s)",
          "min(%s)",
          "avg(%s)",
          "count(%s)",
          "count by (b) (%s)",
          "topk(2, %s)",
          "bottomk by (a) (1, %s)",
          "stddev(%s)",
          "stdvar by (a) (%s)",
          "abs(%s)",
          "sqrt(%s)",
          "clamp_min(%s, 1)",
          "round(%s, 2)",
          "absent(%s)",
          "(%s) > 1",
          "2 / (%s)",
          "0 < (%s)",
          "(%s) or vector(0)");

  private static final List<String> TERMS =
      List.of("sum(m)", "sum by (a) (m)", "sum by (a, b) (m)");

  /** Each term has true groups, and is known only vaguely. */
  @Property(tries = 10_000, seed = "18")
  void whatIsTrueOfExactTermsIsAllowedByAnyVaguerOnes(@ForAll Random random) {
    Formula formula = anyFormula(random);
    int terms = (int) formula.parts().filter(Formula.Leaf.class::isInstance).count();
    List<Vector> exact = new ArrayList<>(Collections.nCopies(terms, Vector.EMPTY));
    List<Vector> vague = new ArrayList<>(exact);
    for (Formula part : formula.parts().toList()) {
      if (part instanceof Formula.Leaf leaf) {
        exact.set(leaf.term(), anyGroups(leaf.labels(), random));
        vague.set(leaf.term(), blurred(exact.get(leaf.term()), leaf.labels(), random));
      }
    }

    Vector truth = formula.evaluate(new Formula.Inputs(exact, 0));
    Vector known = formula.evaluate(new Formula.Inputs(vague, 0));

    for (Labels group : groupsOf(List.of("a", "b"))) {
      assertAllows(
          known.get(group), truth.get(group), () -> formula + " of " + vague + " at " + group);
    }
  }

  @Property(tries = 2_000, seed = "18")
  void aRankingHoldsTheTrueRanksAndCutOff(@ForAll Random random) {
    List<String> labels = List.of("a", "b");
    Vector exact = anyGroups(labels, random);
    Vector known = blurred(exact, labels, random);
    int sign = random.nextBoolean() ? 1 : -1;
    Ranking ranking = new Ranking(random.nextInt(1, 5), sign, new Formula.Leaf(0, labels));
    List<Double> descending =
        exact.samples().stream()
            .map(one -> sign * valueOf(one))
            .sorted(Comparator.reverseOrder())
            .toList();

    List<Labels> leaders = ranking.leaders(known);

    Standings standings = new Standings(ranking, known);
    int[] places = standings.leaders();
    for (int leader : places) {
      double value = sign * valueOf(exact.get(known.labels(leader)));
      int rank = 1 + (int) descending.stream().filter(other -> other > value).count();
      int[] contenders = standings.contenders(places);
      assertThat(rank)
          .isBetween(
              standings.bestRank(contenders, leader), standings.worstRank(contenders, leader));
    }
    if (!leaders.isEmpty()) {
      Range cutOff = standings.cutOff(places);
      double last = sign * descending.get(Math.min(ranking.k(), descending.size()) - 1);
      assertThat(cutOff.lo() <= last && last <= cutOff.hi()).isTrue();
      double limit = sign > 0 ? cutOff.hi() : -cutOff.lo();
      assertThat(exact.samplesBesides(Set.copyOf(leaders)))
          .allMatch(other -> sign * valueOf(other) <= limit);
    }
  }

  @Property(tries = 2_000, seed = "18")
  void aHistogramsBucketHoldsTheQuantileOfItsObservations(@ForAll Random random) {
    double[] observed = random.doubles(random.nextInt(1, 30), 0.01, 9).sorted().toArray();
    int index = random.nextInt(observed.length);
    double truth = observed[index];
    Map<Labels, Sample> classic = new HashMap<>();
    for (String edge : List.of("0.5", "1", "2.5", "5", "+Inf")) {
      double most = Double.parseDouble(edge.replace("Inf", "Infinity"));
      double count = (double) Arrays.stream(observed).filter(value -> value <= most).count();
      classic.put(Labels.of(List.of("le"), List.of(edge)), Sample.certain(Range.exactly(count)));
    }
    Map<Labels, Sample> exponential = new HashMap<>();
    for (double value : observed) {
      double base = random.nextBoolean() ? 2 : 4;
      double lo = Math.pow(base, Math.floor(Math.log(value) / Math.log(base)));
      exponential.merge(
          Labels.of(List.of("bucket"), List.of(lo + "," + lo * base)),
          Sample.certain(Range.exactly(1)),
          (sum, one) -> Sample.certain(Range.exactly(valueOf(sum) + 1)));
    }

    Map.of("le", classic, "bucket", exponential)
        .forEach(
            (label, buckets) -> {
              Vector exact = new Vector(buckets, null);
              double q = (index + 0.5) / observed.length;
              Formula quantile =
                  new HistogramQuantile(q, new Formula.Leaf(0, List.of(label)), false);
              for (Vector known : List.of(exact, blurred(exact, List.of(label), random))) {
                Vector result =
                    quantile.evaluate(
                        new Formula.Inputs(
                            List.of(known), List.of(), 0, WorkMeter.unlimited(), true));
                assertAllows(
                    result.get(Labels.NONE), Sample.certain(Range.exactly(truth)), known::toString);
              }
            });
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      sum(m) * 8 - sum(n) * 8            | 1000 | 900 | 8   | 0.5  | 0.5
      sum(m) / sum(n) * 100              | 50   | 200 | 1   | 0.9  | 3.6
      sum(m) / sum(n)                    | 0    | 200 | 0.1 | 9    | 40
      round(sum(m) + 2 * max(n))         | 5    | 5   | 4   | 2    | 1
      sum(m) > 0 and sum(n) > 0          | 5    | 70  | 2   | 2    | 7
      """)
  void aWidthIsSharedBySensitivity(
      String text, double first, double second, double width, double forFirst, double forSecond) {
    Formula formula = Query.parse(text + " within 1").expression().formula();
    List<Vector> values =
        Stream.of(first, second)
            .map(value -> Vector.of(Sample.certain(Range.exactly(value))))
            .toList();

    Sensitivity shares = new Sensitivity(formula, new Formula.Inputs(values, 0), any -> width);

    assertThat(new double[] {shares.widthOf(0, Labels.NONE), shares.widthOf(1, Labels.NONE)})
        .containsExactly(new double[] {forFirst, forSecond}, within(1e-9));
  }

  @Test
  void termsThatMeetShareAWidthByTheirClaims() {
    Formula formula = Query.parse("sum(m) * 2 - sum(n) within 1").expression().formula();
    Vector value = Vector.of(Sample.certain(Range.exactly(100)));
    Sensitivity shares =
        new Sensitivity(formula, new Formula.Inputs(List.of(value, value), 0), any -> 8);

    shares.shareBy(term -> term == 0 ? 3 : 1);

    assertThat(shares.widthOf(0, Labels.NONE)).isEqualTo(3);
    assertThat(shares.widthOf(1, Labels.NONE)).isEqualTo(2);
  }

  /** The truth is known only to within rounding, which may leave a comparison open. */
  private static void assertAllows(
      @Nullable Sample known, @Nullable Sample truth, Supplier<String> what) {
    Truth present = Sample.presenceOf(truth);
    if (present != Truth.UNKNOWN) {
      assertThat(Sample.presenceOf(known)).as(what).isIn(present, Truth.UNKNOWN);
    }
    if (known != null && known.range() != null && truth != null && present == Truth.TRUE) {
      assertThat(truth.range()).as(what).isNotNull();
      assertThat(Truth.of(known.range(), Operator.EQUAL, truth.range()))
          .as(what)
          .isNotEqualTo(Truth.FALSE);
    }
  }

  private static Formula anyFormula(Random random) {
    while (true) {
      try {
        return Query.parse("(" + anyText(random, 3) + ") * 1 within 1")
            .withSchema(SERIES)
            .expression()
            .formula();
      } catch (QuerySyntaxException e) {
        // Its labels do not match, so try another.
      }
    }
  }

  private static String anyText(Random random, int depth) {
    if (depth == 0 || random.nextInt(5) == 0) {
      return pick(TERMS, random);
    }
    return random.nextBoolean()
        ? pick(FUNCTIONS, random).formatted(anyText(random, depth - 1))
        : "(%s) %s (%s)"
            .formatted(
                anyText(random, depth - 1), pick(OPERATORS, random), anyText(random, depth - 1));
  }

  private static Vector anyGroups(List<String> labels, Random random) {
    Map<Labels, Sample> groups = new HashMap<>();
    for (Labels group : groupsOf(labels)) {
      if (random.nextInt(3) > 0) {
        groups.put(group, Sample.certain(Range.exactly(random.nextInt(-2, 5))));
      }
    }
    return new Vector(groups, null);
  }

  /** Widens values, doubts groups, adds ones that are not there, and leaves some unlisted. */
  private static Vector blurred(Vector exact, List<String> labels, Random random) {
    boolean mayHide = !labels.isEmpty() && random.nextInt(4) == 0;
    Map<Labels, Sample> listed = new HashMap<>();
    Range hidden = Range.exactly(1);
    for (Map.Entry<Labels, Sample> group : exact.listed().entrySet()) {
      double value = valueOf(group.getValue());
      Range range = new Range(value - slack(random), value + slack(random));
      if (mayHide && random.nextInt(3) == 0) {
        hidden = hidden.hull(range);
      } else {
        listed.put(
            group.getKey(),
            random.nextInt(8) == 0 ? Sample.possible(range) : Sample.certain(range));
      }
    }
    Labels another = pick(groupsOf(labels), random);
    if (exact.get(another) == null && random.nextInt(4) == 0) {
      listed.put(another, Sample.possible(Range.exactly(random.nextInt(5))));
    }
    return new Vector(listed, mayHide ? Sample.possible(hidden) : null);
  }

  private static double slack(Random random) {
    return random.nextInt(30) == 0 ? INFINITY : Math.max(0, random.nextInt(-4, 3) / 2.0);
  }

  private static List<Labels> groupsOf(List<String> labels) {
    List<Labels> groups = List.of(Labels.NONE);
    for (String label : labels) {
      groups =
          groups.stream()
              .flatMap(group -> VALUES.stream().map(value -> group.with(label, value)))
              .toList();
    }
    return groups;
  }

  private static double valueOf(@Nullable Sample exact) {
    return requireNonNull(requireNonNull(exact).range()).lo();
  }

  private static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
