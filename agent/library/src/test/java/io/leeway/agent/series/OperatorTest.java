package io.leeway.agent.series;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.expression.Aggregation;
import io.leeway.protocol.expression.Binary;
import io.leeway.protocol.expression.Call;
import io.leeway.protocol.expression.Constant;
import io.leeway.protocol.expression.LabelChoice;
import io.leeway.protocol.expression.LabelMatcher;
import io.leeway.protocol.expression.LabelReplace;
import io.leeway.protocol.expression.Matching;
import io.leeway.protocol.expression.Matching.Cardinality;
import io.leeway.protocol.expression.Operator;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.ServerExpression;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorTest extends StoreFixture {
  private static final LabelChoice ON_K = LabelChoice.only(List.of("k"));

  @ParameterizedTest
  @CsvSource({
    "-, [a]=6.0 [b]=-2.0",
    "/, [a]=4.0 [b]=0.5",
    ">, [a]=8.0",
    "> bool, [a]=1.0 [b]=0.0",
    "and, [a]=8.0 [b]=2.0",
    "unless, [c]=1.0",
    "or, [a]=8.0 [b]=2.0 [c]=1.0 [d]=5.0"
  })
  void seriesArePairedByTheirLabels(String symbol, String expected) {
    ServerExpression paired = sum(Binary.of(Operator.of(symbol), X, Y), "k");
    assertThat(evaluate(paired, "x k a 8", "x k b 2", "x k c 1", "y k b 4", "y k a 2", "y k d 5"))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"SUM, 8.0", "MIN, 1.0", "MAX, 7.0", "COUNT, 2.0", "AVG, 4.0", "STDDEV, 3.0"})
  void eachAggregation(Aggregation.Function function, String expected) {
    assertThat(evaluate(Aggregation.of(function, X), "x k a 1", "x k b 7")).isEqualTo(expected);
  }

  @Test
  void aSumHoldsWhatRoundingWouldLose() {
    evaluate(sum(X), "x k a 2", "x k b 8", "x k c 1e100", "x k d -1e100");
    assertHolds(sum(X), 10);
  }

  @Test
  void aComparisonThatIsTooCloseToCallLeavesOnlyItsOwnSeriesInDoubt() {
    ServerExpression share = Binary.of(Operator.DIVIDE, X, new Constant(10));
    ServerExpression over =
        sum(Binary.of(Operator.GREATER_OR_EQUAL, share, new Constant(0.1)), "k");
    assertThat(evaluate(over, "x k a 1", "x k b 5", "x k c 0"))
        .isEqualTo("[a]=-Infinity..Infinity? [b]=0.5");
  }

  @Test
  void anAggregationRemovesTheServersLabelsLikeAnyOthers() {
    assertThat(evaluate(sum(sum(X, "instance"), "site"), "x 1")).isEqualTo("[]=1.0");
  }

  @Test
  void aBucketThatAnAddedHistogramLacksHoldsAtMostWhatItsNextDoes() {
    String[] page = {"x j a le 1 2", "x j a le +Inf 3", "x j b le +Inf 4"};
    assertThat(evaluate(sum(X, "le"), page)).isEqualTo("[1.0]=2.0..6.0 [+Inf]=7.0");
  }

  @Test
  void aFilterKeepsTheSeriesValueOnWhicheverSideItIs() {
    assertThat(evaluate(Binary.of(Operator.LESS, new Constant(2), X), "x k a 1", "x k b 7"))
        .isEqualTo("[k, b]=7.0");
  }

  @Test
  void severalPartnersAreAmbiguousUnlessOneSideIsGrouped() {
    String[] page = {"x k a n 1 2", "x k a n 2 3", "y k a v old 10"};
    Matching grouped = new Matching(ON_K, Cardinality.GROUP_LEFT, List.of("v"));
    Matching reversed = new Matching(ON_K, Cardinality.GROUP_RIGHT, List.of());

    assertThat(evaluate(new Binary(Operator.MULTIPLY, X, Y, Matching.oneToOne(ON_K)), page))
        .isEqualTo("AMBIGUOUS");
    assertThat(evaluate(sum(new Binary(Operator.MULTIPLY, X, Y, grouped), "v"), page))
        .isEqualTo("[old]=50.0");
    assertThat(evaluate(new Binary(Operator.MULTIPLY, Y, X, grouped), page)).isEqualTo("AMBIGUOUS");
    assertThat(evaluate(sum(new Binary(Operator.SUBTRACT, Y, X, reversed), "n"), page))
        .isEqualTo("[1]=8.0 [2]=7.0");
  }

  @Test
  void aCopiedLabelFollowsThePartnerThatIsPresent() {
    ServerExpression active = Binary.of(Operator.EQUAL, Y, new Constant(1));
    Matching grouped = new Matching(LabelChoice.NONE, Cardinality.GROUP_LEFT, List.of("v"));
    ServerExpression byVersion = sum(new Binary(Operator.MULTIPLY, X, active, grouped), "v");

    assertThat(evaluate(byVersion, "x 5", "y v a 1", "y v b 0")).isEqualTo("[a]=5.0");
    assertThat(evaluate(byVersion, "x 5", "y v a 0", "y v b 1")).isEqualTo("[b]=5.0");
  }

  @Test
  void aValueThatIsNoNumberIsReportedBelowAllNumbersAndMaxPassesOverIt() {
    ServerExpression share = Binary.of(Operator.DIVIDE, X, Y);
    String[] page = {"x k a 0", "y k a 0", "x k b 1", "y k b 2"};

    assertThat(evaluate(sum(share, "k"), page))
        .isEqualTo("[a]=-Infinity.." + -0x1p1023 + " [b]=0.5");
    assertThat(evaluate(Aggregation.of(Aggregation.Function.MAX, share), page)).isEqualTo("0.5");
  }

  @Test
  void theServersLabelsAreLabelsOfEverySeriesAndWinOverItsOwn() {
    ServerExpression here =
        SeriesSelector.of("x", new LabelMatcher("site", LabelMatcher.Kind.MATCHES, "a.."));
    ServerExpression elsewhere =
        SeriesSelector.of("x", new LabelMatcher("site", LabelMatcher.Kind.EQUAL, "lon"));

    assertThat(evaluate(sum(here, "site", "instance", "exported_site"), "x site lon 1"))
        .isEqualTo("[lon, s1, ams]=1.0");
    assertThat(evaluate(elsewhere, "x site lon 1")).isEmpty();
  }

  @Test
  void aLabelIsReplacedOnlyWhereThePatternMatches() {
    ServerExpression classes = sum(new LabelReplace(X, "c", "${1}xx", "c", "([45]).."), "c");
    assertThat(evaluate(classes, "x c 500 1", "x c 503 2", "x c 200 4"))
        .isEqualTo("[5xx]=3.0 [200]=4.0");
  }

  @Test
  void timeMovesOnAndAbsenceIsNoticed() {
    ServerExpression age = Binary.of(Operator.SUBTRACT, Call.of(Call.Function.TIME), X);
    assertThat(evaluate(age, "x 900")).isEqualTo("101.0");
    assertThat(evaluate(age, "x 900")).isEqualTo("102.0");
    assertThat(evaluate(Call.of(Call.Function.ABSENT, Y), "x 900")).isEqualTo("1.0");
    assertThat(evaluate(Call.of(Call.Function.ABSENT, Y), "y 900")).isEmpty();
  }

  private String evaluate(ServerExpression expression, String... lines) {
    want(expression);
    scrape(lines);
    return read(expression);
  }
}
