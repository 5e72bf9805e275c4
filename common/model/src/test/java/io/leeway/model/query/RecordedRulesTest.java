package io.leeway.model.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordedRulesTest {
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private final RecordedRules rules = new RecordedRules(name -> false, name -> false);

  @Test
  void aReaderThatUsesItsFallbackKeepsItsTextAndItsMeaning() {
    Query written = Query.parse("sum(m) > 3 for 5s recorded (r) else (sum(m or r) > 3)");
    Query other = written.usingFallback();

    assertThat(written.expression().metrics()).containsExactly("m");
    assertThat(other.expression().metrics()).containsExactly("m", "r");
    assertThat(other.alert()).isEqualTo(written.alert());
    assertThat(other.storedText()).isEqualTo(written.storedText());
    assertThat(other.meansTheSameAs(Query.parse("sum(m) > 3 for 5s"))).isTrue();
    assertThat(other.asksTheSameAs(written)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sum(m or r) > 3", "sum(rate(r))", "sum(m or"})
  void aFallbackThatCannotRunIsRefused(String fallback) {
    assertThatThrownBy(() -> Query.parse("sum(m) within 1 recorded (r) else (" + fallback + ")"))
        .isInstanceOf(QuerySyntaxException.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          a + b                       ; r * 2              ; (a + b) * 2
          sum by (k) (rate(a[5m]))    ; r{k="x"} offset 1h ; sum by (k) (rate(a{k="x"}[5m] offset 1h))
          sum by (k) (a)              ; r{j!="x"}          ; sum by (k) (a)
          sum without (k) (a)         ; r{k!="x", j="y"}   ; sum without (k) (a{j="y"})
          1 - a / b                   ; r{k="x"}           ; 1 - a{k="x"} / b{k="x"}
          a / scalar(b)               ; r{k="x"}           ; a{k="x"} / scalar(b)
          a / ignoring (k) b          ; r{k!="x"}          ; a / ignoring (k) b
          a * on (i) group_left (k) b ; r{k="x", j="y"}    ; a{j="y"} * on (i) group_left (k) b{k="x"}
          a * on (i) group_right b    ; r{j="y"}           ; a * on (i) group_right b{j="y"}
          a unless on (i) b           ; r{k="x"}           ; a{k="x"} unless on (i) b
          5                           ; a > on (k) group_left r ; a > on (k) group_left vector(5)
          5                           ; a > on () group_left r  ; a > 5
          5                           ; a > scalar(r)      ; a > 5
          5                           ; sum(a) > r         ; sum(a) > 5
          a or vector(0)              ; r{k="x"}           ; a{k="x"}
          a{j="y"}                    ; rate(r{k="x"}[5m]) ; rate(a{j="y", k="x"}[5m])
          """)
  void aReadersTestsMoveOntoTheMetricsThatGiveTheirLabels(
      String recorded, String reader, String expected) {
    add("r", recorded, Map.of());

    assertThat(writtenOut(reader)).isEqualTo(Syntax.parse(expected).toString());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          max_over_time(r[5m])                ; r           ; recorded from itself
          topk(3, a)                          ; r{k="x"}    ; cannot be moved
          label_replace(a, "k", "x", "j", "") ; r{k="x"}    ; cannot be moved
          a or on (i) b                       ; r{k="x"}    ; cannot be moved
          absent(a{k="x"}) * 1                ; r{k!="x"}   ; cannot be moved
          sum(a)                              ; r{k="x"}    ; no series can pass
          time() - a                          ; r offset 1m ; reads the time
          r + 1                               ; r           ; recorded from itself
          """)
  void whatWouldMeanSomethingElseIsRefused(String recorded, String reader, String reason) {
    add("r", recorded, Map.of());

    assertThatThrownBy(() -> writtenOut(reader)).hasMessageContaining(reason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          sum by (k) (a) ; absent(r{k="x"})        ; label_replace(absent(sum by (k) (a{k="x"})), "k", "x", "k", ".*")
          sum by (k) (a) ; absent(r)               ; absent(sum by (k) (a))
          a              ; absent(r{k="x"})        ; absent(a{k="x"})
          a{j="y"}       ; absent(r)               ; absent(group(a{j="y"}))
          a{j="y"}       ; absent_over_time(r[1m]) ; absent(present_over_time(a{j="y"}[1m]))
          """)
  void anAbsenceHasTheLabelsThatItsReaderNames(String recorded, String reader, String expected) {
    add("r", recorded, Map.of());

    assertThat(writtenOut(reader)).isEqualTo(Syntax.parse(expected).toString());
    assertThat(Query.parse(writtenOut(reader) + " for 0s").alert()).isNotNull();
  }

  @Test
  void aReaderGetsEachRuleWhoseLabelsItSelects() {
    add("r", "sum(a)", Map.of("verb", "read"));
    add("r", "sum(b)", Map.of("verb", "write"));
    String reads = "label_replace(sum(a), \"verb\", \"read\", \"verb\", \".*\")";
    String writes = "label_replace(sum(b), \"verb\", \"write\", \"verb\", \".*\")";

    assertThat(writtenOut("r{verb=\"write\"}")).isEqualTo(writes);
    assertThat(writtenOut("r")).isEqualTo(reads + " or " + writes);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          sum by (k) (a)            ; max_over_time(r{k="x"}[1h] offset 1h) ; max_over_time(sum by (k) (a){k="x"}[1h:1m] offset 1h as "r")
          sum(a)                    ; max_over_time(r[1h:5m])               ; max_over_time(sum(a)[1h:5m])
          a                         ; sum_over_time(r[1h])                  ; sum_over_time(a[1h:1m] as "r")
          a                         ; count_over_time(r[1h]) - max_over_time(r[1h]) ; count_over_time(a[1h:1m] as "r") - max_over_time(a[1h])
          sum(a)                    ; absent_over_time(r[1h])               ; absent(present_over_time(sum(a)[1h:1m] as "r"))
          sum(a)                    ; sum_over_time(r[1h]) / count_over_time(r[1h]) ; avg_over_time(sum(a)[1h:1m] as "r") / present_over_time(sum(a)[1h:1m] as "r")
          sum_over_time(ALERTS[1h]) ; r{alertname="x"}                      ; sum_over_time(ALERTS{alertname="x"}[1h:1m])
          sum(rate(a[15m]))         ; r                                     ; sum(rate(a[15m]))
          sum by (k) (rate(a[6h]))  ; r{k="x"}                              ; avg_or_zero_over_time(sum by (k) (rate(a[2m])){k="x"}[6h:1m] in full)
          sum(increase(a[1h]))      ; r offset 1d                           ; avg_or_zero_over_time(sum(rate(a[2m]))[1h:1m] offset 1d in full) * 3600
          sum(rate(a[1h])) / sum(rate(b[1h])) ; r ; avg_or_zero_over_time(sum(rate(a[2m]))[1h:1m]) / avg_or_zero_over_time(sum(rate(b[2m]))[1h:1m])
          sum(rate(a[1h]))          ; 5 < r                                 ; 5 < avg_or_zero_over_time(sum(rate(a[2m]))[1h:1m] in full) or sum(rate(a[1h])) > 5
          sum(rate(a[1h]))          ; r < 5 and sum(b)                      ; avg_or_zero_over_time(sum(rate(a[2m]))[1h:1m] in full) < 5 unless sum(rate(a[1h])) >= 5 and sum(b)
          sum(rate(a[1h]))          ; 9 - r > 5                             ; 9 - avg_or_zero_over_time(sum(rate(a[2m]))[1h:1m] in full) > 5
          sum by (le) (rate(a[1h])) ; r                                     ; sum by (le) (rate(a[1h]))
          sum by (instance) (rate(a[1h])) ; r                               ; sum by (instance) (rate(a[1h]))
          """)
  void whatNoAgentKeepsIsAWindowOverAnswers(String recorded, String reader, String expected) {
    add("r", recorded, Map.of());

    assertThat(writtenOut(reader)).isEqualTo(Syntax.parse(expected).toString());
    assertThat(Query.parse(writtenOut(reader) + " within 1").expression().isAnswerable()).isTrue();
  }

  @Test
  void aRateOfARecordedNameIsRefused() {
    add("r", "sum(a)", Map.of());

    assertThatThrownBy(() -> Query.parse(writtenOut("rate(r[5m])") + " within 1"))
        .hasMessageContaining("rate cannot be taken of a subquery or a recorded name");
  }

  @Test
  void aReaderMayTestTheLabelsThatAWindowTookFromTheRuleThatItReads() {
    add("short", "sum(a)", Map.of("slo", "x"));
    add("short", "sum(b)", Map.of("slo", "y"));
    add("month", "avg_over_time(short[30d])", Map.of());

    assertThat(writtenOut("month{slo=\"y\"}"))
        .isEqualTo(
            "label_replace(avg_over_time(sum(b)[720h:1m] as \"short{slo=y}\"), \"slo\", \"y\", \"slo\", \".*\")");
  }

  @Test
  @Timeout(20)
  void rulesThatDoubleAtEachStepAreRefused() {
    for (int level = 0; level < 60; level++) {
      add("r" + level, "r%d + r%d".formatted(level + 1, level + 1), Map.of());
    }

    assertThatThrownBy(() -> writtenOut("r0")).hasMessageContaining("too long");
  }

  private void add(String name, String expression, Map<String, String> labels) {
    rules.add(name, expression, new TreeMap<>(labels), MINUTE);
  }

  private String writtenOut(String reader) {
    return rules.writtenOut(reader, new TreeMap<>(), MINUTE, /* rewritesRates= */ true).toString();
  }
}
