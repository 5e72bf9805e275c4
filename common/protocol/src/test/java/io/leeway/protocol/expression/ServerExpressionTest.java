package io.leeway.protocol.expression;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.leeway.protocol.expression.LabelMatcher.Kind;
import io.leeway.protocol.expression.Matching.Cardinality;
import io.leeway.protocol.wire.MalformedMessageException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServerExpressionTest {
  private static final LabelMatcher FAILED = new LabelMatcher("code", Kind.MATCHES, "5..");
  private static final LabelMatcher NOT_LO = new LabelMatcher("device", Kind.NOT_EQUAL, "lo");
  private static final ServerExpression X = SeriesSelector.of("x");

  @Test
  void everyKindOfPartIsWrittenAsPromQlAndSurvivesTheWire() {
    SeriesSelector earlier =
        new SeriesSelector("a", List.of(NOT_LO, FAILED, NOT_LO), Duration.ofMinutes(5));
    ServerExpression predicted =
        new WindowCall(WindowCall.Function.PREDICT_LINEAR, earlier, Duration.ofHours(1), 60);
    ServerExpression clamped = Call.of(Call.Function.CLAMP_MIN, X, new Constant(-0.5));
    Matching matching =
        new Matching(LabelChoice.only(List.of("k")), Cardinality.GROUP_LEFT, List.of("v"));
    ServerExpression whole =
        Aggregation.of(
            Aggregation.Function.SUM,
            new Binary(
                Operator.of("> bool"),
                predicted,
                new LabelReplace(clamped, "v", "$1", "w", "(.*)\\.d"),
                matching),
            "v",
            "k");

    assertThat(whole.text())
        .isEqualTo(
            "sum by (k, v) (predict_linear(a{code=~\"5..\", device!=\"lo\"}[1h] offset 5m, 60)"
                + " > bool on (k) group_left (v)"
                + " label_replace(clamp_min(x, -0.5), \"v\", \"$1\", \"w\", \"(.*)\\\\.d\"))");
    assertThat(ServerExpressionCodec.decode(ServerExpressionCodec.encode(whole))).isEqualTo(whole);
  }

  @Test
  void anExpressionWithoutMeaningIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Call.of(Call.Function.CLAMP_MIN, X, X))
        .withMessage("write clamp_min(SERIES, NUMBER)");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Binary.of(Operator.AND, X, new Constant(1)));
  }

  @Test
  void tooManyPartsAreRefusedOnBothSidesOfTheWire() {
    ServerExpression deep = X;
    for (int i = 1; i < ServerExpressionCodec.MAX_PARTS; i++) {
      deep = Call.of(Call.Function.ABS, deep);
    }
    byte[] largest = ServerExpressionCodec.encode(deep);
    byte[] deeper = new byte[largest.length + 3];
    System.arraycopy(largest, 0, deeper, 0, 3);
    System.arraycopy(largest, 0, deeper, 3, largest.length);
    ServerExpression tooDeep = Call.of(Call.Function.ABS, deep);

    assertThat(ServerExpressionCodec.decode(largest)).isEqualTo(deep);
    assertThatIllegalArgumentException().isThrownBy(() -> ServerExpressionCodec.encode(tooDeep));
    assertThatThrownBy(() -> ServerExpressionCodec.decode(deeper))
        .isInstanceOf(MalformedMessageException.class)
        .hasMessageContaining("too many parts");
  }
}
