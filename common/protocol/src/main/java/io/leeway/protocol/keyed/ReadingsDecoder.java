package io.leeway.protocol.keyed;

import static java.util.Objects.requireNonNullElse;

import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relay's copy of the dictionaries of one run of an agent. Within an edition they only grow, so a
 * report is read correctly if the copy has all the names before its own, whatever else was lost.
 */
public final class ReadingsDecoder {
  private static final Unknown[] REASONS = Unknown.values();
  private static final int BYTES_PER_EXPRESSION = 32;
  private static final char[] NO_ENDS = {};
  private static final long[] NO_IDS = {};
  private static final Object NO_TEST = new Object();

  /** Takes a report's readings, one after another. */
  public interface Sink {
    /** Turns to an expression, and returns whether it wants the reading. */
    boolean begin(long expression);

    /**
     * Returns an object that stands for the test of the expression's keys, or null if they need
     * none. A key is not put to the same test twice in a row.
     */
    @Nullable Object testOfKeys();

    /** Returns whether the agent may report a key of the expression. */
    boolean accepts(Key key);

    /**
     * Takes the reading. Its cells have just been added, and are dropped unless it closes their
     * row.
     *
     * @param reason why nothing is known, or null if the values are
     * @param offset is where the values can be {@linkplain Readings#read(int, Rows) read again}
     * @param isPlain whether the values may be added to {@link PlainSums}
     */
    void end(@Nullable Unknown reason, int offset, int size, boolean isPlain);

    /** Returns what finds the numbers of new keys, if it reads the reports of many agents. */
    default @Nullable Spellings spellings() {
      return null;
    }

    /** Returns the rows into which it would rather have the readings that fit them, if any. */
    default @Nullable PlainRows plainRows() {
      return null;
    }

    /** Takes a reading that has just been written to those rows, in place of {@link #end}. */
    default void endPlain(int offset) {}
  }

  /** The dictionaries, from when the agent empties them until it next does. */
  private static final class Edition {
    final int number;
    final List<Long> expressions = new ArrayList<>();
    final SpeltKeys keys = new SpeltKeys();
    int bytesOfNames;

    /* The expressions of the last report that was asked for them, and the bytes that name them. */
    long[] lastIds = NO_IDS;
    byte[] lastHeader = {0};

    Edition(int number) {
      this.number = number;
    }

    int footprint() {
      return keys.footprint() + BYTES_PER_EXPRESSION * expressions.size();
    }
  }

  /** A report's readings, left encoded until they are needed: decoded, they take ten times more. */
  public static final class Readings {
    public static final Readings NONE = new Readings(Bytes.EMPTY, new Edition(-1));

    /** Stands for readings that the relay had no room to keep. */
    public static final Readings NO_ROOM = new Readings(Bytes.EMPTY, NONE.edition);

    /** The readings of an agent that has no expressions, and takes none in pieces. */
    public static final Readings NONE_WITHOUT_PIECES = new Readings(Bytes.EMPTY, NONE.edition);

    /** The offset of a reading that has no values, and is in no report. */
    public static final int NOWHERE = -1;

    private final int footprint;
    private Bytes body;
    private Edition edition;

    /**
     * Where each reading ends, once all have been read, so that later digests can pass over some.
     */
    private char[] ends = NO_ENDS;

    private boolean isCutShort;
    private boolean lacksPieces;

    private Readings(Bytes body, Edition edition) {
      this.body = body;
      this.edition = edition;
      this.footprint = body.length() + edition.footprint();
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

    /** Notes that the agent was not asked for some expressions, for lack of room. */
    public void markCutShort() {
      isCutShort = true;
    }

    /** Notes that the agent is of a version that takes no expression in pieces. */
    public void markWithoutPieces() {
      lacksPieces = true;
    }

    /** Returns the reason to give for an expression that the agent has not evaluated. */
    public Unknown whyNotEvaluated(EncodedExpression expression) {
      boolean takesOnlyWhole = lacksPieces || this == NONE_WITHOUT_PIECES;
      return takesOnlyWhole && !expression.suitsEveryAgent()
          ? Unknown.AGENT_OUTDATED
          : Unknown.NOT_EVALUATED;
    }

    /** Returns whether lack of room is why they may lack an expression. */
    public boolean isCutShort() {
      return isCutShort || this == NO_ROOM;
    }

    /** Returns about how much memory they kept when they came, with their dictionaries. */
    public int footprint() {
      return footprint;
    }

    /**
     * Returns the ids of the expressions that the agent has, or none if the report is malformed.
     * Reports that have the same in a row give the same array, which nobody may change.
     */
    public long[] expressions() {
      try {
        return body.length() == 0
            ? NO_IDS
            : body.startsWith(edition.lastHeader)
                ? edition.lastIds
                : body.decode(this::readIdsOnly);
      } catch (MalformedMessageException e) {
        return NO_IDS;
      }
    }

    /** {@linkplain Rows#preload() Preloads} the objects through which a reading must go. */
    public int preload() {
      return body.length()
          + ends.length
          + edition.lastHeader.length
          + edition.lastIds.length
          + edition.keys.preload();
    }

    /** Decodes every reading, and returns false if the report is malformed, so that none counts. */
    public boolean read(Rows into, Sink sink) {
      long[] ids = expressions();
      try {
        return ids.length == 0
            || body.decodeFrom(
                edition.lastHeader.length,
                in -> read(ids, new Reader(edition.keys, into, sink, in), in));
      } catch (MalformedMessageException e) {
        into.discard();
        return false;
      }
    }

    /**
     * Adds the cells of a reading that has been read before, and leaves their row to be closed. It
     * returns false if the readings have been {@linkplain #limit emptied} since.
     */
    public boolean read(int offset, Rows into) {
      return offset == NOWHERE
          || (body.length() > 0
              && body.decodeFrom(
                  offset,
                  in -> {
                    int first = into.nextCell();
                    readValues(in.octet(), edition.keys, in, into);
                    for (int cell = first; cell < into.nextCell(); cell++) {
                      into.setKey(cell, edition.keys.numberOf(into.key(cell), into.keys()));
                    }
                    in.skipRest();
                    return true;
                  }));
    }

    private boolean read(long[] ids, Reader reader, WireReader in) {
      char[] found = ends == NO_ENDS ? new char[ids.length] : ends;
      int start = 0;
      int repeats = 0;
      for (int index = 0; index < ids.length; index++) {
        if (repeats == 0) {
          int next = in.position();
          repeats = index > 0 && in.octet() == EncodedReadings.REPEATS ? in.index() : 0;
          WireReader.require(repeats == 0 || next - start <= 2, "a long reading is repeated");
          start = repeats == 0 ? next : start;
        }
        int afterRepeats = in.position();
        boolean isWanted = reader.sink.begin(ids[index]);
        if (isWanted || ends == NO_ENDS) {
          in.moveTo(start);
          reader.read(isWanted, in);
          found[index] = (char) (repeats == 0 ? in.position() : afterRepeats);
        }
        in.moveTo(found[index]);
        repeats = Math.max(0, repeats - 1);
      }
      ends = found;
      return true;
    }

    private long[] readIdsOnly(WireReader in) {
      edition.lastIds =
          idsOf(Dictionary.read(in, edition.expressions, EncodedReadings.MAX_EXPRESSIONS));
      edition.lastHeader = Arrays.copyOf(body.toArray(), in.position());
      in.skipRest();
      return edition.lastIds;
    }
  }

  /** Reads one report, and holds each reading to the limits to which its agent holds it. */
  private static final class Reader {
    private final SpeltKeys names;
    private final KeyTable table;
    private final Rows into;
    private final Sink sink;
    private final @Nullable PlainReader plain;

    Reader(SpeltKeys names, Rows into, Sink sink, WireReader in) {
      this.names = names;
      this.table = into.keys();
      this.into = into;
      this.sink = sink;
      names.numberIn(table);
      PlainRows rows = sink.plainRows();
      this.plain = rows == null ? null : new PlainReader(names, rows, in);
    }

    void read(boolean isWanted, WireReader in) {
      int offset = in.position();
      if (isWanted && plain != null && plain.read(requireNonNullElse(sink.testOfKeys(), NO_TEST))) {
        sink.endPlain(offset);
      } else {
        in.moveTo(offset);
        readAny(isWanted, offset, in);
      }
    }

    private void readAny(boolean isWanted, int offset, WireReader in) {
      int state = in.octet();
      boolean isUnknown = state > 0 && state <= REASONS.length;
      int first = into.nextCell();
      boolean isPlain = isUnknown || readValues(state, names, in, into);
      for (int cell = first; !isPlain && cell < into.nextCell(); cell++) {
        WireReader.require(into.possibly(cell) == 1, "one server counts as several");
      }
      if (isWanted) {
        Unknown reason = isUnknown ? REASONS[state - 1] : numberKeys(first);
        sink.end(reason, offset, into.nextCell() - first, isPlain);
      }
      into.discard();
    }

    /**
     * Gives the cells from one on their keys' numbers, and returns what is wrong with those, if
     * anything.
     */
    private @Nullable Unknown numberKeys(int first) {
      if (first == into.nextCell()) {
        return null;
      }
      Object given = sink.testOfKeys();
      Object test = given == null ? NO_TEST : given;
      boolean areValid = true;
      int cell = first;
      while ((cell = names.numberPassed(into, cell, test)) < into.nextCell()) {
        int name = into.key(cell);
        into.setKey(cell, names.remembered(name, table, sink.spellings()));
        Key key = into.keyOf(cell++);
        if (!key.isReportable()) {
          return Unknown.KEY_TOO_LARGE;
        } else if (given == null || sink.accepts(key)) {
          names.notePassed(name, test);
        } else {
          areValid = false;
        }
      }
      return areTooMany(first) ? Unknown.TOO_MANY_KEYS : areValid ? null : Unknown.INVALID_KEY;
    }

    private boolean areTooMany(int first) {
      int size = into.nextCell() - first;
      boolean mayBeTooLong = size * names.longest() > EncodedReadings.MAX_BYTES;
      int length = 0;
      for (int cell = first; mayBeTooLong && cell < into.nextCell(); cell++) {
        length += table.lengthOf(into.key(cell));
      }
      return size > ExpressionReading.MAX_KEYS || length > EncodedReadings.MAX_BYTES;
    }
  }

  public static long[] idsOf(List<Long> expressions) {
    long[] ids = new long[expressions.size()];
    Arrays.setAll(ids, expressions::get);
    return ids;
  }

  /** Adds the cells that follow a state, under their names, and returns whether they are plain. */
  private static boolean readValues(int state, SpeltKeys names, WireReader in, Rows into) {
    if (state == 0) {
      return RowCodec.readNamed(in, names.size(), into);
    }
    int bits = state - EncodedReadings.LONE;
    WireReader.require(bits >= 0 && bits <= RowCodec.MOST_BITS, "an unknown reason");
    WireReader.require(names.size() > KeyTable.NONE, "an unknown name");
    return RowCodec.readLone(in, KeyTable.NONE, bits, into);
  }

  private Edition edition = new Edition(-1);

  /** Whether the agent has emptied its dictionaries since it sent these. */
  public boolean isOutdated(EncodedReadings encoded) {
    return encoded.edition() < edition.number;
  }

  /** Takes in a report's new names. Null if it relies on names that are not here. */
  public @Nullable Readings accept(EncodedReadings encoded) {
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
    return new Readings(encoded.body(), edition);
  }

  /** Forgets the names, so that the agent must send them again. */
  public void forget() {
    edition = new Edition(edition.number);
  }
}
