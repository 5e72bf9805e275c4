package io.leeway.agent.series;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.time.Duration;
import java.util.Set;

/**
 * The series that may have had samples which no feed recorded.
 *
 * @param labels those that all such series have
 */
record Loss(MetricNames metrics, Labels labels, Kind kind) {
  enum Kind {
    /** Other feeds may have recorded the metrics meanwhile, without these series. */
    UNRECORDED,
    /** It concerns only the metrics that no input has had. Each answers for the gaps in its own. */
    UNHEARD,
    /**
     * They were pushed and lost. They may have had a page's name only if that is pushed or listed.
     */
    DROPPED
  }

  static final Loss OF_EVERYTHING = new Loss(MetricNames.ANY, Labels.NONE, Kind.UNRECORDED);
  static final Loss OF_AN_EARLIER_RUN = new Loss(MetricNames.ANY, Labels.NONE, Kind.UNHEARD);

  /** Returns the loss of an input that cannot tell which metrics it was sent. */
  static Loss of(FeedConfig input, Kind kind) {
    MetricNames metrics = input.mayHave() instanceof MetricNames names ? names : MetricNames.ANY;
    return new Loss(metrics, input.labels(), kind);
  }

  static Loss read(WireReader in) {
    return new Loss(
        new MetricNames(in.texts(), Set.copyOf(in.texts())),
        Labels.read(in),
        in.flag() ? Kind.UNHEARD : Kind.UNRECORDED);
  }

  void write(WireWriter out) {
    labels.write(out.texts(metrics.patterns()).texts(metrics.exceptions()));
    out.flag(kind == Kind.UNHEARD);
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
