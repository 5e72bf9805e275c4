package io.leeway.protocol.datagram;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.seal.Sha256;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.nio.ByteBuffer;

/**
 * "Since when has this condition held of this series?"
 *
 * @param asker the coordinator that wants to know
 * @param zone the number of the zone whose relay may reply
 * @param expression the id of the condition's server expression
 * @param series the {@linkplain #idOf id} of the series' key
 * @param beatUs a beat at which the condition was heard to hold
 */
public record StreakRequest(
    String source, String asker, int zone, long expression, long series, long beatUs)
    implements Datagram {
  /** Returns a hash of a key, which may itself be too long for a datagram. */
  public static long idOf(Key key) {
    WireWriter out = new WireWriter();
    key.write(out);
    return ByteBuffer.wrap(Sha256.of(out.toBytes())).getLong();
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).text(asker).unsigned(zone).fixed64(expression).fixed64(series).signed(beatUs);
  }

  public static StreakRequest read(WireReader in) {
    return new StreakRequest(
        in.text(), in.text(), in.index(), in.fixed64(), in.fixed64(), in.signed());
  }
}
