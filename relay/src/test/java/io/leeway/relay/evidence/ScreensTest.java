package io.leeway.relay.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.protocol.expression.ServerExpression;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScreensTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          sum(a{rack="x", code="500"}); group(a{code!="", rack!=""})
          sum(rate(a{rack=~"x.+"}[1m] offset 5m)); group(rate(a{rack!=""}[1m] offset 5m))
          sum(a{rack!=""} unless b{rack="x"}); group(a{rack!=""})
          max(b / a{rack="x"}); group(a{rack!=""})
          count(a{rack="x"} > 1 and a{rack="x"} < 9); group(a{rack!=""})
          """)
  void anExpressionThatRequiresALabelHasAScreen(String query, String screen) {
    assertThat(Screens.of(onAServerWithoutLabels(query)).map(ServerExpression::text))
        .contains(screen);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(a{rack!='x'})",
        "sum(a{rack=~'x|'})",
        "sum(a{rack='x'} or b{rack='x'})",
        "sum(a{rack='x'} or b)",
        "sum(a{rack!='y'} unless b{rack!='y', rack='x'})"
      })
  void oneThatMayHaveOtherSeriesHasNone(String query) {
    assertThat(Screens.of(onAServerWithoutLabels(query))).isEmpty();
  }

  private static ServerExpression onAServerWithoutLabels(String text) {
    return Query.parse(text + " within 1")
        .withSchema(Schema.SERIES)
        .expression()
        .terms()
        .get(0)
        .expression();
  }
}
