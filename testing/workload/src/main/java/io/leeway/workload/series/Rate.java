package io.leeway.workload.series;

import io.leeway.workload.Selector;
import java.util.List;

/** The rate of the series of a counter that pass all the matchers, over so many seconds. */
public record Rate(MetricName metric, List<Matcher> matchers, int seconds) {
  String text(Selector servers) {
    return "rate(%s[%ds])".formatted(selecting(metric, matchers, servers), seconds);
  }

  static String selecting(MetricName metric, List<Matcher> matchers, Selector servers) {
    return metric.text() + servers.text(matchers.stream().map(Matcher::text).toList());
  }

  long windowUs() {
    return seconds * 1_000_000L;
  }
}
