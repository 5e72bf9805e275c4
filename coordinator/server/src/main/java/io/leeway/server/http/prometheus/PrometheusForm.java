package io.leeway.server.http.prometheus;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.temporal.ChronoUnit.MICROS;

import io.leeway.model.query.QuerySyntaxException;
import io.leeway.model.query.Tolerance;
import io.leeway.server.series.Steps;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The parameters of a request to the Prometheus API, which come in the URL, the body or both. */
final class PrometheusForm {
  private static final int MAX_PARAMETERS = 1_024;
  private static final Pattern SECONDS = Pattern.compile("\\d{1,11}(\\.\\d{1,30})?");
  private static final Pattern SPAN = Pattern.compile("(\\d{1,6})(ms|[smhd])");
  private static final Pattern SPANS = Pattern.compile("(" + SPAN + "){1,5}");
  private static final Map<String, Long> MICROS_BY_UNIT =
      Map.of(
          "ms", 1_000L,
          "s", 1_000_000L,
          "m", 60_000_000L,
          "h", 3_600_000_000L,
          "d", 86_400_000_000L);

  private final Map<String, List<String>> values;

  PrometheusForm(String encoded) {
    // The decoder is for URLs, which end at a #. A form does not.
    values =
        new QueryStringDecoder(encoded.replace("#", "%23"), UTF_8, false, MAX_PARAMETERS + 1)
            .parameters();
    if (values.values().stream().mapToInt(List::size).sum() > MAX_PARAMETERS) {
      throw new IllegalArgumentException("give at most " + MAX_PARAMETERS + " parameters");
    }
  }

  List<String> all(String name) {
    return values.getOrDefault(name, List.of());
  }

  String text(String name) {
    if (all(name).isEmpty()) {
      throw new IllegalArgumentException("give the parameter " + name);
    }
    return all(name).get(0);
  }

  /** A time that is yet to come is a client's present, by a clock that is ahead. */
  Steps instant(long nowUs) {
    return Steps.only(all("time").isEmpty() ? nowUs : Math.min(nowUs, timeUs("time")));
  }

  /** The most series, names or values that the client wants. As in Prometheus, 0 means all. */
  long limit() {
    String text = all("limit").isEmpty() ? "0" : text("limit");
    if (!text.matches("\\d{1,18}")) {
      throw new IllegalArgumentException("give limit as a whole number");
    }
    return Long.parseLong(text) == 0 ? Long.MAX_VALUE : Long.parseLong(text);
  }

  /** Returns the tolerance for a query that states none of its own. */
  Tolerance toleranceOr(Tolerance unlessGiven) {
    try {
      return all("tolerate").isEmpty() ? unlessGiven : Tolerance.parse(text("tolerate"));
    } catch (QuerySyntaxException e) {
      throw new IllegalArgumentException(
          "give tolerate as a number of servers, a share or both, such as \"5% or 1\"", e);
    }
  }

  Steps range() {
    return new Steps(timeUs("start"), timeUs("end"), stepUs());
  }

  private long timeUs(String name) {
    String text = text(name);
    try {
      return SECONDS.matcher(text).matches()
          ? micros(text)
          : Math.max(0, MICROS.between(Instant.EPOCH, OffsetDateTime.parse(text)));
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException("give " + name + " in Unix seconds or as in RFC 3339", e);
    }
  }

  private long stepUs() {
    String text = text("step");
    if (SECONDS.matcher(text).matches()) {
      return micros(text);
    }
    if (!SPANS.matcher(text).matches()) {
      throw new IllegalArgumentException("give step in seconds, or as a duration such as 1m30s");
    }
    return SPAN.matcher(text).results().mapToLong(PrometheusForm::spanUs).sum();
  }

  private static long spanUs(MatchResult span) {
    return Long.parseLong(span.group(1)) * MICROS_BY_UNIT.getOrDefault(span.group(2), 0L);
  }

  private static long micros(String seconds) {
    return new BigDecimal(seconds).movePointRight(6).longValue();
  }
}
