package io.leeway.protocol.keyed;

import io.leeway.protocol.datagram.ExpressionOrder;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.EncodedReadings.NewNames;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireWriter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one agent's readings, report after report. It spells out each name once, and assumes that
 * the relay has got it. A relay that has not asks the agent to {@link #startAgain}.
 */
public final class ReadingsEncoder {
  /** Up to this many values fit one datagram at the finest precision. */
  private static final int FEW_VALUES = 100;

  /**
   * So many expressions with one value are exact among many values. Each takes 4 bytes more, unless
   * it has a width.
   */
  private static final int FEW_SINGLE_VALUES = 100;

  /** For an expression with one value, among many values. It takes one more byte. */
  private static final int SINGLE_VALUE_BITS = RowCodec.COARSEST_BITS + 7;

  /** The dictionaries are emptied when this many keys, and most of them, are out of use. */
  private static final int SPARE_KEYS = 100;

  private static final long[] NO_IDS = {};

  private Dictionary<Long> expressions = new Dictionary<>();

  /** A key's number here is its number on the wire. */
  private KeyTable keys = new KeyTable();

  private int sentKeys;
  private int edition;
  private int bytesOfNames;

  /** This follows a fall in the count of values slowly, so a short outage keeps the keys. */
  private int recentValues;

  /** The last report's expressions, and their numbers as it wrote them. */
  private long[] lastIds = NO_IDS;

  private final WireWriter lastNumbers = new WireWriter();

  /** Empties the dictionaries, so that the next report depends on no earlier one. */
  public void startAgain() {
    expressions = new Dictionary<>();
    keys = new KeyTable();
    sentKeys = 0;
    edition++;
    bytesOfNames = 0;
    lastIds = NO_IDS;
  }

  /** Returns the table in which the next readings are best numbered. */
  public KeyTable keys() {
    return keys;
  }

  /** Returns whether earlier reports have spelt out all the expressions and keys of these. */
  public boolean hasNamedAllOf(Readings readings) {
    return readings.values().keys() == keys && sentKeys == keys.size() && readings.hasIds(lastIds);
  }

  /** Takes the readings of one token's expressions. */
  public EncodedReadings encode(Map<Long, ExpressionReading> readings) {
    return encode(readings, Map.of());
  }

  /** Takes the readings, and the numbers of the tokens that need them, by expressions' ids. */
  public EncodedReadings encode(Map<Long, ExpressionReading> readings, Map<Long, Integer> tokens) {
    Readings flat = new Readings();
    readings.forEach(
        (id, one) -> flat.close(id, tokens.getOrDefault(id, 0), one.addTo(flat.values())));
    return encode(flat);
  }

  public EncodedReadings encode(Readings readings) {
    int values = readings.values().cells();
    recentValues = Math.max(values, recentValues * 7 / 8);
    if (sentKeys > 2 * recentValues + SPARE_KEYS
        || bytesOfNames
            > EncodedReadings.MAX_BYTES_OF_NAMES
                - EncodedReadings.MAX_BYTES
                - EncodedReadings.MAX_BYTES_OF_IDS) {
      startAgain();
    }
    // A value takes a byte or more, so some reports are not worth trying.
    EncodedReadings encoded =
        values > EncodedReadings.MAX_BYTES ? null : write(readings, row -> true);
    if (encoded == null || encoded.size() > EncodedReadings.MAX_BYTES) {
      startAgain();
      encoded = write(readings, cutDown(readings, inOrderOfClaim(readings)));
    }
    bytesOfNames += encoded.bytesOfNames();
    return encoded;
  }

  /**
   * Orders expressions by the room that their token takes with them and its smaller ones. So a
   * token loses its largest first, and none while another token takes more. Questions come last.
   */
  private static List<Integer> inOrderOfClaim(Readings readings) {
    int[] sizes =
        IntStream.range(0, readings.size()).map(row -> sizeOf(readings.values(), row)).toArray();
    List<Integer> smallestFirst =
        IntStream.range(0, sizes.length)
            .boxed()
            .sorted(Comparator.comparing(row -> sizes[row]))
            .toList();
    Map<Integer, Integer> byToken =
        new HashMap<>(Map.of(ExpressionOrder.TOKEN_OF_QUESTIONS, IntStream.of(sizes).sum()));
    int[] claims = new int[sizes.length];
    for (int row : smallestFirst) {
      claims[row] = byToken.merge(readings.token(row), sizes[row], Integer::sum);
    }
    return smallestFirst.stream().sorted(Comparator.comparing(row -> claims[row])).toList();
  }

  /** Keeps as many of the first expressions as fit, which it finds by bisection. */
  private static IntPredicate cutDown(Readings readings, List<Integer> inOrder) {
    int fitting = 0;
    int tooMany = inOrder.size() + 1;
    while (tooMany - fitting > 1) {
      int tried = (fitting + tooMany) / 2;
      if (fitsAlone(readings, Set.copyOf(inOrder.subList(0, tried))::contains)) {
        fitting = tried;
      } else {
        tooMany = tried;
      }
    }
    return Set.copyOf(inOrder.subList(0, fitting))::contains;
  }

  private static boolean fitsAlone(Readings readings, IntPredicate kept) {
    return countValues(readings, kept) <= EncodedReadings.MAX_BYTES
        && new ReadingsEncoder().write(readings, kept).size() <= EncodedReadings.MAX_BYTES;
  }

  private EncodedReadings write(Readings readings, IntPredicate kept) {
    Rows rows = readings.values();
    int firstExpression = expressions.size();
    int values = countValues(readings, kept);
    int singles = countValues(readings, row -> rows.size(row) == 1 && kept.test(row));
    IntUnaryOperator toWire = key -> keys.numberOf(rows.keys(), key);
    WireWriter body = readings.scratch().append(numbersOf(readings));
    for (int row = 0; row < readings.size(); row++) {
      Unknown unknown = reasonOf(readings, row, kept);
      int most = bitsFor(rows.size(row), values, singles);
      if (unknown != null) {
        body.octet(1 + unknown.ordinal());
      } else if (rows.size(row) == 1 && rows.key(rows.start(row)) == KeyTable.NONE) {
        int bits = RowCodec.bitsFor(rows, row, RowCodec.COARSEST_BITS, most, RowCodec.SPARE_BITS);
        RowCodec.writeLone(rows, row, bits, body.octet(EncodedReadings.LONE + bits));
      } else {
        RowCodec.write(rows, row, RowCodec.COARSEST_BITS, most, toWire, body.octet(0));
      }
      int repeats = countRepeats(readings, row, kept);
      if (repeats > 1) {
        body.octet(EncodedReadings.REPEATS).unsigned(repeats);
        row += repeats;
      }
    }
    return new EncodedReadings(
        edition,
        new NewNames<>(firstExpression, expressions.from(firstExpression)),
        takeUnsentKeys(),
        Bytes.of(body.toBytes()));
  }

  private static @Nullable Unknown reasonOf(Readings readings, int row, IntPredicate kept) {
    return kept.test(row) ? readings.reason(row) : Unknown.TOO_MANY_KEYS;
  }

  /** Returns how many of the readings after one that has no values are the same. */
  private static int countRepeats(Readings readings, int first, IntPredicate kept) {
    Unknown reason = reasonOf(readings, first, kept);
    int end = first;
    while (end < readings.size()
        && reasonOf(readings, end, kept) == reason
        && (reason != null || readings.values().size(end) == 0)) {
      end++;
    }
    return end - first - 1;
  }

  private WireWriter numbersOf(Readings readings) {
    if (lastIds == NO_IDS || !readings.hasIds(lastIds)) {
      lastIds = readings.ids();
      lastNumbers.clear();
      expressions.write(Arrays.stream(lastIds).boxed().toList(), lastNumbers);
    }
    return lastNumbers;
  }

  private NewNames<Key> takeUnsentKeys() {
    int first = sentKeys;
    sentKeys = keys.size();
    return new NewNames<>(
        first,
        first == sentKeys
            ? List.of()
            : IntStream.range(first, sentKeys).mapToObj(keys::key).toList());
  }

  private static int countValues(Readings readings, IntPredicate kept) {
    int count = 0;
    for (int row = 0; row < readings.size(); row++) {
      count += kept.test(row) ? readings.values().size(row) : 0;
    }
    return count;
  }

  private static int bitsFor(int values, int inAll, int singles) {
    if (inAll <= FEW_VALUES || (values == 1 && singles <= FEW_SINGLE_VALUES)) {
      return RowCodec.FINEST_BITS;
    }
    return values == 1 ? SINGLE_VALUE_BITS : RowCodec.COARSEST_BITS;
  }

  /** Returns about how many bytes a row takes with its keys spelt out. */
  private static int sizeOf(Rows rows, int row) {
    return IntStream.range(rows.start(row), rows.end(row))
        .map(cell -> Integer.BYTES + rows.keyOf(cell).length())
        .sum();
  }
}
