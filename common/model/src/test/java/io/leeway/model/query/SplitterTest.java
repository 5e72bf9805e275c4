package io.leeway.model.query;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.model.formula.Formula;
import io.leeway.model.formula.Labels;
import io.leeway.model.formula.Truth;
import io.leeway.model.formula.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class SplitterTest {
  private static final Set<String> SERVER_LABELS = Set.of("instance", "site", "region");

  /** Each query is followed by its terms: the reduction, the agents' expression and the members. */
  private static final String SPLITS =
      """
      sum(rate(http_requests_total{code=~"5..", region="eu-west"}[10s])) / sum(rate(http_requests_total{region="eu-west"}[10s])) * 100 within 5% or 0.01
        sum(sum(rate(http_requests_total{code=~"5.."}[10s])){region="eu-west"})
        sum(sum(rate(http_requests_total[10s])){region="eu-west"})

      histogram_quantile(0.99, sum by (le, region) (rate(request_duration_seconds_bucket[30s]))) within 5%
        histogram_quantile(0.99, sum by (le) (above(rate(request_duration_seconds_bucket[30s]))))
        for each [region]

      topk(10, sum by (customer) (rate(bytes_sent_total[10s]))) within 2%
        sum(sum by (customer) (rate(bytes_sent_total[10s])))

      max(1 - node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes) by (site) > 0.9 for 30s
        max(max(1 - (node_memory_MemAvailable_bytes / node_memory_MemTotal_bytes)))
        for each [site]

      count(node_filesystem_avail_bytes{fstype!="tmpfs"} / node_filesystem_size_bytes < 0.1) within 0
        sum(sum((node_filesystem_avail_bytes{fstype!="tmpfs"} / node_filesystem_size_bytes) < bool 0.1))

      sum(rate(node_network_transmit_bytes_total{device!="lo"}[10s])) * 8 - sum(rate(origin_bytes_total[10s])) * 8 within 1%
        sum(sum(rate(node_network_transmit_bytes_total{device!="lo"}[10s])))
        sum(sum(rate(origin_bytes_total[10s])))

      avg by (disk) (busy) within 1
        sum(sum by (disk) (busy))
        sum(count by (disk) (busy))

      max(sum by (site) (m)) within 1
        sum(sum by (site) (m))

      sum by (site) (m) / scalar(sum(m)) within 1
        sum(sum by (site) (m))
        sum(sum(m))

      histogram_quantile(0.5, sum by (site) (rate(native[1m]))) within 1
        histogram_quantile(0.5, sum by (bucket) (rate(native[1m])))
        for each [site]

      topk(3, avg without (cpu) (rate(m{site="a"}[1m]))) within 1
        topk(3, max without () (avg without (cpu) (rate(m[1m]))){site="a"})

      sum(m{site="a"} or n{site="b"}) within 1
        sum(sum(m{site="a"} or n{site="b"}))

      sum(m{site="a"} unless n{region="b"}) within 1
        sum(sum(m unless n{region="b"}){site="a"})

      sum without (instance) (max by (instance, disk) (m)) within 1
        sum(sum by (disk) (max by (disk, instance) (m)))

      load / on (instance) count by (instance) (cpu) > 2 for 1m
        topk(100, max by (instance) (max without () ((load / on (instance) count by (instance) (cpu)) > 2)))
        sum(count((load / on (instance) count by (instance) (cpu)) > bool 2))

      free{site="a"} < 1 or errors > 0
        bottomk(100, min without () ((free{site="a"} < 1) or (errors > 0)))
        sum(count(free < bool 1){site="a"})
        sum(count(errors > bool 0))

      sum without (instance) (m) within 1
        sum(sum by (__labels__) (label_join(m, "__labels__", "", "instance")))

      absent(m) or m == 0
        max(group(m))
        sum(sum by (__labels__) (label_join(max without () (m == 0), "__labels__", "")))
        sum(count(m == bool 0))

      free < 1 allow no series
        bottomk(100, min without () (free < 1))

      sum(rate(m{a="b"}[1s])) / sum(rate(m[1s])) within 1 allow partial windows
        sum(sum(rate(m{__partial__!="no", a="b"}[1s])))
        sum(sum(rate(m{__partial__!="no"}[1s])))
        sum(group((m{__partial__="1000"} or (group(rate(m{__partial__!="no", a="b"}[1s])) < 0)) or (group(rate(m{__partial__!="no"}[1s])) < 0)))

      sort_desc(time() - {__name__="boot"}) within 1
        topk(100, max without () (time() - boot))
      """;

  static Stream<String> splits() {
    return Stream.of(SPLITS.strip().split("\n\n"));
  }

  @ParameterizedTest
  @MethodSource("splits")
  void agentsGetWhatIsInsideTheInnermostAggregates(String example) {
    List<String> lines = example.lines().map(String::strip).toList();

    Query query = ofSeries(lines.get(0));

    Expression expression = query.expression();
    List<String> dividing = expression.by().stream().filter(SERVER_LABELS::contains).toList();
    List<String> keys =
        expression.by().stream().filter(label -> !dividing.contains(label)).toList();
    List<String> found =
        new ArrayList<>(
            expression.lacking(keys).terms().stream().map(SplitterTest::onServers).toList());
    if (!dividing.isEmpty()) {
      found.add("for each " + dividing);
    }
    assertThat(found).isEqualTo(lines.subList(1, lines.size()));
    assertThat(Query.parse(query.storedText())).isEqualTo(query);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      sum(m) / avg(n) * 100 within 1            | true
      count(m > 5) by (id) > 0 and max(n) by (id) < 2 | true
      sum(m) by (instance) / sum(n) by (instance) > 5 | true
      count(m) within 1                         | false
      sum(m) / sum(rate(n[1m])) within 1        | false
      max(m * 2) within 1                       | false
      """)
  void gaugesKeepTheirOwnPathIfEveryTermIsAPlainAggregate(String text, boolean ofGauges) {
    assertThat(Query.parse(text).expression().terms())
        .allMatch(term -> term.isOfGauge() == ofGauges);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      quantile without (instance) (0.5, m)        | list those to keep with "by"
      clamp(sum(m), 5, 1)                         | the lower limit first
      deriv(sum(m)[1h:])                          | compare max_over_time with min_over_time
      rate(sum(m))                                | write it inside the aggregate
      sum(m[1m])                                  | a window needs a function
      sum(rate(m))                                | write rate(metric[1m])
      sum(rate(m[$interval]))                     | replace the dashboard's variable
      sum(rate(m[36d]))                           | at most 35d
      sum(m @ 5)                                  | use offset
      quantile by (disk) (0.5, m)                 | only by labels of servers
      quantile(0.5, sum by (disk) (m))            | use min, max or avg
      histogram_quantile(0.9, rate(m[1m])) | add up the buckets first
      sum by (a, b) (m) / sum by (a) (m)          | group_left
      sum(m < Inf)                                | a finite number
      sum(m != nan)                               | a finite number
      sum(m) > 010                                | leading zero
      sum(m{a="x\\ty"})                           | double the backslash
      sum(m{a=~"x\\b"})                           | double the backslash
      sum(m) or 0                                 | write vector(0)
      sum(m) ^ 2                                  | or inside an aggregate
      sum(hour())                                 | must name a metric
      sum by (__labels__) (m)                     | for its own use
      sum(m{__partial__="5"})                     | for its own use
      label_join(sum(m), "a", "", "b")            | inside the aggregate
      sum by (__name__) (m or n)                  | one query for each metric
      absent(m{a="x", a!="y"})                    | leave out the other tests of a
      histogram_quantile(0.9, sum(m_bucket))      | keep the buckets apart
      histogram_quantile(0.9, sum(rate(m{bucket!="a"}[5s])))          | write exported_bucket
      histogram_quantile(0.9, sum by (bucket) (rate(m[5s])))          | write exported_bucket
      histogram_quantile(0.9, 2 * sum by (bucket) (rate(m[5s])))      | write exported_bucket
      histogram_quantile(0.9, max by (le) (sum by (le, a) (m)))       | in one sum by (le)
      histogram_quantile(0.9, sum by (le) (sum by (le, a) (m) * 2))   | in one sum by (le)
      histogram_quantile(0.9, sum by (le) (m) or sum by (le) (n))     | in one sum by (le)
      """)
  void whatCannotBeAnsweredIsRefusedWithWhatToWriteInstead(String text, String advice) {
    assertThatThrownBy(() -> ofSeries(text + " within 1"))
        .isInstanceOf(QuerySyntaxException.class)
        .hasMessageContaining(advice);
  }

  @Test
  void aStoredQueryThatIsNowRefusedCanStillBeReadAndDecidesNothing() {
    String stored = "sum(m) by (__name__) > 5 for 10s within 5% series ()";

    Query query = Query.parseStored(stored);

    assertThat(query.storedText()).isEqualTo(stored);
    assertThat(query.expression().isAnswerable()).isFalse();
    Vector value = query.expression().formula().evaluate(new Formula.Inputs(List.of(), 0));
    assertThat(requireNonNull(query.alert()).holdsOf(value.get(Labels.NONE)))
        .isEqualTo(Truth.UNKNOWN);
  }

  @Test
  void anOffsetOfAlertsIsRefusedButCanStillBeReadIfItWasStored() {
    String stored = "sum(ALERTS offset 1h) within 5% series ()";

    assertThatThrownBy(() -> Query.parse(stored)).hasMessageContaining("give it a window too");
    assertThat(Query.parseStored(stored).storedText()).isEqualTo(stored);
  }

  @Test
  void aQueryThatCannotBeReadAsOneOfSeriesIsRefusedWhenItIsPut() {
    Query query = Query.parse("quantile(0.2, errors) by (pool) within 1");

    assertThatThrownBy(
            () -> query.withSchema(Schema.SERIES).expression().checkLabelsOfSeries("pool"::equals))
        .isInstanceOf(QuerySyntaxException.class);
  }

  private static Query ofSeries(String text) {
    Query query = Query.parse(text).withSchema(Schema.SERIES);
    query.expression().checkLabelsOfSeries(label -> !SERVER_LABELS.contains(label));
    return query;
  }

  /** Spells a term as it is for the servers that have just the usual labels. */
  private static String onServers(Term term) {
    List<String> lacked =
        term.selector().openLabels().stream()
            .filter(label -> !SERVER_LABELS.contains(label))
            .toList();
    Selector own =
        new Selector(
            term.selector().matchers().stream()
                .filter(test -> !lacked.contains(test.label()))
                .toList());
    return new Term(term.reduction(), requireNonNull(Specialiser.of(term, lacked)), own).toString();
  }
}
