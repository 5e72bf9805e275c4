package io.leeway.model.roster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.model.metric.Metric;
import io.leeway.model.query.Expression;
import io.leeway.model.query.Query;
import io.leeway.model.query.QuerySyntaxException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemasTest {
  private static final Metric LOAD = new Metric("load", "", 0, 10, 0.1);
  private static final Metric FREE = new Metric("free", "", 0, 10, 0.1);

  /** Two of its three servers have a region, and one has a device. Only load is a gauge. */
  private final Roster roster =
      Roster.EMPTY
          .withMetric(1, LOAD)
          .withMetric(2, FREE)
          .withZone(
              3,
              0,
              "ams",
              List.of(server("a", "region"), server("b", "region"), server("c", "device")));

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
      sum(load{device="x", colour="y"})          => sum(load{colour="y", device="x"})
      sum(load{code!="500"})                     => sum(sum(load{code!="500"}))
      sum by (code) (load)                       => sum(sum by (code) (load))
      sum(abs(load{region="x", code="500"}))     => sum(sum(abs(load{code="500"})){region="x"})
      sum(bytes{region="x", device="y"})         => sum(sum(bytes{device="y"}){region="x"})
      sum(bytes{instance="a", id="/"})           => sum(sum(bytes{id="/"}){instance="a"})
      sum(free{id="a", mount="/"})               => sum(sum(free{mount="/"}){id="a"})
      """)
  void onlyALabelThatMostServersHaveIsTakenFromTheAgents(String text, String term) {
    assertThat(resolved(text).terms().get(0)).hasToString(term);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = "=>",
      quoteCharacter = '`',
      textBlock =
          """
      sum(laod)               => laod is not declared; did you mean load?
      sum(bytes{regoin="x"})  => no source has the label regoin, so it is read from series; did you mean region?
      sum(job:bytes:rate5m)   => job:bytes:rate5m looks like a recording rule; if so, write its expression instead
      """)
  void aDoubtfulNameIsWarnedOf(String text, String warning) {
    assertThat(warningsOf(resolved(text))).containsExactly(warning);
  }

  @Test
  void aQueryThatWasPutBeforeTheServersCameKeepsItsMeaningAndSaysWhatToDo() {
    Roster empty = roster.withZone(4, 0, "ams", List.of());

    assertThat(warningsOf(resolved("sum(free)", empty)))
        .containsExactly("no source has the gauge free");
    assertThat(warningsOf(resolved("sum(bytes) by (region)", empty)))
        .containsExactly(
            "most sources now have the label region; put the query again, and it will cost less");
    assertThat(warningsOf(resolved("sum(bytes{mode='x'}) by (device, instance)"))).isEmpty();
  }

  @Test
  void aQueryIsOutdatedExactlyWhenItWouldNowBeReadDifferently() {
    Member bare = new Member("a", new TreeMap<>()).withMetrics(MemberMetrics.of(List.of()));
    Roster early = roster.withZone(4, 0, "ams", List.of(bare));
    LabelWarnings.Check check = new LabelWarnings().against(roster);

    for (String text : List.of("sum(load)", "sum(bytes{device='x', instance='a'}) by (region)")) {
      assertThat(check.isOutdated(resolved(text, early))).isTrue();
      assertThat(check.isOutdated(resolved(text))).isFalse();
    }
    assertThat(warningsOf(resolved("sum(load)", early)))
        .containsExactly("load is now a gauge, but is read as series; put the query again");
  }

  @Test
  void anIdThatOnlyAMatchingNamesIsALabelOfSeriesToo() {
    Expression ratio = resolved("used / on (instance, id) size");

    assertThat(ratio.schema().seriesLabels()).containsExactly("id");
    assertThat(ratio.by()).doesNotContain("id");
    assertThatThrownBy(() -> resolved("count(wanted unless on (id) running)"))
        .isInstanceOf(QuerySyntaxException.class);
  }

  @Test
  void aStoredQueryThatTookSuchAnIdForTheServersIsCorrectedOrNotExact() {
    SchemaChecker checker = new SchemaChecker(new RosterScanner(() -> {}));
    Query ratio = Query.parseStored("used / on (instance, id) size within 1 series ()");
    Query count = Query.parseStored("count(wanted unless on (id) running) within 1 series ()");

    Expression corrected = checker.correct(ratio, ratio, roster).expression();

    assertThat(corrected.schema().seriesLabels()).containsExactly("id");
    assertThat(checker.isExact(corrected, roster)).isTrue();
    assertThat(checker.isExact(checker.correct(count, count, roster).expression(), roster))
        .isFalse();
  }

  @Test
  void aCorrectedQueryIsStoredAsItWasPutAndSaysWhyItCostsMore() {
    Member bare = new Member("d", new TreeMap<>()).withMetrics(MemberMetrics.of(List.of()));
    Roster mixed = roster.withZone(4, 1, "fra", List.of(bare.withSeries(List.of("load"))));
    Query stored = Query.parse("sum(load{region='x'}) within 1");
    SchemaChecker checker = new SchemaChecker(new RosterScanner(() -> {}));
    Query corrected = checker.correct(stored, stored, mixed);
    LabelWarnings.Check check = new LabelWarnings().against(mixed);

    assertThat(checker.correct(stored, stored, roster)).isSameAs(stored);
    assertThat(checker.correct(stored, stored, roster.withZone(4, 1, "fra", List.of(bare))))
        .isSameAs(stored);
    assertThat(checker.isExact(stored.expression(), mixed)).isFalse();
    assertThat(checker.isExact(corrected.expression(), mixed)).isTrue();
    assertThat(corrected.expression().terms().get(0))
        .hasToString(
            "sum(sum(load{__gauge__!=\"only-if region\", __withdrawn__!=\"region\", region=\"x\"}){region=\"x\" or absent})");
    assertThat(corrected.storedText()).isEqualTo(stored.storedText());
    assertThat(check.isOutdated(corrected.expression())).isFalse();
    assertThat(check.of(corrected.expression()))
        .containsExactly(
            "2 sources lack the label region, so it is read from series, which costs more",
            "some sources lack the gauge load, so it is read as series");
  }

  private Expression resolved(String text) {
    return resolved(text, roster);
  }

  private static Expression resolved(String text, Roster when) {
    Query query = Query.parse(text + " within 1");
    return query.withSchema(Schemas.of(query.expression(), when)).expression();
  }

  private List<String> warningsOf(Expression expression) {
    return new LabelWarnings().against(roster).of(expression);
  }

  private static Member server(String id, String label) {
    return new Member(id, new TreeMap<>(Map.of(label, "x")))
        .withMetrics(MemberMetrics.of(List.of("load")));
  }
}
