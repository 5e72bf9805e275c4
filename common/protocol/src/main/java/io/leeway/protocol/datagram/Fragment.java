package io.leeway.protocol.datagram;

import io.leeway.protocol.keyed.EncodedReadings;
import io.leeway.protocol.time.Dating;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MessageCodec;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A piece of a {@link Report} that does not fit one datagram. The report counts once all its pieces
 * have come, and is otherwise asked for again like one that was lost.
 *
 * @param serial differs for each report that this incarnation sends in pieces
 * @param dating that of the report, whose bytes leave it out
 */
public record Fragment(
    String source,
    long incarnation,
    long serial,
    int index,
    int count,
    Bytes bytes,
    @Nullable Dating dating)
    implements Datagram {
  /** Enough for the largest report. */
  public static final int MAX_COUNT =
      (EncodedReadings.MAX_BYTES + EncodedReadings.MAX_BYTES_OF_IDS) / 1_000 + 1;

  /** Leaves room for the longest id and the other fields. */
  private static final int BYTES = MAX_BYTES - Names.MAX_LENGTH - 30 - Dating.MAX_BYTES;

  private static final ThreadLocal<WireWriter> SCRATCH = ThreadLocal.withInitial(WireWriter::new);

  public Fragment {
    if (count > MAX_COUNT || index >= count) {
      throw new IllegalArgumentException("no report has piece " + index + " of " + count);
    }
  }

  /** Without a dating. */
  public Fragment(String source, long incarnation, long serial, int index, int count, Bytes bytes) {
    this(source, incarnation, serial, index, count, bytes, null);
  }

  /** The report itself if it fits one datagram, or else its pieces. */
  public static List<Datagram> split(Report report, long serial) {
    if (fitsOneDatagram(report)) {
      return List.of(report);
    }
    byte[] whole = WIRE.encode(report.withDating(null));
    int count = (whole.length + BYTES - 1) / BYTES;
    List<Datagram> pieces = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      int end = Math.min(whole.length, (index + 1) * BYTES);
      Bytes piece = Bytes.of(Arrays.copyOfRange(whole, index * BYTES, end));
      pieces.add(
          new Fragment(
              report.source(), report.incarnation(), serial, index, count, piece, report.dating()));
    }
    return pieces;
  }

  /** Gauges alone always fit. */
  private static boolean fitsOneDatagram(Report report) {
    if (report.expressions() == null) {
      return true;
    }
    WireWriter fields = SCRATCH.get().clear();
    report.withDating(null).write(fields);
    return MessageCodec.HEADER_BYTES + fields.size() + Dating.MAX_BYTES <= MAX_BYTES;
  }

  @Override
  public void write(WireWriter out) {
    bytes.write(
        out.text(source).fixed64(incarnation).unsigned(serial).unsigned(index).unsigned(count));
    Dating.write(dating, out);
  }

  static Fragment read(WireReader in) {
    Fragment fragment =
        new Fragment(
            in.text(),
            in.fixed64(),
            in.unsigned(),
            in.index(),
            in.index(),
            Bytes.read(in),
            Dating.read(in));
    in.skipRest();
    return fragment;
  }
}
