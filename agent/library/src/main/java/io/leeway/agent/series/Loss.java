package io.leeway.agent.series;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.Set;

/**
 * The series that may have had samples which no feed recorded.
 *
 * @param labels those that all such series have
 * @param isOfUnheardMetrics whether it concerns only the metrics that no input has had. An input
 *     that has had a metric answers for the gaps in that metric itself.
 */
record Loss(MetricNames metrics, Labels labels, boolean isOfUnheardMetrics) {
  static final Loss OF_EVERYTHING = new Loss(MetricNames.ANY, Labels.NONE, false);
  static final Loss OF_AN_EARLIER_RUN = new Loss(MetricNames.ANY, Labels.NONE, true);

  /** Returns the loss of an input that cannot tell which metrics it was sent. */
  static Loss of(FeedConfig input, boolean isOfUnheardMetrics) {
    MetricNames metrics = input.mayHave() instanceof MetricNames names ? names : MetricNames.ANY;
    return new Loss(metrics, input.labels(), isOfUnheardMetrics);
  }

  static Loss read(WireReader in) {
    return new Loss(
        new MetricNames(in.texts(), Set.copyOf(in.texts())), Labels.read(in), in.flag());
  }

  void write(WireWriter out) {
    labels.write(out.texts(metrics.patterns()).texts(metrics.exceptions()));
    out.flag(isOfUnheardMetrics);
  }

  boolean mayAffect(Selection selection) {
    return selection.reachUs() > 0
        && selection.mayFindAnyIn(
            FeedConfig.of(Duration.ZERO).withOnly(metrics).withLabels(labels));
  }

  int nameCount() {
    return metrics.patterns().size() + metrics.exceptions().size();
  }
}
