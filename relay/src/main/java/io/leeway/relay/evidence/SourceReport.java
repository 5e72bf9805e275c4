package io.leeway.relay.evidence;

import io.leeway.model.metric.Metric;
import io.leeway.model.roster.Fingerprint;
import io.leeway.model.roster.Member;
import io.leeway.protocol.datagram.Limits;
import io.leeway.protocol.datagram.Reading;
import io.leeway.protocol.datagram.Report;
import io.leeway.protocol.keyed.ReadingsDecoder;
import io.leeway.protocol.number.Range;
import java.util.List;

/**
 * What one source said of one instant.
 *
 * @param member as the agent's hello describes it
 * @param fingerprint that of {@code member}
 * @param gauges the names of the report's readings, from the agent's hello
 * @param expressions the report's readings of server expressions
 */
public record SourceReport(
    Report report,
    Member member,
    Fingerprint fingerprint,
    List<String> gauges,
    ReadingsDecoder.Readings expressions) {
  static final int ABOVE = 1;
  static final int BELOW = 2;

  SourceReport withOnlyGauges() {
    return new SourceReport(report, member, fingerprint, gauges, ReadingsDecoder.Readings.NO_ROOM);
  }

  /** Returns whether any of its gauges is outside the range that is assumed under some limits. */
  public boolean leavesARange(List<Metric> metrics, Limits limits) {
    for (int index = 0; index < metrics.size(); index++) {
      Reading reading = gauge(metrics.get(index).name());
      if (reading.isKnown() && endsPassedBy(reading, metrics.get(index), limits) != 0) {
        return true;
      }
    }
    return false;
  }

  /** Returns {@link #ABOVE} and {@link #BELOW}, as far as a known reading leaves its range. */
  static int endsPassedBy(Reading reading, Metric metric, Limits limits) {
    Range assumed = metric.assumedRange(limits);
    return (reading.hi() > assumed.hi() ? ABOVE : 0) | (reading.lo() < assumed.lo() ? BELOW : 0);
  }

  /** Returns its reading of a gauge, which is unknown if the agent has no such gauge. */
  Reading gauge(String name) {
    int index = gauges.indexOf(name);
    return index < 0 ? Reading.UNKNOWN : report.readings().get(index);
  }
}
