package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.link.GaugeStatistics.OfSource;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * What one coordinator knows of the members that a {@link StatisticsRequest} asked about.
 *
 * @param rows the measured members of a query of gauges
 * @param cellReports for a registered sum of series, the reports a beat that its cells cost in the
 *     sender's zones, at its bound and then at looser ones. It is empty for any other query
 */
public record StatisticsReply(
    long requestId, long rosterVersion, List<Row> rows, List<Double> cellReports) implements Frame {
  /** One member of the term that has this index in the query's expression. */
  public record Row(int term, int zone, OfSource source) {
    void write(WireWriter out) {
      source.write(out.unsigned(term).unsigned(zone));
    }

    static Row read(WireReader in) {
      return new Row(in.index(), in.index(), OfSource.read(in));
    }
  }

  @Override
  public void write(WireWriter out) {
    out.fixed64(requestId).unsigned(rosterVersion).list(rows, Row::write);
    out.list(cellReports, (reports, to) -> to.float64(reports));
  }

  static StatisticsReply read(WireReader in) {
    return new StatisticsReply(
        in.fixed64(), in.unsigned(), in.list(Row::read), in.list(WireReader::float64));
  }
}
