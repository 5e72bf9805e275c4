package io.leeway.link.evidence;

import io.leeway.link.Frame;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The reply to a {@link SeriesAsked}.
 *
 * @param servers some that gave a value. Each has no series besides those that are told
 * @param series each key begins with its server's id
 * @param nextPosition where the next request should begin, which is zero after the last server
 */
public record SeriesTold(
    long session,
    String query,
    long instantUs,
    List<String> servers,
    List<Series> series,
    int nextPosition)
    implements Frame {
  /** One series, which its server certainly has or only may have. */
  public record Series(Key key, Range value, boolean isCertain) {
    private void write(WireWriter out) {
      key.writeShared(out);
      out.range(value).flag(isCertain);
    }

    private static Series read(WireReader in) {
      return new Series(Key.readShared(in), in.range(), in.flag());
    }
  }

  @Override
  public int reports() {
    return servers.size();
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(session).text(query).signed(instantUs).texts(servers);
    out.list(series, Series::write).unsigned(nextPosition);
  }

  public static SeriesTold read(WireReader in) {
    return new SeriesTold(
        in.unsigned(), in.text(), in.signed(), in.texts(), in.list(Series::read), in.index());
  }
}
