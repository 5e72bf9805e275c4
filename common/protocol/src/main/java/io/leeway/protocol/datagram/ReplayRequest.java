package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * "What did you read at these past beats?" It also carries the requests of {@link ForgottenValues}.
 *
 * @param asker the coordinator that wants to know
 * @param zone the number of the zone whose relay may reply
 * @param gauge the name of a gauge, or empty if a server expression is meant
 * @param expression the id of that expression
 * @param offset how many bytes of the {@link BeatValues} have already come
 */
public record ReplayRequest(
    String source,
    String asker,
    int zone,
    String gauge,
    long expression,
    long fromUs,
    long untilUs,
    int offset)
    implements Datagram {

  public ReplayRequest withOffset(int other) {
    return new ReplayRequest(source, asker, zone, gauge, expression, fromUs, untilUs, other);
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).text(asker).unsigned(zone).text(gauge).fixed64(expression);
    out.signed(fromUs).signed(untilUs).unsigned(offset);
  }

  public static ReplayRequest read(WireReader in) {
    return new ReplayRequest(
        in.text(),
        in.text(),
        in.index(),
        in.text(),
        in.fixed64(),
        in.signed(),
        in.signed(),
        in.index());
  }
}
