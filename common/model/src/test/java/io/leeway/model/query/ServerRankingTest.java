package io.leeway.model.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.protocol.number.Range;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ServerRankingTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          max(m{pool="a"}) > 5 for 10s | topk(10, m{pool="a"}) within 5%
          sum(m) by (site) < 5 | bottomk(10, m) by (site) within 5%
          max(sum by (site) (m)) > 5 | topk(10, sum by (instance) (m)) within 5%
          sum(rate(bad[1m])) / sum(rate(all[1m])) > 0.1 | topk(10, sum by (instance) (rate(bad[1m]))) within 5%
          count(free / size < 0.1) > 0 | topk(10, count by (instance) (free / size < 0.1)) within 5%
          count(m > 1) < 3 | topk(10, m unless m > 1) within 5%
          sum(rate(m[1m])) > 5 allow partial windows | topk(10, sum by (instance) (rate(m[1m]))) within 5% allow partial windows
          5 > sum(m) | bottomk(10, m) within 5%
          1 - sum(good) / sum(all) > 0.1 | bottomk(10, good) within 5%
          sum(m) < 5 and sum(n) > 1 | bottomk(10, m) within 5%
          (sum(m) or vector(0)) < 5 | bottomk(10, m) within 5%
          """)
  void ranksWhatTheFirstAggregateTakesIn(String alert, String ranking) {
    assertThat(ServerRanking.of(Query.parse(alert)).map(Query::toString))
        .contains(Query.parse(ranking).toString());
  }

  @Test
  void aLongRatioHasARanking() {
    String ratio =
        "avg_over_time(sum(rate(bad[2m]))[1h:1m]) / avg_over_time(sum(rate(all[2m]))[1h:1m])";

    assertThat(ServerRanking.of(Query.parse(ratio + " > 0.1"))).isPresent();
  }

  /** Bug 5265. The last two minutes alone could name the innocent. */
  @Test
  void aLongRatioIsRankedAsItsAgentsOwnWindowsWouldBe() {
    for (String by : List.of("", " by (site)")) {
      String plain = "sum(rate(bad[1h]))_ / sum(rate(all[1h]))_ > 0.1".replace("_", by);
      String windows =
          plain.replaceAll(
              "(sum\\(rate\\(\\w+)\\[1h]\\)\\)( by \\(site\\))?",
              "avg_or_zero_over_time($1[2m]))$2[1h:1m])");

      assertThat(ServerRanking.of(Query.parse(windows)).orElseThrow())
          .hasToString(ServerRanking.of(Query.parse(plain)).orElseThrow().toString());
    }
    assertThat(ServerRanking.of(Query.parse("max_over_time(sum(rate(bad[2m]))[1h:]) > 1")))
        .isEmpty();
  }

  /** Bug 5266. */
  @Test
  void aServerThatAddsNothingIsAtFaultOnlyForAShortfall() {
    assertThat(ServerRanking.isAtFault(Query.parse("sum(m) > 5"), Range.exactly(0))).isFalse();
    assertThat(ServerRanking.isAtFault(Query.parse("sum(m) < 5"), Range.exactly(0))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max(m{site='a'}) > 90 or max(m{site='b'}) > 90",
        "min(free) < 5 or max(m) > 90",
        "max(min by (site) (m)) > 90"
      })
  void nothingIsRankedIfTheFirstAggregatesWorstMayBeHealthy(String alert) {
    assertThat(ServerRanking.of(Query.parse(alert))).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          min by (site) (a / b) < 5 | min by (server) (label_replace(a{site="ams"} / b{site="ams"} < 5, %s))
          count(rate(m[1m]) > 1) > 3 | count by (server) (label_replace(rate(m[1m]) > 1, %s))
          rate(m[1m]) > 1 | max by (server) (label_replace(rate(m[1m]) > 1, %s))
          max by (site) (m) > 5 | max by (server) (label_replace(m{site="ams"} > 5, %s))
          sum by (pool) (m) < 5 | bottomk(100, sum by (instance) (m{pool=""}))
          """)
  void aQuestionListsTheServersOfOneGroup(String alert, String question) {
    String expected = question.formatted("'server', '$1', 'instance', '(.*)'") + " within 5%";

    assertThat(
            ServerRanking.questionOf(Query.parse(alert), Map.of("site", "ams"))
                .map(text -> Query.parseQuestion(text).toString()))
        .contains(Query.parseQuestion(expected).toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"s", "cache.ams.a-long-name-of-a-company.example.com:"})
  void thePartsOfAListSelectEachServerOnce(String prefix) {
    Query whole =
        Query.parseQuestion(
            ServerRanking.questionOf(Query.parse("max(a / b) > 5"), Map.of()).orElseThrow());
    List<String> servers = IntStream.range(0, 2_500).mapToObj(n -> prefix + n).toList();

    List<List<String>> selected =
        ServerRanking.partsOf(whole, servers).stream()
            .map(part -> Query.parseQuestion(part).expression().terms().get(0).selector())
            .map(tests -> servers.stream().filter(id -> tests.accepts("instance", id)).toList())
            .toList();

    assertThat(ServerRanking.listsServers(whole)).isTrue();
    assertThat(selected).allMatch(some -> some.size() <= 1_000);
    assertThat(selected.stream().flatMap(List::stream)).containsExactlyElementsOf(servers);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "max by (server) (m)",
        "max by (server) (abs(m))",
        "max by (server) (label_replace(m, 'server', '$1', 'pool', '(.*)'))"
      })
  void aQuestionWhoseGroupsMayJoinServersHasNoParts(String question) {
    assertThat(ServerRanking.listsServers(Query.parseQuestion(question))).isFalse();
  }

  @Test
  void aHistogramsBucketsAreNotRanked() {
    Query alert = Query.parse("histogram_quantile(0.9, sum by (le) (rate(t_bucket[1m]))) > 1");

    assertThat(ServerRanking.of(alert)).isEmpty();
  }

  @Test
  void onlyServersThatMayBeOverAMaximumsThresholdAreAtFault() {
    Query max = Query.parse("max(m) > 5");

    assertThat(ServerRanking.isAtFault(max, new Range(4.9, 5.1))).isTrue();
    assertThat(ServerRanking.isAtFault(max, new Range(3, 3.1))).isFalse();
    assertThat(ServerRanking.isAtFault(Query.parse("sum(m) > 5"), new Range(3, 3.1))).isTrue();
  }

  @Test
  void aServerWhoseValueIsHardlyKnownIsNamedOnlyIfItIsCertainlyOver() {
    Query max = Query.parse("max(m) > 97");

    assertThat(ServerRanking.isAtFault(max, new Range(-50, 100))).isFalse();
    assertThat(ServerRanking.isAtFault(max, new Range(98, 150))).isTrue();
    assertThat(ServerRanking.isAtFault(Query.parse("sum(m) > 5"), new Range(0, 100))).isFalse();
  }
}
