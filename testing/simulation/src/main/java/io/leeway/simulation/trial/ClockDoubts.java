package io.leeway.simulation.trial;

import static java.util.Objects.requireNonNull;

import io.leeway.model.metric.Metric;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.time.TimeInterval;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.truth.Truth;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The widths of the sources' own readings. A value that jumps within its clock's uncertainty about
 * an instant is reported as both values, and no probe can narrow that.
 */
final class ClockDoubts implements Wiretap {
  /** Each of three hops may round each end of a wide value outwards by 1/128 of its width. */
  private static final double ROUNDED = 1 + 6.0 / 128;

  /** Few clocks of a trial are in more doubt, and a reading of such a clock excuses nothing. */
  private static final long NEAR_US = 10_000;

  private record Gauge(String source, String metric, long instantUs) {}

  private final Map<Gauge, Range> readings = new HashMap<>();

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    if (from instanceof SourceHost source && message instanceof Report report) {
      List<String> metrics = source.config().gauges();
      for (int index = 0; index < report.readings().size(); index++) {
        Reading reading = report.readings().get(index);
        if (reading.isKnown()) {
          Gauge gauge = new Gauge(report.source(), metrics.get(index), report.instantUs());
          readings.merge(
              gauge,
              new Range(reading.lo(), reading.hi()),
              (one, other) -> one.width() <= other.width() ? one : other);
        }
      }
    }
  }

  /**
   * Returns the most width that they can give this range of an aggregate of one gauge, and zero for
   * the rest.
   */
  double widthOf(Truth truth, MemberValues moment, Range result, int reporting, long instantUs) {
    if (moment.denominator() != null) {
      return 0;
    }
    List<Range> wide = new ArrayList<>();
    for (String source : moment.members()) {
      Range reading = readings.get(new Gauge(source, moment.metric().name(), instantUs));
      if (reading != null && spans(truth, source, moment.metric(), reading, instantUs)) {
        wide.add(reading);
      }
    }
    double sum = wide.stream().mapToDouble(Range::width).sum();
    double widest =
        wide.stream()
            .mapToDouble(
                reading ->
                    Math.min(reading.hi(), result.hi()) - Math.max(reading.lo(), result.lo()))
            .reduce(0, Math::max);
    return ROUNDED
        * switch (requireNonNull(moment.query().aggregate())) {
          case SUM -> sum;
          case AVG -> sum / reporting;
          case MAX, MIN, QUANTILE, TOPK, BOTTOMK -> widest;
          default -> 0;
        };
  }

  /** Returns whether a source truly held both ends of its reading near the instant. */
  private static boolean spans(
      Truth truth, String source, Metric metric, Range reading, long instantUs) {
    TimeInterval near = new TimeInterval(instantUs - NEAR_US, instantUs + NEAR_US);
    return truth.reached(source, metric, near, value -> value <= reading.lo())
        && truth.reached(source, metric, near, value -> value >= reading.hi());
  }
}
