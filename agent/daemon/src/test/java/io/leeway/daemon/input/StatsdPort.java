package io.leeway.daemon.input;

import io.leeway.agent.series.Feed;
import io.leeway.agent.series.Scrape;
import io.leeway.agent.series.SeriesStore;
import io.leeway.protocol.time.TimeInterval;

/** The StatsD input without its socket, so that a test can say when each datagram arrives. */
public final class StatsdPort {
  private final LineSplitter splitter = new LineSplitter();
  private final StatsdSeries series = new StatsdSeries(Staleness.DEFAULT);
  private final Feed feed;

  public StatsdPort(SeriesStore store) {
    this.feed = store.addFeed(PushRounds.feedConfig(Sampling.DEFAULT.maxAge()));
  }

  public void receive(byte[] datagram, long nowUs) {
    splitter.feed(datagram, datagram.length, line -> take(line, nowUs));
    splitter.finish(line -> take(line, nowUs));
  }

  public void sample(long nowUs) {
    Scrape.Builder scrape = new Scrape.Builder(feed::wants);
    series.collect(scrape, nowUs);
    feed.publish(scrape.build(), nowUs);
  }

  private void take(String text, long nowUs) {
    for (StatsdLine line : StatsdLine.parse(text)) {
      series.onLine(line, new TimeInterval(nowUs, nowUs));
    }
  }
}
