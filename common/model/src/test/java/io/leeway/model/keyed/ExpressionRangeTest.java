package io.leeway.model.keyed;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.model.query.Query;
import io.leeway.model.query.Schema;
import io.leeway.protocol.expression.ServerExpression;
import io.leeway.protocol.number.Range;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpressionRangeTest {
  private static final Map<String, Range> DECLARED =
      Map.of("free", new Range(0, 100), "size", new Range(50, 100));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          sum(other)                             | -Infinity | Infinity
          sum(rate(other[10s]))                  | 0         | Infinity
          sum(delta(free[10s]))                  | -Infinity | Infinity
          count(other)                           | 1         | Infinity
          max(free)                              | 0         | 100
          sum(free)                              | 0         | Infinity
          sum(free - 1)                          | -Infinity | Infinity
          max(1 - free / size)                   | -1        | 1
          max(size / free)                       | 0         | Infinity
          max(-2 * rate(other[10s]) * free)      | -Infinity | 0
          max(rate(a[10s]) / rate(b[10s]))       | 0         | Infinity
          min(clamp_min(other, 3))               | 3         | Infinity
          """)
  void followsFromTheFormAndTheDeclarations(String text, double lo, double hi) {
    ServerExpression expression =
        Query.parse(text + " within 1")
            .withSchema(Schema.SERIES)
            .expression()
            .terms()
            .get(0)
            .expression();

    assertThat(ExpressionRange.of(expression, DECLARED)).isEqualTo(new Range(lo, hi));
  }
}
