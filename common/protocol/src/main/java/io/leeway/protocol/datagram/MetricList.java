package io.leeway.protocol.datagram;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A piece of the list of declared metrics, from which an agent makes its {@link HeldSeries}.
 *
 * @param id names the whole list
 * @param size how many names the whole list has
 * @param from the place in it of this piece's first name
 */
public record MetricList(String source, long id, int size, int from, List<String> names)
    implements Datagram {
  /** As many metrics as can be declared. */
  public static final int MAX_SIZE = 256;

  /** The names of a piece leave room for the longest id of a source, and for the numbers. */
  private static final int BYTES_OF_NAMES = MAX_BYTES - 2 * Names.MAX_LENGTH;

  public MetricList {
    if (size > MAX_SIZE || from < 0 || from > size - names.size()) {
      throw new IllegalArgumentException("a piece is outside its list of metrics");
    }
  }

  /** Returns a list's id, which is 0 only if the list is empty. */
  public static long idOf(List<String> all) {
    CRC32C checksum = new CRC32C();
    checksum.update(new WireWriter().texts(all).toBytes());
    return all.isEmpty() ? 0 : checksum.getValue() + 1;
  }

  /** Divides a list into pieces that each fit a datagram. An empty list has one piece. */
  public static List<MetricList> split(String source, long id, List<String> all) {
    List<MetricList> pieces = new ArrayList<>();
    int from = 0;
    int bytes = 0;
    for (int place = 0; place < all.size(); place++) {
      int more = all.get(place).length() + 1;
      if (bytes + more > BYTES_OF_NAMES) {
        pieces.add(new MetricList(source, id, all.size(), from, all.subList(from, place)));
        from = place;
        bytes = 0;
      }
      bytes += more;
    }
    pieces.add(new MetricList(source, id, all.size(), from, all.subList(from, all.size())));
    return pieces;
  }

  @Override
  public void write(WireWriter out) {
    out.text(source).unsigned(id).unsigned(size).unsigned(from).texts(names);
  }

  static MetricList read(WireReader in) {
    return new MetricList(in.text(), in.unsigned(), in.index(), in.index(), in.texts());
  }
}
