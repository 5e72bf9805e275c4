package io.leeway.protocol.keyed;

import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.EncodedReadings.NewNames;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A relay's copy of the dictionaries of one run of an agent. Within an edition they only grow, so a
 * report is read correctly if the copy has all the names before its own, whatever else was lost.
 */
public final class ReadingsDecoder {
  private static final Unknown[] REASONS = Unknown.values();

  /** A report's readings, left encoded until they are needed: decoded, they take 15 times more. */
  public static final class Readings {
    public static final Readings NONE = new Readings(Bytes.EMPTY, List.of(), List.of());

    private final Bytes body;
    private final List<Long> expressions;
    private final List<Key> keys;

    private Readings(Bytes body, List<Long> expressions, List<Key> keys) {
      this.body = body;
      this.expressions = expressions;
      this.keys = keys;
    }

    /** The ids of the expressions that the agent has. None if the report is malformed. */
    public List<Long> expressions() {
      try {
        return body.length() == 0 ? List.of() : body.decode(this::readIdsOnly);
      } catch (MalformedMessageException e) {
        return List.of();
      }
    }

    /** By their expressions' ids. None if the report is malformed. */
    public Map<Long, ExpressionReading> decode() {
      try {
        return body.length() == 0 ? Map.of() : body.decode(this::read);
      } catch (MalformedMessageException e) {
        return Map.of();
      }
    }

    private List<Long> readIdsOnly(WireReader in) {
      List<Long> ids = readIds(in);
      in.skipRest();
      return ids;
    }

    private List<Long> readIds(WireReader in) {
      List<Long> ids = Dictionary.read(in, expressions);
      WireReader.require(ids.size() <= EncodedReadings.MAX_EXPRESSIONS, "too many expressions");
      return ids;
    }

    private Map<Long, ExpressionReading> read(WireReader in) {
      Map<Long, ExpressionReading> readings = new LinkedHashMap<>();
      for (Long id : readIds(in)) {
        readings.put(id, readOne(in));
      }
      return readings;
    }

    private ExpressionReading readOne(WireReader in) {
      int state = in.octet();
      WireReader.require(state <= REASONS.length, "an unknown reason");
      if (state > 0) {
        return ExpressionReading.unknown(REASONS[state - 1]);
      }
      List<KeyedValue> values = KeyedValueCodec.read(in, keys);
      for (KeyedValue value : values) {
        WireReader.require(value.possibly() == 1, "one server counts as several");
      }
      return ExpressionReading.of(values);
    }
  }

  private int edition = -1;
  private List<Long> expressions = new ArrayList<>();
  private List<Key> keys = new ArrayList<>();
  private int bytesOfNames;

  /** Whether the agent has emptied its dictionaries since it sent these. */
  public boolean isOutdated(EncodedReadings encoded) {
    return encoded.edition() < edition;
  }

  /**
   * Takes in a report's new names. Null if it relies on names that are not here.
   *
   * @param intern gives an equal key that other agents' dictionaries share
   */
  public @Nullable Readings accept(EncodedReadings encoded, UnaryOperator<Key> intern) {
    if (encoded.edition() > edition) {
      edition = encoded.edition();
      expressions = new ArrayList<>();
      keys = new ArrayList<>();
      bytesOfNames = 0;
    }
    if (isOutdated(encoded)
        || encoded.expressions().first() > expressions.size()
        || encoded.keys().first() > keys.size()) {
      return null;
    }
    if (encoded.expressions().end() > expressions.size() || encoded.keys().end() > keys.size()) {
      if (bytesOfNames + encoded.bytesOfNames() > 2 * EncodedReadings.MAX_BYTES_OF_NAMES) {
        return null;
      }
      bytesOfNames += encoded.bytesOfNames();
      append(encoded.expressions(), expressions, UnaryOperator.identity());
      append(encoded.keys(), keys, intern);
    }
    return new Readings(encoded.body(), expressions, keys);
  }

  private static <T> void append(NewNames<T> added, List<T> names, UnaryOperator<T> intern) {
    for (int number = names.size(); number < added.end(); number++) {
      names.add(intern.apply(added.names().get(number - added.first())));
    }
  }
}
