package io.leeway.link.evidence;

import io.leeway.link.evidence.Updates.Kind;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyTable;
import io.leeway.protocol.keyed.RowCodec;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * One of some {@link Updates} as a plain object, with which tests make and read digests.
 *
 * @param number the subject's in the session's layout
 * @param bits the most precision with which the values are sent
 */
public record Update(
    int number,
    Kind kind,
    KeyedSummary values,
    List<UnknownSources> unknown,
    int extraSeries,
    double peak,
    int bits) {

  /** A fuzzer may claim any number of earlier names. */
  private static final int MAX_NAMES = 10_000;

  public Update {
    if (number >= Layout.MAX_SUBJECTS) {
      throw new IllegalArgumentException("no subject has so high a number");
    }
  }

  /** Makes an update of a subject in which no source has several series in place of a gauge. */
  public Update(
      int number,
      Kind kind,
      KeyedSummary values,
      List<UnknownSources> unknown,
      double peak,
      int bits) {
    this(number, kind, values, unknown, 0, peak, bits);
  }

  /**
   * Encodes one digest's updates, which must be in order of number. The digest starts a new
   * dictionary, and takes no steps from centres.
   */
  public static Bytes encode(List<Update> updates) {
    Updates flat = new Updates(new KeyTable());
    updates.forEach(update -> update.addTo(flat));
    return flat.encode(new KeyNames(), new Rows(new KeyTable()));
  }

  /**
   * Decodes one digest that takes no steps from centres. A key that an earlier digest spelt is
   * replaced by its number.
   */
  public static List<Update> decode(Bytes encoded) {
    Updates flat = new Updates(new KeyTable());
    List<Key> earlier =
        IntStream.range(1, WireReader.ofTrusted(encoded.toArray()).index() % MAX_NAMES)
            .mapToObj(name -> Key.of("#" + name))
            .toList();
    KeyNames names = new KeyNames();
    names.read(
        WireReader.ofTrusted(
            new WireWriter().unsigned(1).list(earlier, Key::writeFrontCoded).toBytes()),
        new KeyTable());
    flat.decode(encoded, names, new Rows(new KeyTable()), Layout.MAX_SUBJECTS);
    return allOf(flat);
  }

  static List<Update> allOf(Updates flat) {
    return IntStream.range(0, flat.size()).mapToObj(index -> of(flat, index)).toList();
  }

  public void addTo(Updates flat) {
    values.copyTo(flat.values(), number);
    flat.add(number, kind, unknown, extraSeries, peak, bits);
  }

  private static Update of(Updates flat, int index) {
    return new Update(
        flat.number(index),
        flat.kind(index),
        KeyedSummary.of(flat.values(), flat.number(index)),
        flat.unknown(index),
        flat.extraSeries(index),
        flat.peak(index),
        RowCodec.MOST_BITS);
  }
}
