package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The values of an expression's {@code by} labels, in the order of the labels' names. */
public final class Key implements Comparable<Key> {
  /** The one key of an expression that has no {@code by}. */
  public static final Key NONE = new Key(List.of());

  private final List<String> values;

  /** Kept, since a relay looks up every key of every report several times. */
  private final int hash;

  private final int length;

  public Key(List<String> values) {
    this.values = List.copyOf(values);
    this.hash = this.values.hashCode();
    this.length = values.stream().mapToInt(value -> 1 + value.length()).sum();
  }

  public static Key of(String... values) {
    return new Key(List.of(values));
  }

  public List<String> values() {
    return values;
  }

  /** Its characters, and one for each value. */
  public int length() {
    return length;
  }

  public void write(WireWriter out) {
    out.texts(values);
  }

  public static Key read(WireReader in) {
    return new Key(in.texts());
  }

  /** For a message in which the same keys come again and again. */
  public void writeShared(WireWriter out) {
    out.shared(this, Key::write);
  }

  public static Key readShared(WireReader in) {
    return in.shared(Key.class, Key::read);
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
