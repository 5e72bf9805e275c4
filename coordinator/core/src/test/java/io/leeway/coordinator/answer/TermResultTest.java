package io.leeway.coordinator.answer;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Sampled.Member;
import io.leeway.model.query.Query;
import io.leeway.model.reduction.Reduction;
import io.leeway.model.reduction.TopK;
import io.leeway.model.work.WorkMeter;
import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** Every kind of query against brute force, however the members are split between coordinators. */
class TermResultTest {
  private static final int PASSES = 3;

  /** An expression, and its value by the plainest means from values in rising order. */
  record Case(String expression, ToDoubleFunction<List<Double>> bruteForce) {
    Query query() {
      return Query.parse(expression + " within 2");
    }

    Reduction reduction() {
      return query().expression().terms().get(0).reduction();
    }

    double truth(Sampled fleet) {
      return bruteForce.applyAsDouble(fleet.values().stream().sorted().toList());
    }

    @Override
    public String toString() {
      return expression;
    }
  }

  @Provide
  Arbitrary<Case> cases() {
    return Arbitraries.of(
        new Case("sum(m)", TermResultTest::sum),
        new Case("avg(m)", values -> sum(values) / values.size()),
        new Case("min(m)", values -> values.get(0)),
        new Case("max(m)", values -> values.get(values.size() - 1)),
        percentile(0),
        percentile(7),
        percentile(50),
        percentile(99),
        percentile(100),
        new Case("count(m > 2)", values -> count(values, value -> value > 2)),
        new Case("count(m >= 2)", values -> count(values, value -> value >= 2)),
        new Case("count(m < 2)", values -> count(values, value -> value < 2)),
        new Case("count(m <= 0.01)", values -> count(values, value -> value <= 0.01)),
        new Case("count(m >= -1000)", List::size),
        new Case("count(m > 5000)", values -> 0),
        new Case("topk(5, m)", values -> values.get(Math.max(0, values.size() - 5))),
        new Case("bottomk(3, m)", values -> values.get(Math.min(3, values.size()) - 1)));
  }

  @Property(tries = 2_000)
  void theRangeHoldsTheTruthWhereverItWasExpected(
      @ForAll("cases") Case asked, @ForAll Random random, @ForAll boolean someMissing) {
    Sampled fleet = new Sampled(random, someMissing);
    long guess = random.nextInt(-300_000, 300_000);
    Interval focus = new Interval(guess, guess + (1L << random.nextInt(20)));

    Result result = fleet.find(asked.reduction(), focus).result(asked.query());

    Range range = result.range();
    assertThat(range == null).isEqualTo(result.missing() == result.members());
    if (range != null) {
      assertThat(asked.truth(fleet)).isBetween(range.lo(), range.hi());
    }
    if (result.status() == Status.BOUNDED) {
      assertThat(result.missing()).isZero();
      assertThat(requireNonNull(range).hi() - range.lo()).isLessThanOrEqualTo(4);
    }
  }

  /**
   * As a round does it: probe whom the reduction blames, and look closer at where the result was.
   */
  @Property(tries = 2_000)
  void probingThoseThatBlurItMeetsTheBound(@ForAll("cases") Case asked, @ForAll Random random) {
    Sampled fleet = new Sampled(random, false);
    TermResult termResult = fleet.find(asked.reduction(), Interval.ZERO);
    Interval result = termResult.summary().value();
    double allowed = 3.9 / Sampled.METRIC.tick();

    fleet.probe(
        asked.reduction() instanceof SelectiveReduction selective
            ? selective.worthProbing(result, allowed, Sampled.METRIC)
            : member -> true);
    for (int pass = 0; pass < PASSES; pass++) {
      termResult = fleet.find(asked.reduction(), termResult.summary().value());
    }

    assertThat(termResult.result(asked.query()).status()).isEqualTo(Status.BOUNDED);
  }

  @Property
  void aRankingNamesTrueValuesAndRanksAndNobodyElseBeatsItsCutOff(
      @ForAll Random random, @ForAll boolean highest) {
    Sampled fleet = new Sampled(random, random.nextBoolean());
    int k = 1 + random.nextInt(6);
    int sign = highest ? 1 : -1;
    Query query = Query.parse((highest ? "topk(" : "bottomk(") + k + ", m) within 2");

    Result result = fleet.find(new TopK(k, sign), Interval.ZERO).result(query);

    Map<String, Ranked> named =
        result.ranking().stream().collect(Collectors.toMap(Ranked::source, ranked -> ranked));
    assertThat(named).hasSize(Math.min(k, result.members() - result.missing()));
    for (Member member : fleet.members) {
      Ranked ranked = named.get(member.id());
      Range cutOff = result.range();
      if (ranked != null) {
        int rank = 1 + count(fleet.values(), other -> sign * other > sign * member.value());
        assertThat(member.value()).isBetween(ranked.range().lo(), ranked.range().hi());
        assertThat(rank).isBetween(ranked.bestRank(), ranked.worstRank());
      } else if (cutOff != null) {
        assertThat(sign * member.value()).isLessThanOrEqualTo(highest ? cutOff.hi() : -cutOff.lo());
      }
    }
  }

  @Property
  void aRankIsCertainOnceItsMemberStandsApart(@ForAll Random random) {
    Sampled fleet = new Sampled(random, false);
    fleet.probe(member -> true);

    Result result =
        fleet.find(new TopK(4, 1), Interval.ZERO).result(Query.parse("topk(4, m) within 2"));

    assertThat(result.ranking()).allMatch(ranked -> ranked.bestRank() == ranked.worstRank());
  }

  @Property
  void aRatioHoldsTheTruthOrSaysWhyItHasNoValue(@ForAll Random random) {
    Sampled top = new Sampled(random, random.nextBoolean());
    Sampled bottom = new Sampled(random, random.nextInt(4) == 0);
    bottom.probe(member -> random.nextInt(10) > 0);
    TermResult denominator = bottom.find(Reduction.SUM, Interval.ZERO);

    Result result =
        Evaluation.ofGauges(
                Query.parse("sum(m) / sum(m) within 5%"),
                List.of(top.find(Reduction.SUM, Interval.ZERO), denominator),
                top.members.size() + bottom.members.size(),
                WorkMeter.unlimited())
            .result();

    Range range = result.range();
    if (range != null) {
      // Compared as numbers, since isBetween would put -0.0 below 0.0.
      double truth = sum(top.values()) / sum(bottom.values());
      assertThat(range).matches(r -> r.lo() <= truth && truth <= r.hi(), "holds " + truth);
    } else if (result.missing() == 0) {
      assertThat(result.reason()).isEqualTo(Reason.DIVISION_BY_ZERO);
      assertThat(0L)
          .isBetween(denominator.summary().value().lo(), denominator.summary().value().hi());
    }
    boolean anyMissing =
        Stream.concat(top.members.stream(), bottom.members.stream())
            .anyMatch(member -> member.evidence() == null);
    assertThat(anyMissing && result.status() == Status.BOUNDED).isFalse();
  }

  private static Case percentile(int percent) {
    return new Case(
        "quantile(" + percent / 100.0 + ", m)",
        values -> values.get(Math.max(1, (percent * values.size() + 99) / 100) - 1));
  }

  private static int count(List<Double> values, Predicate<Double> test) {
    return (int) values.stream().filter(test).count();
  }

  private static double sum(List<Double> values) {
    return values.stream().reduce(0.0, Double::sum);
  }
}
