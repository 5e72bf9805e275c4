package io.leeway.daemon.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.leeway.agent.series.Scrape;
import io.leeway.fuzz.Target;
import io.leeway.protocol.time.TimeInterval;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Every line goes to the readers of StatsD, of Prometheus's text format and of an access log. */
public final class InputTarget implements Target {
  private final LineSplitter splitter = new LineSplitter();

  @Override
  public void accept(byte[] input) {
    StatsdTotals statsd = new StatsdTotals(List.of("hits"), 1);
    StatsdSeries series = new StatsdSeries(new Staleness(Duration.ZERO, Duration.ZERO));
    Scrape.Builder scrape = new Scrape.Builder(metric -> true);
    PageParser page = new PageParser(scrape, new HashMap<>(), 0);
    try (AccessLog log =
        new AccessLog(Path.of("unread"), URI.create("http://localhost/status"), Sampling.DEFAULT)) {
      Consumer<String> readers =
          line -> {
            for (StatsdLine parsed : StatsdLine.parse(line)) {
              statsd.onLine(parsed, 0);
              series.onLine(parsed, new TimeInterval(0, 0));
            }
            log.count(line);
            readAsSeries(line, page);
          };
      series.collect(scrape, 0);
      splitter.feed(input, input.length, readers);
      splitter.finish(readers);
    }
    series.collect(scrape, 0);
    scrape.build();
  }

  @Override
  public List<byte[]> seeds() {
    return Stream.of(
            "hits:1:2|c|@0.5|#a:b\nhits:+3|g\nwait,code=200:35|ms",
            "hits_total{code=\"500\",path=\"a\\\"\\n\"} 1e3 1700000000\nup +Inf",
            "10.0.0.1 - - [04/Jan/2027:15:00:00 +0000] \"GET / HTTP/1.1\" 503 12 \"-\" \"curl\"")
        .map(text -> text.getBytes(UTF_8))
        .toList();
  }

  private static void readAsSeries(String line, PageParser page) {
    try {
      page.onLine(line);
    } catch (IllegalArgumentException refused) {
      // The page then counts as unreadable, and its metrics as unknown.
    }
  }
}
