package io.leeway.agent;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.leeway.agent.instrument.Instrument;
import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Scrape;
import io.leeway.protocol.time.Clock;
import java.lang.System.Logger.Level;
import java.time.Duration;

/** Publishes an instrument's series about once a second, until its thread is interrupted. */
record InstrumentSampler(Instrument instrument, Feed feed, SamplingScheduler scheduler)
    implements Runnable {
  static final Duration INTERVAL = Duration.ofSeconds(1);

  /** So that an instrument which hangs leaves its series unknown, and not frozen. */
  static final Duration MAX_AGE = INTERVAL.multipliedBy(2);

  private static final System.Logger LOG = System.getLogger(InstrumentSampler.class.getName());

  @Override
  public void run() {
    Repeater.untilInterrupted(
        () -> {
          scheduler.awaitSample();
          sample();
        });
  }

  void sample() throws InterruptedException {
    long startUs = Clock.SYSTEM.monotonicUs();
    Scrape.Builder scrape = feed.newScrape();
    try {
      instrument.collect(scrape);
    } catch (RuntimeException e) {
      LOG.log(Level.DEBUG, "some series are unknown, since collecting them failed", e);
      feed.discard(scrape.build(), startUs);
      return;
    }
    long tookUs = Clock.SYSTEM.monotonicUs() - startUs;
    scheduler.awaitClearOfBeat();
    if (Clock.SYSTEM.monotonicUs() - startUs > MICROSECONDS.convert(INTERVAL)) {
      feed.discard(scrape.build(), startUs);
    } else {
      feed.publishRead(scrape.build(), startUs, tookUs);
    }
  }
}
