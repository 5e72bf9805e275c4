package io.leeway.coordinator.frame;

import io.leeway.link.Frame;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/** What one coordinator last heard of the members that an {@link StatisticsRequest} asked about. */
public record StatisticsReply(long requestId, long rosterVersion, List<Row> rows) implements Frame {
  /**
   * One member, in ticks.
   *
   * @param term its index in the query's expression
   * @param noise its typical move from beat to beat
   */
  public record Row(int term, int zone, int position, Range reading, float noise) {
    void write(WireWriter out) {
      out.unsigned(term).unsigned(zone).unsigned(position).range(reading);
      out.float32(noise);
    }

    static Row read(WireReader in) {
      return new Row(in.index(), in.index(), in.index(), in.range(), in.float32());
    }
  }

  @Override
  public void write(WireWriter out) {
    out.fixed64(requestId).unsigned(rosterVersion).list(rows, Row::write);
  }

  static StatisticsReply read(WireReader in) {
    return new StatisticsReply(in.fixed64(), in.unsigned(), in.list(Row::read));
  }
}
