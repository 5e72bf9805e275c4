package io.leeway.protocol.keyed;

import io.leeway.protocol.datagram.Names;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of an expression's {@code by} labels, in the order of the labels' names. The key of a
 * bin or of a histogram's cell also has <i>edges</i>, which are numbers.
 */
public final class Key implements Comparable<Key> {
  private static final double[] NO_EDGES = {};

  /**
   * Nobody who chooses labels' values can know this, so they cannot make a table's keys collide.
   */
  private static final long SEED = new SecureRandom().nextLong();

  /** The one key of an expression that has no {@code by}. */
  public static final Key NONE = new Key(List.of());

  /** The most values in a key that a server reports: the names and values of 64 labels. */
  public static final int MAX_VALUES = 128;

  /** The greatest {@link #length} of a key that a server reports. */
  public static final int MAX_LENGTH = 1_500;

  /** About what an object with an array takes, such as a string, besides the array's elements. */
  private static final int OBJECT_BYTES = 48;

  private static final int MAX_EDGES = 4;
  private static final int BITS_OF_A_COARSE_EDGE = 34;
  private static final int LENGTH_OF_AN_EDGE = 4;

  private final List<String> values;
  private final double[] edges;

  private final int hash;
  private final int scatter;
  private final int length;

  /** This is kept so that a check of a key need not fetch its list. */
  private final int size;

  private final boolean isWellFormed;

  /** Whether each value takes a byte for its length, and one for each character. */
  private final boolean isShortAscii;

  public Key(List<String> values) {
    this.values = List.copyOf(values);
    this.edges = NO_EDGES;
    this.hash = this.values.hashCode();
    int scattered = 0;
    int characters = 0;
    boolean canBeSpelt = true;
    boolean areShortAscii = true;
    for (int index = this.values.size() - 1; index >= 0; index--) {
      String value = this.values.get(index);
      scattered = scatterJoined(scatterOf(value), scattered);
      characters += 1 + value.length();
      areShortAscii &= isShortAscii(value);
      canBeSpelt &= areShortAscii || WireWriter.isWellFormed(value);
    }
    this.scatter = scattered;
    this.length = characters;
    this.size = this.values.size();
    this.isWellFormed = canBeSpelt;
    this.isShortAscii = areShortAscii;
  }

  private Key(Key labels, double[] edges) {
    if (labels.edges() > 0 || edges.length > MAX_EDGES) {
      throw new IllegalArgumentException("a key has too many edges");
    }
    this.values = labels.values;
    this.edges = edges;
    this.size = labels.size;
    this.hash = 31 * labels.hash + Arrays.hashCode(edges);
    this.scatter = scatterWithEdges(labels.scatter, edges);
    this.length = labels.length + LENGTH_OF_AN_EDGE * edges.length;
    this.isWellFormed = labels.isWellFormed;
    this.isShortAscii = false;
  }

  public static Key of(String... values) {
    return new Key(List.of(values));
  }

  public List<String> values() {
    return values;
  }

  /** Returns how many values it has. */
  public int size() {
    return size;
  }

  /** Returns how many edges it has. */
  public int edges() {
    return edges.length;
  }

  public double edge(int index) {
    return edges[index];
  }

  /** Returns this key, which must have no edges, with up to four. Edges are equal by their bits. */
  public Key withEdges(double... some) {
    return some.length == 0 ? this : new Key(this, some.clone());
  }

  public Key withoutEdges() {
    return edges.length == 0 ? this : new Key(values);
  }

  /** Returns a key that has this one's values and then another's. */
  public Key followedBy(Key other) {
    List<String> both = new ArrayList<>(values);
    both.addAll(other.values);
    return new Key(both);
  }

  /** Returns a key that has another value at one index, and no edges. */
  public Key with(int index, String value) {
    String[] changed = values.toArray(String[]::new);
    changed[index] = value;
    return of(changed);
  }

  /** Its characters, with one for each value and a few for each edge. */
  public int length() {
    return length;
  }

  /** About how many bytes of memory it takes, which can be many times its bytes on the wire. */
  public int footprint() {
    return OBJECT_BYTES * (1 + size) + Character.BYTES * length;
  }

  /** Whether a server may report this key: it is within the limits, and UTF-8 can spell it. */
  public boolean isReportable() {
    return edges.length == 0 && values.size() <= MAX_VALUES && length <= MAX_LENGTH && isWellFormed;
  }

  /** Writes a key that a server reports, which has no edges. */
  public void write(WireWriter out) {
    out.texts(values);
  }

  /** Returns how many bytes {@link #write} takes. */
  int bytesOnTheWire() {
    return isShortAscii
        ? WireWriter.sizeOfUnsigned(size) + length
        : new WireWriter().texts(values).size();
  }

  private static boolean isShortAscii(String value) {
    int bits = value.length();
    for (int index = 0; index < value.length(); index++) {
      bits |= value.charAt(index);
    }
    return bits <= Byte.MAX_VALUE;
  }

  /** Refuses a key that is larger than a reportable one with a server's id in front of it. */
  public static Key read(WireReader in) {
    return checked(in.texts());
  }

  /** For a message that has many keys, which mostly begin alike. */
  public void writeFrontCoded(WireWriter out) {
    out.list(values, (value, to) -> to.frontCoded(value));
    out.unsigned(edges.length);
    for (double edge : edges) {
      writeEdge(edge, out);
    }
  }

  public static Key readFrontCoded(WireReader in) {
    String[] values = new String[in.length()];
    for (int index = 0; index < values.length; index++) {
      values[index] = in.frontCoded();
    }
    Key labels = values.length == 0 ? NONE : checked(List.of(values));
    int count = in.index();
    WireReader.require(count <= MAX_EDGES, "a key has too many edges");
    double[] edges = count == 0 ? NO_EDGES : new double[count];
    for (int index = 0; index < count; index++) {
      edges[index] = readEdge(in);
    }
    return count == 0 ? labels : new Key(labels, edges);
  }

  /**
   * A coarse edge is written with its bits reversed, so that the zeros at its end take no room. Any
   * other is spelt once in a message.
   */
  private static void writeEdge(double edge, WireWriter out) {
    long reversed = Long.reverse(Double.doubleToLongBits(edge));
    if (reversed >>> BITS_OF_A_COARSE_EDGE == 0) {
      out.unsigned(reversed + 1);
    } else {
      out.unsigned(0).shared(edge, (first, to) -> to.float64(first));
    }
  }

  private static double readEdge(WireReader in) {
    long head = in.unsigned();
    return head == 0
        ? in.shared(Double.class, WireReader::float64)
        : Double.longBitsToDouble(Long.reverse(head - 1));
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
    int order = Integer.compare(values.size(), other.values.size());
    return order == 0 ? Arrays.compare(edges, other.edges) : order;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Key that && scatter == that.scatter && is(that, that.edges));
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public String toString() {
    return values + (edges.length == 0 ? "" : Arrays.toString(edges));
  }

  /**
   * Returns a hash that differs from process to process. Only the speed of a search rests on it.
   */
  public int scatter() {
    return scatter;
  }

  /** Returns the scatter of a key that has one value and then some more. */
  static int scatterJoined(int ofFirst, int ofOthers) {
    return ofFirst + (int) mix(ofOthers);
  }

  static int scatterWithEdges(int ofLabels, double[] edges) {
    long state = SEED + ofLabels;
    for (double edge : edges) {
      state = mix(mix(state ^ Double.doubleToLongBits(edge)));
    }
    return (int) state;
  }

  /** Returns whether it has another key's values, and these edges. */
  boolean is(Key labels, double[] some) {
    return Arrays.equals(edges, some) && values.size() == labels.values.size() && endsWith(labels);
  }

  /** Returns whether it has a server's id and then another key's values. */
  boolean isJoined(Key server, Key other) {
    return edges.length == 0
        && values.size() == 1 + other.values.size()
        && values.get(0).equals(server.values.get(0))
        && endsWith(other);
  }

  private boolean endsWith(Key other) {
    int shift = values.size() - other.values.size();
    for (int index = shift; index < values.size(); index++) {
      if (!values.get(index).equals(other.values.get(index - shift))) {
        return false;
      }
    }
    return true;
  }

  private static int scatterOf(String value) {
    long state = SEED;
    for (int index = 0; index < value.length(); index++) {
      state = mix(state + value.charAt(index));
    }
    return (int) mix(state);
  }

  /** Spreads a number's bits, and leaves zero as it is. */
  private static long mix(long bits) {
    long product = bits * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> Integer.SIZE);
  }
}
