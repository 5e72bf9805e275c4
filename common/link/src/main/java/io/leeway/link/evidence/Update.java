package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.protocol.keyed.Dictionary;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyPool;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.KeyedValueCodec;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The values that a digest gives of one subject. The other parts are those of a {@link Tally}.
 *
 * @param number the subject's in the session's layout
 * @param bits the most precision with which the values are sent
 */
public record Update(
    int number,
    Kind kind,
    KeyedSummary values,
    List<Tally.UnknownSources> unknown,
    int extraSeries,
    double peak,
    int bits) {
  private static final int KIND_MASK = 3;
  private static final int HAS_UNKNOWN = 4;
  private static final int HAS_PEAK = 8;
  private static final int HAS_EXTRA_SERIES = 16;

  /** An element can take one byte on the wire and fifty in memory. */
  private static final int MAX_ELEMENTS = 2_000_000;

  /** How much of the subject an update gives. The order is part of the wire format. */
  public enum Kind {
    /** It lists some cells, and every other is inside its filter. */
    CHANGES,
    /** It stands alone, and lists the keys that the subject's rule asks for. */
    WHOLE,
    /** It stands alone, and lists the keys that a probe asked for. */
    PROBED
  }

  /** Makes an update of a subject in which no source has several series in place of a gauge. */
  public Update(
      int number,
      Kind kind,
      KeyedSummary values,
      List<Tally.UnknownSources> unknown,
      double peak,
      int bits) {
    this(number, kind, values, unknown, 0, peak, bits);
  }

  /**
   * Returns as many of some updates as one digest has room for, leaving out the largest. Both lists
   * are in order of number.
   */
  public static List<Update> fitting(List<Update> updates) {
    long elements = updates.stream().mapToLong(Update::countElements).sum();
    if (elements <= MAX_ELEMENTS) {
      return updates;
    }
    List<Update> kept = new ArrayList<>(updates);
    kept.sort(Comparator.comparingLong(Update::countElements));
    while (elements > MAX_ELEMENTS) {
      elements -= kept.remove(kept.size() - 1).countElements();
    }
    kept.sort(Comparator.comparingInt(Update::number));
    return kept;
  }

  /**
   * Encodes one digest's updates, which must be in order of number. Each key is spelt out once.
   * Values are rounded outwards.
   */
  public static Bytes encode(List<Update> updates) {
    Dictionary<Key> keys = new Dictionary<>();
    WireWriter body = new WireWriter().unsigned(updates.size());
    int next = 0;
    for (Update update : updates) {
      update.write(keys, body.unsigned(update.number - next));
      next = update.number + 1;
    }
    return Bytes.of(
        new WireWriter().list(keys.from(0), Key::writeFrontCoded).append(body).toBytes());
  }

  /** Throws {@link io.leeway.protocol.wire.MalformedMessageException}, which ends the session. */
  public static List<Update> decode(Bytes encoded, KeyPool pool) {
    return encoded.decode(
        MAX_ELEMENTS,
        in -> {
          List<Key> keys = in.list(from -> pool.intern(Key.readFrontCoded(from)));
          List<Update> updates = new ArrayList<>();
          long next = 0;
          for (int left = in.length(); left > 0; left--) {
            next += in.index();
            require(next < Layout.MAX_SUBJECTS, "an unknown subject");
            updates.add(read((int) next++, keys, in));
          }
          return updates;
        });
  }

  /** Returns the most elements that it adds to a digest's lists. */
  private long countElements() {
    long elements = 1;
    for (KeyedValue value : values.listed()) {
      elements += 2 + value.key().values().size();
    }
    for (Tally.UnknownSources some : unknown) {
      elements += 1 + some.sources().size();
    }
    return elements;
  }

  private void write(Dictionary<Key> keys, WireWriter out) {
    out.octet(
        kind.ordinal()
            | (unknown.isEmpty() ? 0 : HAS_UNKNOWN)
            | (extraSeries == 0 ? 0 : HAS_EXTRA_SERIES)
            | (Double.isNaN(peak) ? 0 : HAS_PEAK));
    values.write(KeyedValueCodec.COARSEST_BITS, bits, keys, out);
    if (!unknown.isEmpty()) {
      out.list(unknown, Tally.UnknownSources::write);
    }
    if (extraSeries != 0) {
      out.unsigned(extraSeries);
    }
    if (!Double.isNaN(peak)) {
      out.float64(peak);
    }
  }

  private static Update read(int number, List<Key> keys, WireReader in) {
    int flags = in.octet();
    require((flags & KIND_MASK) < Kind.values().length, "an unknown kind of update");
    return new Update(
        number,
        Kind.values()[flags & KIND_MASK],
        KeyedSummary.read(in, keys),
        (flags & HAS_UNKNOWN) == 0 ? List.of() : in.list(Tally.UnknownSources::read),
        (flags & HAS_EXTRA_SERIES) == 0 ? 0 : in.index(),
        (flags & HAS_PEAK) == 0 ? Double.NaN : in.float64(),
        KeyedValueCodec.MOST_BITS);
  }
}
