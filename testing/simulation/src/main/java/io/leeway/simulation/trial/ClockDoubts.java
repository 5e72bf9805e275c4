package io.leeway.simulation.trial;

import static java.util.Objects.requireNonNull;

import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.simulation.truth.MemberValues;
import io.leeway.simulation.world.Host;
import io.leeway.simulation.world.SourceHost;
import io.leeway.simulation.world.Wiretap;
import java.util.DoubleSummaryStatistics;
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

  private record Gauge(String source, String metric, long instantUs) {}

  private final Map<Gauge, Double> widths = new HashMap<>();

  @Override
  public void onReceived(Host from, Host to, MessageCodec.Message message) {
    if (from instanceof SourceHost source && message instanceof Report report) {
      List<String> metrics = source.config().gauges();
      for (int index = 0; index < report.readings().size(); index++) {
        Reading reading = report.readings().get(index);
        if (reading.lo() < reading.hi()) {
          Gauge gauge = new Gauge(report.source(), metrics.get(index), report.instantUs());
          widths.merge(gauge, ROUNDED * (reading.hi() - reading.lo()), Math::max);
        }
      }
    }
  }

  /** Returns the most width that they can give an aggregate of one gauge, and zero for the rest. */
  double widthOf(MemberValues moment, int reporting, long instantUs) {
    if (moment.denominator() != null) {
      return 0;
    }
    DoubleSummaryStatistics doubts =
        moment.members().stream()
            .map(source -> new Gauge(source, moment.metric().name(), instantUs))
            .mapToDouble(gauge -> widths.getOrDefault(gauge, 0.0))
            .summaryStatistics();
    return switch (requireNonNull(moment.query().aggregate())) {
      case SUM -> doubts.getSum();
      case AVG -> doubts.getSum() / reporting;
      case MAX, MIN, QUANTILE, TOPK, BOTTOMK -> doubts.getMax();
      default -> 0;
    };
  }
}
