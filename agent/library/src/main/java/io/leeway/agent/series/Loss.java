package io.leeway.agent.series;

import io.leeway.agent.series.value.MetricNames;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Set;

/**
 * The series that may have had samples which no feed recorded.
 *
 * @param labels those that all such series have
 */
public record Loss(MetricNames metrics, Labels labels, Kind kind) {
  public enum Kind {
    /** Other feeds may have recorded the metrics meanwhile, without these series. */
    UNRECORDED,
    /** It concerns only the metrics that no input has had. Each answers for the gaps in its own. */
    UNHEARD,
    /**
     * They were pushed and lost. They may have had a page's name only if that is pushed or listed.
     */
    DROPPED
  }

  public static final Loss OF_EVERYTHING = new Loss(MetricNames.ANY, Labels.NONE, Kind.UNRECORDED);
  public static final Loss OF_AN_EARLIER_RUN = new Loss(MetricNames.ANY, Labels.NONE, Kind.UNHEARD);

  /** Returns the loss of an input that cannot tell which metrics it was sent. */
  public static Loss of(FeedConfig input, Kind kind) {
    MetricNames metrics = input.mayHave() instanceof MetricNames names ? names : MetricNames.ANY;
    return new Loss(metrics, input.labels(), kind);
  }

  public static Loss read(WireReader in) {
    return new Loss(
        new MetricNames(in.texts(), Set.copyOf(in.texts())),
        Labels.read(in),
        in.flag() ? Kind.UNHEARD : Kind.UNRECORDED);
  }

  public void write(WireWriter out) {
    labels.write(out.texts(metrics.patterns()).texts(metrics.exceptions()));
    out.flag(kind == Kind.UNHEARD);
  }

  public int nameCount() {
    return metrics.patterns().size() + metrics.exceptions().size();
  }
}
