package io.leeway.link.evidence;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Collections;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one server last gave to the questions that it is missing from, by their {@linkplain
 * io.leeway.model.keyed.Question#key keys}. Every coordinator holds it, and few read any one value,
 * so the values stay encoded, and each is checked only when it is read.
 */
public final class LastReport {
  /** About what a report takes besides its values, and what its index takes for each. */
  private static final int OWN_BYTES = 100;

  private static final int INDEX_BYTES = 12;

  private final String server;
  private final boolean isPending;
  private final Bytes encoded;

  /* These are in the order of the questions' keys. */
  private final long[] questions;
  private final int[] offsets;

  private LastReport(
      String server, boolean isPending, Bytes encoded, long[] questions, int[] offsets) {
    this.server = server;
    this.isPending = isPending;
    this.encoded = encoded;
    this.questions = questions;
    this.offsets = offsets;
  }

  public static LastReport of(String server, SortedMap<Long, LastValue> values) {
    return of(server, /* isPending= */ false, values);
  }

  /** Returns a report which says only that the server's values are waiting for their turn. */
  public static LastReport pending(String server) {
    return of(server, /* isPending= */ true, Collections.emptySortedMap());
  }

  private static LastReport of(
      String server, boolean isPending, SortedMap<Long, LastValue> values) {
    long[] questions = values.keySet().stream().mapToLong(Long::longValue).toArray();
    int[] offsets = new int[questions.length];
    WireWriter out = new WireWriter().unsigned(questions.length);
    int index = 0;
    for (LastValue value : values.values()) {
      out.fixed64(questions[index]);
      offsets[index++] = out.size();
      WireWriter one = new WireWriter();
      value.write(one);
      out.bytes(one.toBytes());
    }
    return new LastReport(server, isPending, Bytes.of(out.toBytes()), questions, offsets);
  }

  public String server() {
    return server;
  }

  public boolean isPending() {
    return isPending;
  }

  /** Returns whether it has a value for any question, even if that is only "nothing yet". */
  public boolean hasValues() {
    return questions.length > 0;
  }

  /**
   * Returns null if the server is not missing from the question, or its value is not known. A
   * malformed value is not known.
   */
  public @Nullable LastValue valueOf(long question) {
    int index = Arrays.binarySearch(questions, question);
    try {
      return index < 0 ? null : encoded.decodeFrom(offsets[index], LastReport::readOneValue);
    } catch (MalformedMessageException e) {
      return null;
    }
  }

  public SortedMap<Long, LastValue> values() {
    SortedMap<Long, LastValue> all = new TreeMap<>();
    Arrays.stream(questions).forEach(question -> all.computeIfAbsent(question, this::valueOf));
    return all;
  }

  /** Returns about how many bytes it takes, in memory and on a link. */
  public int weight() {
    return OWN_BYTES + encoded.length() + INDEX_BYTES * questions.length;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof LastReport that
            && server.equals(that.server)
            && isPending == that.isPending
            && encoded.equals(that.encoded));
  }

  @Override
  public int hashCode() {
    return 31 * server.hashCode() + encoded.hashCode();
  }

  @Override
  public String toString() {
    return server + (isPending ? " pending" : " " + values());
  }

  void write(WireWriter out) {
    encoded.write(out.text(server).flag(isPending));
  }

  static LastReport read(WireReader in) {
    String server = in.text();
    boolean isPending = in.flag();
    Bytes encoded = Bytes.read(in);
    return encoded.decode(
        values -> {
          long[] questions = new long[values.length()];
          int[] offsets = new int[questions.length];
          in.countElements(questions.length);
          for (int index = 0; index < questions.length; index++) {
            questions[index] = values.fixed64();
            require(index == 0 || questions[index - 1] < questions[index], "unsorted questions");
            offsets[index] = values.position();
            int length = values.length();
            values.moveTo(values.position() + length);
          }
          return new LastReport(server, isPending, encoded, questions, offsets);
        });
  }

  private static LastValue readOneValue(WireReader in) {
    int length = in.length();
    int end = in.position() + length;
    LastValue value = LastValue.read(in);
    require(in.position() == end, "a value of another length");
    in.skipRest();
    return value;
  }
}
