package io.leeway.daemon.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.daemon.FakeEndpoint;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.WindowCall;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An exporter that speaks both the text format and OpenMetrics. */
class FormatChoiceTest {
  private static final String FAILURE = "failure";

  private final FakeEndpoint endpoint = new FakeEndpoint();
  private final Reader reader =
      new Reader(
          new PrometheusInput(
              Endpoint.of(endpoint.url()),
              false,
              Labels.NONE,
              MetricNames.ANY,
              SeriesFilter.NONE,
              Map.of(),
              Map.of(),
              Sampling.DEFAULT));

  @AfterEach
  void close() {
    endpoint.close();
  }

  @Test
  void openMetricsIsKeptIfItAloneSaysWhenCountersWereCreated() {
    WindowCall rate =
        WindowCall.of(
            WindowCall.Function.RATE, SeriesSelector.of("hits_total"), Duration.ofSeconds(10));
    reader.series.want(rate, SeriesSelector.of("hits_created"));
    for (int second = 0; second < 11; second++) {
      String total = "hits_total " + (900 + 5 * second) + "\n";
      read(
          "# TYPE hits_total counter\n" + total,
          "# TYPE hits counter\n" + total + "hits_created 77\n");
    }

    assertThat(reader.series.read("hits_created")).isEqualTo("77.0");
    assertThat(reader.series.read(rate)).isEqualTo("5.0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"hits_total 4\nhits_created 77\n", "hits 4\n", FAILURE})
  void otherwiseEveryReadHasTheNamesOfTheTextFormat(String openMetrics) {
    reader.series.want("hits");
    for (int second = 0; second < 4; second++) {
      read("# TYPE hits counter\nhits 4\n", openMetrics);
      assertThat(reader.series.read("hits")).isEqualTo("4.0");
      assertThat(reader.problem()).isEmpty();
    }
    assertThat(endpoint.lastHeader("Accept")).doesNotContain("openmetrics");
  }

  private void read(String text, String openMetrics) {
    endpoint.onRequest(
        () -> {
          boolean isAsked =
              endpoint.lastHeader("Accept").startsWith("application/openmetrics-text");
          endpoint.addHeader(
              "Content-Type", isAsked ? "application/openmetrics-text" : "text/plain");
          endpoint.serve(isAsked ? openMetrics + "# EOF\n" : text);
          if (isAsked && openMetrics.equals(FAILURE)) {
            endpoint.fail();
          }
        });
    reader.next();
  }
}
