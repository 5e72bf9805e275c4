package io.leeway.daemon.input;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.daemon.FakeEndpoint;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class PrometheusInputTest {
  private final FakeEndpoint endpoint = new FakeEndpoint();
  private final Reader reader =
      new Reader(
          new PrometheusInput(
              endpoint.url(),
              Map.of("queued", Series.parse("jobs{state=\"queued\"}")),
              Map.of("served", Series.parse("served_total")),
              Sampling.DEFAULT));

  @AfterEach
  void close() {
    endpoint.close();
  }

  @Test
  void addsUpWhatIsSelectedAndNothingElse() {
    endpoint.serve(
        """
        # HELP jobs Jobs by state.
        # TYPE jobs gauge
        jobs{state="queued",queue="a"} 3
        jobs{ queue="odd \\"} 9\\\\" , state="queued", } 4e1 1700000000000
        jobs{state="running"} 500
        jobs_limit{state="queued"} +Inf
        """);
    assertThat(reader.next().get("queued")).isEqualTo(43);
  }

  @Test
  void turnsCountersIntoARate() {
    endpoint.serve("served_total{code=\"200\"} 100\nserved_total{code=\"500\"} 5\n");
    reader.next();
    endpoint.serve("served_total{code=\"200\"} 130\nserved_total{code=\"500\"} 7");
    assertThat(reader.next().get("served")).isEqualTo(32);
  }

  @Test
  void aSeriesThatGoesIsUnknownAndNotZero() {
    endpoint.serve("served_total 1\n");
    assertThat(reader.next().get("queued")).isNaN();
    assertThat(reader.problem()).endsWith("no series for queued");
  }

  @Test
  void halfAPageIsNotHalfTheSum() {
    endpoint.serve("jobs{state=\"queued\"} 3\nserved_total 1\n");
    endpoint.cutShort();
    assertThat(reader.next().get("queued")).isNaN();
  }

  @Test
  void aLineThatDoesNotParseSpoilsThePage() {
    endpoint.serve("jobs{state=\"queued\"} 3\njobs{state=\"queued\",queue=\"b} 4\n");
    assertThat(reader.next().get("queued")).isNaN();
    assertThat(reader.problem()).contains("column");
  }

  @Test
  void aRateMovesThoughASeriesComesAndGoesAtEveryScrape() {
    double served = 0;
    for (int scrape = 0; scrape < 8; scrape++) {
      endpoint.serve(
          "served_total %d\nserved_total{job=\"%d\"} 0\n".formatted(900 * scrape, scrape));
      served = reader.next().get("served");
    }
    assertThat(served).isEqualTo(900);
  }
}
