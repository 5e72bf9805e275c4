package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * The readings of all of an agent's expressions, as a report carries them. They name expressions
 * and keys by their numbers in the agent's two {@link Dictionary dictionaries}.
 *
 * @param edition of the dictionaries. It rises whenever the agent empties them
 * @param body the expressions' numbers, and then for each why it is unknown, or 0 and its values,
 *     unless it {@linkplain #REPEATS repeats} the one before
 */
public record EncodedReadings(
    int edition, NewNames<Long> expressions, NewNames<Key> keys, Bytes body) {
  /** The most expressions that an agent evaluates. */
  public static final int MAX_EXPRESSIONS = 4_096;

  /** An agent that would need more shares these among tokens, and drops the largest expressions. */
  public static final int MAX_BYTES = 20_000;

  /** The ids of new expressions may take so many bytes besides. */
  public static final int MAX_BYTES_OF_IDS = Long.BYTES * MAX_EXPRESSIONS;

  /** The most bytes that an agent spends on names before it empties its dictionaries. */
  public static final int MAX_BYTES_OF_NAMES = 3 * MAX_BYTES + 2 * MAX_BYTES_OF_IDS;

  /** This state is followed by how many expressions have the last reading, which has no values. */
  static final int REPEATS = 255;

  /**
   * From version 13, a reading that is one value without a key has this state plus its grid's bits,
   * and then only the value.
   */
  static final int LONE = 128;

  /** The names that this report adds to a dictionary, and the number of the first of them. */
  public record NewNames<T>(int first, List<T> names) {
    int end() {
      return first + names.size();
    }

    /** Returns the names from this number on, which must not be before the first. */
    List<T> from(int number) {
      return names.subList(Math.min(number - first, names.size()), names.size());
    }
  }

  /** Returns whether it adds to either dictionary. */
  public boolean hasNewNames() {
    return !expressions.names().isEmpty() || !keys.names().isEmpty();
  }

  /** Returns about how much memory it adds at a relay. */
  public int footprint() {
    return bytesOfNames() + body.length() + 3 * Integer.BYTES * keys.names().size();
  }

  /** The bytes that count towards {@link #MAX_BYTES}. */
  public int size() {
    return bytesOfNames() - Long.BYTES * expressions.names().size() + body.length();
  }

  /** Of the names alone. */
  int bytesOfNames() {
    int ofKeys = WireWriter.sizeOfUnsigned(keys.names().size()) - 1;
    for (Key key : keys.names()) {
      ofKeys += key.bytesOnTheWire();
    }
    return ofKeys + Long.BYTES * expressions.names().size();
  }

  public void write(WireWriter out) {
    out.unsigned(edition);
    out.unsigned(expressions.first()).list(expressions.names(), (id, to) -> to.fixed64(id));
    out.unsigned(keys.first()).list(keys.names(), Key::write);
    body.write(out);
  }

  public static EncodedReadings read(WireReader in) {
    EncodedReadings readings =
        new EncodedReadings(
            in.index(),
            new NewNames<>(in.index(), in.list(MAX_EXPRESSIONS, WireReader::fixed64)),
            new NewNames<>(in.index(), in.list(Key::read)),
            Bytes.read(in));
    WireReader.require(readings.size() <= MAX_BYTES, "a report is too large");
    return readings;
  }
}
