package io.leeway.model.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryTest {
  private static final List<String> WHOLE =
      List.of(
          "quantile ( 0.99 , m { a = 'x' , b =~ 'y' } ) by ( a , b ) within 5 % or 1 tolerate 1 % or 2 missing every 1 s",
          "sum by ( a ) ( m ) / sum by ( a ) ( n ) >= 0.5 for 10 s width 2",
          "count ( m < 7 ) > 3",
          "- ( sum ( rate ( m [ 1m ] offset 5m ) ) + 1 ) / 2 ^ - 3 > 1 or on ( ) absent ( n )",
          "histogram_quantile ( 0.9 , sum by ( le ) ( m ) ) * scalar ( n ) within 1 series ( le )",
          "round ( label_replace ( m , 'a' , '$1' , 'b' , '(.*)' ) , 2 ) > bool 1 within 1",
          "bottomk ( 3 , m ) within 1");

  private static final List<String> STRAY =
      List.of(
          "", "(", ")", "/", ">", "by", "for", "avg", "topk", "'", "0", "-1", "1e-64", "9e63",
          "1e999", "%");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      sum(m) within 1%                         | sum(m) within 1%
      max(m) within 1 without  estimates       | max(m) within 1 without estimates
      avg(m{b='2',a!='1',}) width 1 every 1s   | avg(m{a!="1", b="2"}) within 0.5 every 1000ms
      quantile(.990, m) within 5 or 1%         | quantile(0.99, m) within 1% or 5
      max by (site, pool, site) (m) within 1   | max(m) by (pool, site) within 1
      topk(3e0,m)by(site)within 2%             | topk(3, m) by (site) within 2%
      count(m{a="1"}>=1e3) within 0            | count(m{a="1"} >= 1000) within 0
      sum by (a) (m) / sum(n) by (a) within 1% | sum(m) by (a) / sum(n) by (a) within 1%
      SUM(rate(m[1m30s])) BY (a,) within 1     | sum(rate(m[90s])) by (a) within 1
      ((sum(m)) - (max(n) - 1)) * 2 within 1   | (sum(m) - (max(n) - 1)) * 2 within 1
      -sum(m) * -2^2^3 within 1                | -1 * sum(m) * (-1 * 2 ^ 2 ^ 3) within 1
      (sum(m) or vector(0)) > 2 * 512          | (sum(m) or vector(0)) > 1024 within 5% or 51.2
      max(m) > 1 AND (min(m) < 0) for 1h       | max(m) > 1 and min(m) < 0 for 3600s within 5%
      sum(by) + sum(offset) within 1 # a note  | sum(by) + sum(offset) within 1
      min(m) < -20                             | min(m) < -20 within 5% or 1
      max(m) > 0 for 2m                        | max(m) > 0 for 120s within 5%
      count(m > 5) > 2 for 1.5s within 1       | count(m > 5) > 2 for 1500ms within 1
          sum(m) within 1 tolerate 3 every 1s      | sum(m) within 1 tolerate 3 missing every 1000ms
          max(m) > 0 tolerate 2 or 0.50% missing   | max(m) > 0 within 5% tolerate 0.5% or 2 missing
      rate(a[5m:]) > 0                         | rate(a[5m]) > 0 within 5%
      a unless b for 0m                        | a unless b for 0s within 5%
      a > 0 for 0m keep_firing_for 1m          | a > 0 keep_firing_for 60s within 5%
      a > 0 allow no series, partial windows   | a > 0 within 5% allow partial windows, no series
          sum(m) within 1 tolerate 0               | sum(m) within 1
      """)
  void hasOneCanonicalSpelling(String text, String canonical) {
    assertThat(Query.parse(text)).hasToString(canonical).isEqualTo(Query.parse(canonical));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      median(m) within 1              | 1  | use one of [sum, avg
      sum(m within 1                  | 7  | expected ")", but found "within"
      sum(m)                          | 7  | expected a bound
      sum(m) within 0                 | 15 | must be more than zero
      sum(m{a=1}) within 1            | 9  | expected a value in quotes
      quantile(m) within 1            | 10 | expected a quantile from 0 to 1
      quantile(99, m) within 1        | 10 | write 0.99
      topk(2.5, m) within 1           | 6  | a whole number from 1 to 100
      sum(m) / sum(n) by (a) within 1 | 10 | the same "by" on both
      sum(m) within 1 allow no series | 23 | or in an alert
      sum(m) > 1 allow partial        | 25 | expected "windows"
      max(m) > 5 for 10               | 18 | expected a unit
      max(m) > 5 for 2w               | 16 | between 200ms and a week
      max(m) within 1 every 2h        | 23 | between 200ms and an hour
      max(m) within 1 > 5             | 17 | expected the end of the query
      sum(m) within 1e64              | 1  | too long
          sum(m) within 1 tolerate 1.5    | 26 | a whole number of members
          sum(m) within 1 tolerate -1     | 26 | a whole number of members
          sum(m) within 1 tolerate 101%   | 26 | from 0% to 100%
      """)
  void aMistakeIsPointedAt(String text, int column, String advice) {
    assertThatThrownBy(() -> Query.parse(text))
        .isInstanceOfSatisfying(
            QuerySyntaxException.class, e -> assertThat(e.column()).isEqualTo(column))
        .hasMessageContaining(advice);
  }

  /** A text that the catalog accepted and could not read back would stop every coordinator. */
  @Property(tries = 3_000)
  void whateverIsAcceptedCanBeReadBack(@ForAll("nearMisses") String text) {
    Query query;
    try {
      query = Query.parse(text);
    } catch (QuerySyntaxException e) {
      assertThat(e.column()).isBetween(1, text.length() + 1);
      return;
    }
    assertThat(Query.parse(query.storedText())).isEqualTo(query);
  }

  @Provide
  Arbitrary<String> nearMisses() {
    return Arbitraries.randomValue(
        random -> {
          String[] tokens = WHOLE.get(random.nextInt(WHOLE.size())).split(" ", -1);
          tokens[random.nextInt(tokens.length)] = STRAY.get(random.nextInt(STRAY.size()));
          return String.join(" ", tokens);
        });
  }
}
