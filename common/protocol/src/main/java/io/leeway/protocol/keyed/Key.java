package io.leeway.protocol.keyed;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of an expression's {@code by} labels, in the order of the labels' names. */
public final class Key implements Comparable<Key> {
  /** The one key of an expression that has no {@code by}. */
  public static final Key NONE = new Key(List.of());

  /** The most values in a key that a server reports: the names and values of 64 labels. */
  public static final int MAX_VALUES = 128;

  /** The greatest {@link #length} of a key that a server reports. */
  public static final int MAX_LENGTH = 1_500;

  /** About what an object with an array takes, such as a string, besides the array's elements. */
  private static final int OBJECT_BYTES = 48;

  private final List<String> values;

  /** Kept, since a relay looks up every key of every report several times. */
  private final int hash;

  private final int length;
  private final boolean isWellFormed;

  public Key(List<String> values) {
    this.values = List.copyOf(values);
    this.hash = this.values.hashCode();
    this.length = values.stream().mapToInt(value -> 1 + value.length()).sum();
    this.isWellFormed = values.stream().allMatch(WireWriter::isWellFormed);
  }

  public static Key of(String... values) {
    return new Key(List.of(values));
  }

  public List<String> values() {
    return values;
  }

  /** Returns a key that has another value at one index. */
  public Key with(int index, String value) {
    String[] changed = values.toArray(String[]::new);
    changed[index] = value;
    return of(changed);
  }

  /** Its characters, and one for each value. */
  public int length() {
    return length;
  }

  /** About how many bytes of memory it takes, which can be many times its bytes on the wire. */
  public int footprint() {
    return OBJECT_BYTES * (1 + values.size()) + Character.BYTES * length;
  }

  /** Whether a server may report this key: it is within the limits, and UTF-8 can spell it. */
  public boolean isReportable() {
    return values.size() <= MAX_VALUES && length <= MAX_LENGTH && isWellFormed;
  }

  public void write(WireWriter out) {
    out.texts(values);
  }

  /** Refuses a key that is larger than a reportable one with a server's id in front of it. */
  public static Key read(WireReader in) {
    return checked(in.texts());
  }

  /** For a message that has many keys, which mostly begin alike. */
  public void writeFrontCoded(WireWriter out) {
    out.list(values, (value, to) -> to.frontCoded(value));
  }

  public static Key readFrontCoded(WireReader in) {
    return checked(in.list(WireReader::frontCoded));
  }

  private static Key checked(List<String> values) {
    Key key = new Key(values);
    WireReader.require(
        key.values.size() <= 1 + MAX_VALUES && key.length <= 1 + Names.MAX_LENGTH + MAX_LENGTH,
        "a key is too large");
    return key;
  }

  /** For a message in which the same keys come again and again. */
  public void writeShared(WireWriter out) {
    out.shared(this, Key::writeFrontCoded);
  }

  public static Key readShared(WireReader in) {
    return in.shared(Key.class, Key::readFrontCoded);
  }

  @Override
  public int compareTo(Key other) {
    for (int i = 0; i < Math.min(values.size(), other.values.size()); i++) {
      int order = values.get(i).compareTo(other.values.get(i));
      if (order != 0) {
        return order;
      }
    }
    return Integer.compare(values.size(), other.values.size());
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Key that && hash == that.hash && values.equals(that.values));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return values.toString();
  }
}
