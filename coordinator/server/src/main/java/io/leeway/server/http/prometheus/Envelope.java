package io.leeway.server.http.prometheus;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.io.NumberOutput;
import io.leeway.server.http.request.Routes.Reply;
import io.leeway.server.series.PromSelector.Value;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A successful reply of Prometheus's API. */
record Envelope(
    String status, Object data, @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> warnings) {
  /** A series, and at least one of its values in order of time. */
  record Line(Map<String, String> labels, List<Value> values) {}

  static Reply of(Object data, List<String> warnings) {
    return Reply.json(new Envelope("success", data, warnings));
  }

  static Reply refusal(int status, String type, @Nullable String error) {
    return Reply.json(
        status, Map.of("status", "error", "errorType", type, "error", String.valueOf(error)));
  }

  static Object scalar(Value value) {
    return Map.of("resultType", "scalar", "result", pair(value));
  }

  static Object vector(Stream<Line> lines) {
    return result(
        "vector",
        lines.map(line -> Map.of("metric", line.labels(), "value", pair(line.values().get(0)))));
  }

  static Object matrix(Stream<Line> lines) {
    return result(
        "matrix",
        lines.map(
            line ->
                Map.of(
                    "metric",
                    line.labels(),
                    "values",
                    line.values().stream().map(Envelope::pair).toList())));
  }

  /** The items are made as they are written, since all at once they would be ten times as large. */
  private static Object result(String type, Stream<Object> items) {
    return Map.of("resultType", type, "result", items.iterator());
  }

  private static List<Object> pair(Value value) {
    return List.of(BigDecimal.valueOf(value.instantUs() / 1_000, 3), spell(value.value()));
  }

  private static String spell(double number) {
    if (Double.isInfinite(number)) {
      return number > 0 ? "+Inf" : "-Inf";
    }
    // A graph has tens of thousands, and the JDK's own way takes several times as long.
    String digits = NumberOutput.toString(number + 0.0, /* useFastWriter= */ true);
    if (digits.indexOf('E') >= 0) {
      return new BigDecimal(digits).stripTrailingZeros().toPlainString();
    }
    return digits.endsWith(".0") ? digits.substring(0, digits.length() - 2) : digits;
  }
}
