package io.leeway.protocol.keyed;

import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relay's copy of the dictionaries of one run of an agent. Within an edition they only grow, so a
 * report is read correctly if the copy has all the names before its own, whatever else was lost.
 */
public final class ReadingsDecoder {
  private static final Unknown[] REASONS = Unknown.values();
  private static final int BYTES_PER_EXPRESSION = 32;

  /** The dictionaries, from when the agent empties them until it next does. */
  private static final class Edition {
    final int number;
    final List<Long> expressions = new ArrayList<>();
    final SpeltKeys keys = new SpeltKeys();
    int bytesOfNames;

    Edition(int number) {
      this.number = number;
    }

    int footprint() {
      return keys.footprint() + BYTES_PER_EXPRESSION * expressions.size();
    }
  }

  /** A report's readings, left encoded until they are needed: decoded, they take 15 times more. */
  public static final class Readings {
    public static final Readings NONE = new Readings(Bytes.EMPTY, new Edition(-1), new KeyPool());

    /** Stands for readings that the relay had no room to keep. */
    public static final Readings NO_ROOM = new Readings(Bytes.EMPTY, NONE.edition, NONE.pool);

    /** Stands for the readings of an agent whose version gave expressions another meaning. */
    public static final Readings OF_OLD_AGENT = new Readings(Bytes.EMPTY, NONE.edition, NONE.pool);

    private final KeyPool pool;
    private Bytes body;
    private Edition edition;

    private Readings(Bytes body, Edition edition, KeyPool pool) {
      this.pool = pool;
      this.body = body;
      this.edition = edition;
    }

    /**
     * Empties the last of some readings, so that the dictionaries which the others keep in memory
     * were sent in no more than so many bytes.
     */
    public static void limit(List<Readings> kept, int mostBytes) {
      Set<Edition> editions = new HashSet<>();
      int bytes = 0;
      for (Readings readings : kept) {
        bytes += editions.add(readings.edition) ? readings.edition.bytesOfNames : 0;
        if (bytes > mostBytes && readings.edition != NONE.edition) {
          readings.body = NONE.body;
          readings.edition = NONE.edition;
        }
      }
    }

    /** Returns about how much memory some readings keep, with their dictionaries. */
    public static long footprintOf(List<Readings> kept) {
      Set<Object> counted = new HashSet<>(List.of(NONE.edition));
      long bytes = 0;
      for (Readings readings : kept) {
        bytes += counted.add(readings) ? readings.body.length() : 0;
        bytes += counted.add(readings.edition) ? readings.edition.footprint() : 0;
      }
      return bytes;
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
      List<Long> ids = Dictionary.read(in, edition.expressions);
      WireReader.require(ids.size() <= EncodedReadings.MAX_EXPRESSIONS, "too many expressions");
      return ids;
    }

    private Map<Long, ExpressionReading> read(WireReader in) {
      Map<Long, ExpressionReading> readings = new LinkedHashMap<>();
      List<Key> keys = edition.keys.decodedIn(pool);
      for (Long id : readIds(in)) {
        readings.put(id, readOne(in, keys));
      }
      return readings;
    }

    private static ExpressionReading readOne(WireReader in, List<Key> keys) {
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

  private Edition edition = new Edition(-1);

  /** Whether the agent has emptied its dictionaries since it sent these. */
  public boolean isOutdated(EncodedReadings encoded) {
    return encoded.edition() < edition.number;
  }

  /**
   * Takes in a report's new names. Null if it relies on names that are not here.
   *
   * @param pool keeps the decoded keys, and shares them with other agents' dictionaries
   */
  public @Nullable Readings accept(EncodedReadings encoded, KeyPool pool) {
    if (encoded.edition() > edition.number) {
      edition = new Edition(encoded.edition());
    }
    List<Long> expressions = edition.expressions;
    SpeltKeys keys = edition.keys;
    if (isOutdated(encoded)
        || encoded.expressions().first() > expressions.size()
        || encoded.keys().first() > keys.size()) {
      return null;
    }
    if (encoded.expressions().end() > expressions.size() || encoded.keys().end() > keys.size()) {
      int bytesOfNames = edition.bytesOfNames + encoded.bytesOfNames();
      if (bytesOfNames > EncodedReadings.MAX_BYTES_OF_NAMES) {
        return null;
      }
      edition.bytesOfNames = bytesOfNames;
      expressions.addAll(encoded.expressions().from(expressions.size()));
      keys.addAll(encoded.keys().from(keys.size()));
    }
    return new Readings(encoded.body(), edition, pool);
  }

  /** Forgets the names, so that the agent must send them again. */
  public void forget() {
    edition = new Edition(edition.number);
  }
}
