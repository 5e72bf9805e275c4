package io.leeway.protocol.keyed;

import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers names in the order of their first use, so that each is spelt out only once. A number
 * never changes its meaning.
 */
public final class Dictionary<T> {
  private final List<T> names = new ArrayList<>();
  private final Map<T, Integer> numbers = new HashMap<>();

  public int size() {
    return names.size();
  }

  /** The names from this number on, which the reader must be sent. */
  public List<T> from(int number) {
    return List.copyOf(names.subList(number, names.size()));
  }

  /** Adds the name if it is new. */
  public int numberOf(T name) {
    Integer number = numbers.get(name);
    if (number == null) {
      number = names.size();
      numbers.put(name, number);
      names.add(name);
    }
    return number;
  }

  /**
   * Writes some names as runs of consecutive numbers.
   *
   * <pre>
   * count | for each run: 2 x its first number, plus 1 if it is longer than one | its length if so
   * </pre>
   */
  public void write(List<T> some, WireWriter out) {
    int[] written = new int[some.size()];
    for (int i = 0; i < written.length; i++) {
      written[i] = numberOf(some.get(i));
    }
    out.unsigned(written.length);
    for (int start = 0, end = 0; start < written.length; start = end) {
      while (end < written.length && written[end] - written[start] == end - start) {
        end++;
      }
      writeRun(written[start], end - start, out);
    }
  }

  static void writeRun(int first, int length, WireWriter out) {
    if (length == 1) {
      out.unsigned(2L * first);
    } else {
      out.unsigned(2L * first + 1).unsigned(length);
    }
  }

  /** Reads what {@link #write} wrote, unless it has more than so many names. */
  public static <T> List<T> read(WireReader in, List<T> byNumber, int most) {
    int count = in.index();
    WireReader.require(count <= most, "too many names");
    List<T> some = new ArrayList<>(count);
    while (some.size() < count) {
      int head = in.index();
      int first = head / 2;
      int length = head % 2 == 0 ? 1 : in.index();
      WireReader.require(
          length <= count - some.size() && length <= byNumber.size() - first, "an unknown name");
      for (int number = first; number < first + length; number++) {
        some.add(byNumber.get(number));
      }
    }
    return some;
  }
}
