package io.leeway.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.leeway.agent.instrument.Instrument;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.FeedConfig;
import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.protocol.expression.SeriesSelector;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.expression.WindowCall;
import io.leeway.protocol.time.Timetable;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InstrumentSamplerTest {
  private final SeriesProbe probe = new SeriesProbe();
  private final Feed feed = probe.store.addFeed(FeedConfig.of(Duration.ofMinutes(1)));

  @ParameterizedTest
  @CsvSource({"true, WINDOW_FILLING", "false, 0.0"})
  void aSampleThatIsDroppedStillTellsOfALostAmount(boolean hasLostOne, String expected)
      throws InterruptedException {
    WindowCall rate =
        WindowCall.of(WindowCall.Function.IRATE, SeriesSelector.of("x"), Duration.ofMinutes(1));
    Instrument counter = scrape -> scrape.add("x", Labels.NONE, 1);
    probe.want(rate);
    sample(counter);
    sample(
        scrape -> {
          if (hasLostOne) {
            scrape.unknown("x", Unknown.MALFORMED);
          }
          throw new IllegalStateException("another instrument fails");
        });
    sample(counter);

    assertThat(probe.read(rate)).isEqualTo(expected);
  }

  private void sample(Instrument instrument) throws InterruptedException {
    BeatPhase phase = new BeatPhase(Timetable.DEFAULT, 0, 0);
    new InstrumentSampler(
            instrument, feed, new SamplingScheduler(() -> phase, InstrumentSampler.INTERVAL))
        .sample();
  }
}
