package io.leeway.protocol.keyed;

import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.EncodedReadings.NewNames;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Encodes one agent's readings, report after report. It spells out each name once, and assumes that
 * the relay has got it. A relay that has not asks the agent to {@link #startAgain}.
 */
public final class ReadingsEncoder {
  /** Up to this many values fit one datagram at the finest precision. */
  private static final int FEW_VALUES = 100;

  /** So many expressions with one value are exact among many values, for about 4 bytes each. */
  private static final int FEW_SINGLE_VALUES = 16;

  /** For an expression with one value, among many values. It takes one more byte. */
  private static final int SINGLE_VALUE_BITS = KeyedValueCodec.COARSEST_BITS + 7;

  /** The dictionaries are emptied when this many keys, and most of them, are out of use. */
  private static final int SPARE_KEYS = 100;

  private Dictionary<Long> expressions = new Dictionary<>();
  private Dictionary<Key> keys = new Dictionary<>();
  private int edition;
  private int bytesOfNames;

  /** Empties the dictionaries, so that the next report depends on no earlier one. */
  public void startAgain() {
    expressions = new Dictionary<>();
    keys = new Dictionary<>();
    edition++;
    bytesOfNames = 0;
  }

  /** Takes the readings of one token's expressions. */
  public EncodedReadings encode(Map<Long, ExpressionReading> readings) {
    return encode(readings, Map.of());
  }

  /** Takes the readings, and the numbers of the tokens that need them, by expressions' ids. */
  public EncodedReadings encode(Map<Long, ExpressionReading> readings, Map<Long, Integer> tokens) {
    if (keys.size() > 2 * countValues(readings) + SPARE_KEYS
        || bytesOfNames > EncodedReadings.MAX_BYTES_OF_NAMES - EncodedReadings.MAX_BYTES) {
      startAgain();
    }
    // A value takes a byte or more, so some reports are not worth trying.
    EncodedReadings encoded =
        countValues(readings) > EncodedReadings.MAX_BYTES ? null : write(readings);
    if (encoded == null || encoded.size() > EncodedReadings.MAX_BYTES) {
      startAgain();
      encoded = write(cutDown(readings, inOrderOfClaim(readings, tokens)));
    }
    bytesOfNames += encoded.bytesOfNames();
    return encoded;
  }

  /**
   * Orders expressions by the room that their token takes with them and its smaller ones. So a
   * token loses its largest first, and none while another token takes more.
   */
  private static List<Long> inOrderOfClaim(
      Map<Long, ExpressionReading> readings, Map<Long, Integer> tokens) {
    Map<Long, Integer> sizes = new HashMap<>();
    readings.forEach((id, reading) -> sizes.put(id, sizeOf(reading)));
    List<Long> smallestFirst =
        readings.keySet().stream().sorted(Comparator.comparing(sizes::get)).toList();
    Map<Integer, Integer> byToken = new HashMap<>();
    Map<Long, Integer> claims = new HashMap<>();
    for (Long id : smallestFirst) {
      claims.put(id, byToken.merge(tokens.getOrDefault(id, 0), sizes.get(id), Integer::sum));
    }
    return smallestFirst.stream().sorted(Comparator.comparing(claims::get)).toList();
  }

  /** Keeps as many of the first expressions as fit, which it finds by bisection. */
  private static Map<Long, ExpressionReading> cutDown(
      Map<Long, ExpressionReading> readings, List<Long> inOrder) {
    int fitting = 0;
    int tooMany = inOrder.size() + 1;
    while (tooMany - fitting > 1) {
      int tried = (fitting + tooMany) / 2;
      if (fitsAlone(keeping(tried, inOrder, readings))) {
        fitting = tried;
      } else {
        tooMany = tried;
      }
    }
    return keeping(fitting, inOrder, readings);
  }

  private static Map<Long, ExpressionReading> keeping(
      int count, List<Long> inOrder, Map<Long, ExpressionReading> readings) {
    Map<Long, ExpressionReading> kept = new LinkedHashMap<>(readings);
    inOrder.stream()
        .skip(count)
        .forEach(id -> kept.put(id, ExpressionReading.unknown(Unknown.TOO_MANY_KEYS)));
    return kept;
  }

  private static boolean fitsAlone(Map<Long, ExpressionReading> readings) {
    return countValues(readings) <= EncodedReadings.MAX_BYTES
        && new ReadingsEncoder().write(readings).size() <= EncodedReadings.MAX_BYTES;
  }

  private EncodedReadings write(Map<Long, ExpressionReading> readings) {
    int firstExpression = expressions.size();
    int firstKey = keys.size();
    int values = countValues(readings);
    long singles = readings.values().stream().filter(one -> one.values().size() == 1).count();
    WireWriter body = new WireWriter();
    expressions.write(new ArrayList<>(readings.keySet()), body);
    for (ExpressionReading reading : readings.values()) {
      Unknown unknown = reading.reason();
      body.octet(unknown == null ? 0 : 1 + unknown.ordinal());
      if (unknown == null) {
        KeyedValueCodec.write(
            reading.values(),
            KeyedValueCodec.COARSEST_BITS,
            bitsFor(reading.values(), values, singles),
            keys,
            body);
      }
    }
    return new EncodedReadings(
        edition,
        new NewNames<>(firstExpression, expressions.from(firstExpression)),
        new NewNames<>(firstKey, keys.from(firstKey)),
        Bytes.of(body.toBytes()));
  }

  private static int countValues(Map<Long, ExpressionReading> readings) {
    return readings.values().stream().mapToInt(reading -> reading.values().size()).sum();
  }

  private static int bitsFor(List<KeyedValue> values, int inAll, long singles) {
    if (inAll <= FEW_VALUES || (values.size() == 1 && singles <= FEW_SINGLE_VALUES)) {
      return KeyedValueCodec.FINEST_BITS;
    }
    return values.size() == 1 ? SINGLE_VALUE_BITS : KeyedValueCodec.COARSEST_BITS;
  }

  /** Roughly, with its keys spelt out. */
  private static int sizeOf(ExpressionReading reading) {
    return reading.values().stream().mapToInt(value -> Integer.BYTES + value.key().length()).sum();
  }
}
