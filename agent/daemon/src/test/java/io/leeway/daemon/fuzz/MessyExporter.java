package io.leeway.daemon.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import io.leeway.agent.series.Labels;
import io.leeway.agent.series.SeriesProbe;
import io.leeway.agent.series.SeriesStore;
import io.leeway.agent.series.value.MetricNames;
import io.leeway.daemon.FakeEndpoint;
import io.leeway.daemon.input.Endpoint;
import io.leeway.daemon.input.InputSample;
import io.leeway.daemon.input.PrometheusInput;
import io.leeway.daemon.input.Sampling;
import io.leeway.daemon.input.SeriesFilter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An exporter whose counters reset and glitch, and whose series leave the page and come back. Now
 * and then its page is empty, cut short, wrong or late.
 */
final class MessyExporter implements MessyInput {
  private static final List<String> METRICS = List.of(COUNTER, GAUGE);
  private static final List<String> WRONG_LINES =
      List.of("{k=\"\u00ff\"} 1", "{k=\"x\",k=\"y\"} 1", "{k=\"x\"} 1x", "{k=\"x} 1", "-1 5");

  private static final class Exported {
    final String metric;
    final Map<String, String> labels;
    double value;
    long hiddenUntilUs;

    Exported(String metric, Map<String, String> labels, double value) {
      this.metric = metric;
      this.labels = labels;
      this.value = value;
    }
  }

  private final Wild wild;
  private final FakeEndpoint endpoint;
  private final Map<String, String> origin;
  private final PrometheusInput input;
  private final SeriesProbe clock = new SeriesProbe();
  private final List<Exported> exported = new ArrayList<>();
  private final Map<String, List<Sample>> histories =
      Map.of(COUNTER, new ArrayList<>(), GAUGE, new ArrayList<>());
  private final Set<String> shown = new HashSet<>();
  private boolean isDown;
  private long hangsUntilUs;
  private long readAtUs;

  MessyExporter(Wild wild, FakeEndpoint endpoint, SeriesStore store) {
    this.wild = wild;
    this.endpoint = endpoint;
    this.origin = wild.oneIn(3) ? Map.of() : Map.of("job", wild.oneOf(List.of("a", "b")));
    this.input =
        new PrometheusInput(
            Endpoint.of(endpoint.url()),
            false,
            Labels.of(origin),
            MetricNames.ANY,
            SeriesFilter.NONE,
            Map.of(),
            Map.of(),
            Sampling.DEFAULT);
    input.addFeeds(store);
    for (String metric : METRICS) {
      for (String k : List.of("a", "b", "c", wild.oneIn(4) ? "a" : "d")) {
        double start = wild.oneOf(List.of(0.0, 0.1, 1e3, 1e12, wild.oneIn(4) ? 1e17 : 5));
        exported.add(new Exported(metric, wild.labels(k), start));
      }
    }
  }

  @Override
  public void advanceTo(long nowUs) {
    exported.forEach(series -> change(series, nowUs));
    if (nowUs < hangsUntilUs) {
      return;
    }
    hangsUntilUs = wild.oneIn(80) ? nowUs + wild.random.nextLong(6_000_000) : 0;
    StringBuilder page = new StringBuilder();
    boolean isEmpty = wild.oneIn(40);
    List<Series> counters = isEmpty ? List.of() : write(COUNTER, page, nowUs);
    List<Series> gauges = isEmpty ? List.of() : write(GAUGE, page, nowUs);
    String spoilt = wild.oneIn(150) ? wild.oneOf(METRICS) : "";
    page.append(spoilt.isEmpty() ? "" : spoilt + wild.oneOf(WRONG_LINES) + "\n");
    if (spoilt.isEmpty() && wild.trapsOneIn(150)) {
      spoilt = wild.oneOf(METRICS);
      page.append(spoilt).append("{k=\"stale\"} 1 1\n");
    }
    long takesUs = wild.trapsOneIn(5) ? wild.random.nextLong(1, 250_000) : 0;
    long takenAtUs = nowUs + (takesUs == 0 ? 0 : wild.oneOf(List.of(0L, takesUs / 3, takesUs)));
    endpoint.onRequest(() -> clock.nowUs += takesUs);
    endpoint.serve(page.toString().getBytes(ISO_8859_1));
    if (wild.oneIn(isDown ? 2 : 60)) {
      wild.oneOf(List.<Runnable>of(endpoint::fail, endpoint::cutShort)).run();
    }
    boolean isNoPage = wild.trapsOneIn(100);
    if (isNoPage) {
      endpoint.serve("OK\n");
    }
    isDown = !read(nowUs) || isNoPage;
    if (!isDown) {
      readAtUs = nowUs;
      record(COUNTER, new Sample(nowUs, takenAtUs, sampleOf(nowUs, counters).series()), spoilt);
      record(GAUGE, new Sample(nowUs, takenAtUs, sampleOf(nowUs, gauges).series()), spoilt);
    }
  }

  @Override
  public Map<String, String> origin() {
    return origin;
  }

  @Override
  public List<Sample> history(String metric) {
    return histories.getOrDefault(metric, List.of());
  }

  @Override
  public List<Integer> standing(String metric, long nowUs) {
    boolean isStale = isDown || nowUs - readAtUs > Sampling.DEFAULT.maxAge().toNanos() / 1_000;
    boolean isUnknown = history(metric).isEmpty() || (isStale && shown.contains(metric));
    return isUnknown ? List.of() : List.of(history(metric).size() - 1);
  }

  @Override
  public @Nullable Real startOf(Map<String, String> labels) {
    return null;
  }

  private void change(Exported series, long nowUs) {
    if (series.metric.equals(GAUGE)) {
      series.value = wild.oneIn(3) ? wild.ordinary() - (wild.oneIn(5) ? 5 : 0) : series.value;
    } else {
      series.value = (wild.oneIn(60) ? 0 : series.value) + wild.ordinary();
    }
    if (wild.oneIn(50)) {
      series.hiddenUntilUs = nowUs + wild.random.nextLong(wild.oneIn(2) ? 3_000_000 : 20_000_000);
    }
  }

  private List<Series> write(String metric, StringBuilder page, long nowUs) {
    List<Series> written = new ArrayList<>();
    Map<String, Double> lastValues = new HashMap<>();
    for (Exported series : exported) {
      if (series.metric.equals(metric) && nowUs >= series.hiddenUntilUs) {
        double value = wild.oneIn(100) ? wild.anyGlitch() : series.value;
        String labels =
            series.labels.entrySet().stream()
                .map(label -> label.getKey() + "=\"" + label.getValue() + "\"")
                .collect(joining(",", "{", "}"));
        page.append(metric).append(labels).append(' ').append(value).append('\n');
        if (!Double.valueOf(value).equals(lastValues.put(labels, value))) {
          written.add(new Series(series.labels, Real.of(value)));
        }
      }
    }
    return written;
  }

  /** Has the input read the page, and returns whether it could be fetched. */
  private boolean read(long nowUs) {
    clock.nowUs = nowUs;
    InputSample sample = new InputSample(clock);
    try {
      input.read(sample);
      return true;
    } catch (IOException e) {
      return !String.valueOf(e.getMessage()).startsWith("cannot read");
    } finally {
      input.publish(sample);
    }
  }

  private void record(String metric, Sample sample, String spoilt) {
    if (metric.equals(spoilt)) {
      history(metric).clear();
    } else {
      history(metric).add(sample);
    }
    if (!sample.series().isEmpty()) {
      shown.add(metric);
    }
  }
}
