package io.leeway.server.http.prometheus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TopicTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"edge.requests\"}",
        "{'edge.requests'}",
        "{`edge.requests`}",
        "{site='ams', 'a\\'b'}",
        "{'__name__'='up'}",
        "{'query'}",
        "up{job='leeway_query_runner'}",
        "up # not leeway_query_hi",
        "# all of them\n{'up'}"
      })
  void theFleetIsMeantHoweverItsMetricIsWritten(String promql) {
    assertThat(Topic.isAnswers(promql)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "leeway_query_hi",
        "{'leeway_query_hi'}",
        "{__name__=~`(leeway_query_lo|leeway_query_hi)`}",
        "{'query'='eu'}",
        "{query='a,\"b\",c'}"
      })
  void theAnswersAreMeantHoweverTheyAreNamed(String promql) {
    assertThat(Topic.isAnswers(promql)).isTrue();
    assertThat(Topic.warningsOf(promql)).isEmpty();
  }

  @Test
  void aLongStringThatNeverEndsIsRead() {
    assertThat(Topic.isAnswers("up{a=\"" + "\\\"x".repeat(20_000))).isFalse();
  }
}
