package io.leeway.protocol.datagram;

import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A part of the series that one expression had at a beat, for a server whose reports have no room
 * for them all. It is asked for and sent as past beats are, in the order of the series' {@linkplain
 * StreakRequest#idOf ids}. An agent that knows nothing of it replies with no bytes.
 *
 * @param nextId where the next part begins, which is {@link #FIRST_ID} after the last part
 */
public record ListedSeries(long beatUs, List<Series> series, long nextId) {
  public static final long FIRST_ID = Long.MIN_VALUE;

  /** This stands in the place of a gauge's name. */
  private static final String TOPIC = "?series";

  /**
   * One series.
   *
   * @param heldFromUs the beat from which the server has certainly had it at every one, or the
   *     greatest long if it only may have it
   * @param recent what it has been lately, which is given only for a formula
   */
  public record Series(Key key, Range value, long heldFromUs, @Nullable Recent recent) {
    public void write(WireWriter out) {
      key.write(out);
      out.range(value).signed(heldFromUs).optional(recent, Recent::write);
    }

    private static Series read(WireReader in) {
      return new Series(Key.read(in), in.range(), in.signed(), in.optional(Recent::read));
    }
  }

  /** An interval that holds a series' value at each beat from some beat on at which it had one. */
  public record Recent(Range values, long fromUs) {
    private void write(WireWriter out) {
      out.range(values).signed(fromUs);
    }

    private static Recent read(WireReader in) {
      return new Recent(in.range(), in.signed());
    }
  }

  /** The instant of the asking tells the reply from earlier ones. */
  public static ReplayRequest requestOf(
      String source, String asker, int zone, long expression, long firstId, long askedAtUs) {
    return new ReplayRequest(source, asker, zone, TOPIC, expression, firstId, askedAtUs, 0);
  }

  public static boolean areAskedBy(ReplayRequest request) {
    return request.gauge().equals(TOPIC);
  }

  public byte[] toBytes() {
    return new WireWriter().signed(beatUs).list(series, Series::write).fixed64(nextId).toBytes();
  }

  public static ListedSeries read(WireReader in) {
    return new ListedSeries(in.signed(), in.list(Series::read), in.fixed64());
  }
}
