package io.leeway.relay.evidence;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.protocol.expression.ServerExpression;
import java.util.List;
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
          sum(a{rack="x", code="500"}); group(a{rack!=""})
          sum(rate(a{rack=~"x.+"}[1m] offset 5m)); group(rate(a{rack!=""}[1m] offset 5m))
          sum(a{rack!=""} unless b{rack="x"}); group(a{rack!=""})
          max(b / a{rack="x"}); group(a{rack!=""})
          count(a{rack="x"} > 1 and a{rack="x"} < 9); group(a{rack!=""})
          """)
  void anExpressionThatRequiresAWithdrawnLabelHasAScreen(String query, String screen) {
    assertThat(Screens.of(corrected(query)).map(ServerExpression::text)).contains(screen);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sum(a{code='500'})",
        "sum(a{rack!='x'})",
        "sum(a{rack=~'x|'})",
        "sum(a{rack='x'} or b{rack='x'})",
        "sum(a{rack='x'} or b)",
        "sum(a{rack!='y'} unless b{rack!='y', rack='x'})"
      })
  void oneThatMayHaveOtherSeriesHasNone(String query) {
    assertThat(Screens.of(corrected(query))).isEmpty();
  }

  private static ServerExpression corrected(String text) {
    Schema schema = Schema.ofSeries(List.of("code")).corrected(List.of("code", "rack"), false);
    return Query.parse(text + " within 1")
        .withSchema(schema)
        .expression()
        .terms()
        .get(0)
        .expression();
  }
}
