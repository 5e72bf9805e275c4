package io.leeway.coordinator.evidence;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.coordinator.answer.Evaluation;
import io.leeway.coordinator.answer.Ranked;
import io.leeway.coordinator.answer.Reason;
import io.leeway.coordinator.answer.Result;
import io.leeway.coordinator.answer.Status;
import io.leeway.coordinator.answer.TermResult;
import io.leeway.model.keyed.Distribution;
import io.leeway.model.keyed.Listing;
import io.leeway.model.query.Query;
import io.leeway.model.query.Term;
import io.leeway.model.reduction.Quantile;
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

  /** An expression, and its value by the plainest means from values in rising order. */
  record Case(String expression, ToDoubleFunction<List<Double>> bruteForce) {
    Query query() {
      return Query.parse(expression + " within 2");
    }

    Term term() {
      return query().expression().terms().get(0);
    }

    double truth(List<Double> values) {
      return bruteForce.applyAsDouble(values.stream().sorted().toList());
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

    Result result = fleet.answer(asked.query(), anyListing(asked.term(), random));

    Range range = result.range();
    assertThat(result.missing()).isEqualTo(fleet.values().size() - fleet.reportedValues().size());
    assertThat(range == null).isEqualTo(result.missing() == result.members());
    if (range != null) {
      assertHolds(range, asked.truth(fleet.values()));
      assertHolds(
          requireNonNullElse(result.reported(), range), asked.truth(fleet.reportedValues()));
    }
    if (result.status() == Status.BOUNDED) {
      assertThat(result.missing()).isZero();
      assertThat(requireNonNull(range).width()).isLessThanOrEqualTo(4);
    }
  }

  /** As a round does it: probe, and look closer at where the result was. */
  @Property(tries = 2_000)
  void probingMeetsTheBound(@ForAll("cases") Case asked, @ForAll Random random) {
    Sampled fleet = new Sampled(random, false);
    Listing listing = anyListing(asked.term(), random);
    Range first = requireNonNull(fleet.answer(asked.query(), listing).range());

    fleet.probe();
    if (asked.term().reduction() instanceof Quantile) {
      listing =
          Listing.ofBins(first, Range.ALL, Distribution.bitsFor(first, 4, fleet.servers.size()));
    }

    assertThat(fleet.answer(asked.query(), listing).status()).isEqualTo(Status.BOUNDED);
  }

  @Property
  void aRankingNamesTrueValuesAndRanksAndNobodyElseBeatsItsCutOff(
      @ForAll Random random, @ForAll boolean highest) {
    Sampled fleet = new Sampled(random, random.nextBoolean());
    int k = 1 + random.nextInt(6);
    int sign = highest ? 1 : -1;
    Query query = Query.parse((highest ? "topk(" : "bottomk(") + k + ", m) within 2");

    Result result = fleet.answer(query, Listing.of(k));

    Map<String, Ranked> named =
        result.ranking().stream().collect(Collectors.toMap(Ranked::source, ranked -> ranked));
    assertThat(named).hasSize(Math.min(k, result.members() - result.missing()));
    for (Sampled.Server member : fleet.servers) {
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

  @Property(tries = 20)
  void aLeaderHasOpenEndsAndAnyRankWhileTheCatalogIsUnconfirmed(@ForAll Random random) {
    Result known =
        new Sampled(random, false).answer(Query.parse("topk(4, m) within 2"), Listing.of(4));

    List<Ranked> leaders = known.unconfirmed().ranking();

    assertThat(leaders)
        .extracting(Ranked::reported)
        .isEqualTo(known.ranking().stream().map(Ranked::range).toList());
    assertThat(leaders)
        .allMatch(leader -> leader.range().equals(Range.ALL))
        .allMatch(leader -> leader.bestRank() == 1 && leader.worstRank() == Integer.MAX_VALUE);
  }

  @Property
  void aRankIsCertainOnceItsMemberStandsApart(@ForAll Random random) {
    Sampled fleet = new Sampled(random, false);
    fleet.probe();

    Result result = fleet.answer(Query.parse("topk(4, m) within 2"), Listing.of(4));

    assertThat(result.ranking()).allMatch(ranked -> ranked.bestRank() == ranked.worstRank());
  }

  @Property
  void aRatioHoldsTheTruthOrSaysWhyItHasNoValue(@ForAll Random random) {
    Sampled top = new Sampled(random, random.nextBoolean());
    Sampled bottom = new Sampled(random, random.nextInt(4) == 0);
    if (random.nextBoolean()) {
      bottom.probe();
    }
    Query query = Query.parse("sum(m) / sum(m) within 5%");
    Term sum = query.expression().terms().get(0);
    TermResult denominator = bottom.find(sum, Listing.ALL);

    Result result =
        Evaluation.of(
                query,
                List.of(top.find(sum, Listing.ALL), denominator),
                top.servers.size() + bottom.servers.size(),
                true,
                WorkMeter.unlimited())
            .result();

    Range range = result.range();
    double truth = sum(top.values()) / sum(bottom.values());
    if (range != null && Double.isNaN(truth)) {
      // Only missing members can hide that it is 0 / 0, and then nothing may be claimed of it.
      assertThat(result.missing()).isPositive();
      assertThat(range).isEqualTo(Range.ALL);
    } else if (range != null) {
      assertHolds(range, truth);
    } else if (result.missing() == 0) {
      assertThat(result.reason()).isEqualTo(Reason.DIVISION_BY_ZERO);
      assertHolds(requireNonNull(denominator.reportedValue()), 0);
    }
    boolean anyMissing =
        Stream.concat(top.servers.stream(), bottom.servers.stream())
            .anyMatch(member -> member.evidence() == null);
    assertThat(anyMissing && result.status() == Status.BOUNDED).isFalse();
  }

  /** A quantile's window is anywhere, as it is when the result has jumped. */
  private static Listing anyListing(Term term, Random random) {
    if (term.reduction() instanceof TopK top) {
      return Listing.of(top.k() + random.nextInt(3));
    } else if (term.reduction() instanceof Quantile) {
      double guess = random.nextInt(-1_200, 1_200);
      Range window = new Range(guess, guess + Math.scalb(1.0, random.nextInt(-8, 12)));
      return Listing.ofBins(window, new Range(-1_000, 1_000), random.nextInt(20));
    }
    return Listing.ALL;
  }

  /** It compares numbers, since isBetween would put -0.0 below 0.0. */
  private static void assertHolds(Range range, double truth) {
    assertThat(range).matches(ends -> ends.lo() <= truth && truth <= ends.hi(), "holds " + truth);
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
