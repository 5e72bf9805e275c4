package io.leeway.coordinator.evidence;

import io.leeway.link.Frame;
import io.leeway.link.evidence.CompactPositions;
import io.leeway.link.evidence.Subject;
import io.leeway.link.evidence.Tallies;
import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.keyed.Question;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.keyed.Key;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.keyed.Rows;
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.Bytes;
import io.leeway.protocol.wire.MalformedMessageException;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The last tallies of a zone that has fallen silent, which its owner sends once. Most such zones
 * were only late, and nobody reads theirs. So a tally stays encoded until it is read, and all the
 * threads of a process share this object, which never changes.
 *
 * @param silentAtUs the beat at which the owner found it silent
 * @param keys those of all the tallies, whose cells give only their places here
 */
public record LastTallies(int zone, long silentAtUs, List<Key> keys, Map<Asked, Tally> tallies)
    implements Frame {

  /** Names a subject, by the hash of its question and the positions of its sources. */
  record Asked(long question, Positions sources) {
    static Asked of(Subject subject) {
      return of(subject.question(), subject.sources());
    }

    static Asked of(Question question, Positions sources) {
      // The cells of a histogram depend on its quantile, which the question's key leaves out.
      Double quantile = question.histogramQuantile();
      return new Asked(question.key() + (quantile == null ? 0 : quantile.hashCode()), sources);
    }
  }

  /** The encoded cells of one subject, how many of them are listed, and the servers it lacks. */
  record Tally(Bytes cells, int size, Positions lacked) {}

  /** Takes the evidence of some beats in order, since the last may cover only a few subjects. */
  static LastTallies of(int zone, long silentAtUs, List<ZoneEvidence> beats) {
    Map<Asked, Tally> all = new LinkedHashMap<>();
    Object2IntMap<Key> places = new Object2IntLinkedOpenHashMap<>();
    WireWriter out = new WireWriter();
    for (int index = beats.size() - 1; index >= 0; index--) {
      ZoneEvidence beat = beats.get(index);
      Tallies tallies = beat.tallies();
      for (int number = tallies.size() - 1; number >= 0; number--) {
        Subject subject = tallies.subject(number);
        Asked asked = subject == null ? null : Asked.of(subject);
        if (asked != null && !all.containsKey(asked)) {
          Rows row = tallies.unpack(number);
          writeCells(row, places, out.clear());
          all.put(asked, new Tally(Bytes.of(out.toBytes()), row.size(0), beat.lackedBy(number)));
        }
      }
    }
    return new LastTallies(zone, silentAtUs, List.copyOf(places.keySet()), all);
  }

  /** Returns null if the zone had no tally of a subject. A malformed one counts as none. */
  @Nullable KeyedSummary valueOf(Asked asked) {
    Tally tally = tallies.get(asked);
    try {
      return tally == null ? null : tally.cells().decode(this::readCells);
    } catch (MalformedMessageException e) {
      return null;
    }
  }

  Positions lackedBy(Asked asked) {
    Tally tally = tallies.get(asked);
    return tally == null ? Positions.NONE : tally.lacked();
  }

  int cells() {
    return tallies.values().stream().mapToInt(tally -> 1 + tally.size()).sum();
  }

  /** A histogram's cells have edges in their keys, which no server's own values have. */
  @Override
  public void write(WireWriter out) {
    out.unsigned(zone).signed(silentAtUs).list(keys, Key::writeFrontCoded).unsigned(tallies.size());
    tallies.forEach(
        (asked, tally) -> {
          out.fixed64(asked.question).shared(asked.sources, CompactPositions::write);
          tally.cells().write(out);
          out.unsigned(tally.size()).shared(tally.lacked(), CompactPositions::write);
        });
  }

  public static LastTallies read(WireReader in) {
    LastTallies read =
        new LastTallies(
            in.index(), in.signed(), in.list(Key::readFrontCoded), new LinkedHashMap<>());
    for (int left = in.length(); left > 0; left--) {
      read.tallies.put(
          new Asked(in.fixed64(), readPositions(in)),
          new Tally(Bytes.read(in), in.index(), readPositions(in)));
    }
    return read;
  }

  private static Positions readPositions(WireReader in) {
    return in.shared(Positions.class, CompactPositions::read);
  }

  private static void writeCells(Rows row, Object2IntMap<Key> places, WireWriter out) {
    out.unsigned(row.size(0));
    for (int cell = row.start(0); cell < row.start(0) + row.size(0); cell++) {
      out.unsigned(places.computeIfAbsent(row.keyOf(cell), first -> places.size()));
      writeCell(row, cell, row.surely(cell), out);
    }
    boolean hasRest = row.possibly(row.rest(0)) > 0;
    out.flag(hasRest);
    if (hasRest) {
      writeCell(row, row.rest(0), 0, out);
    }
  }

  private static void writeCell(Rows row, int cell, int surely, WireWriter out) {
    out.float64(row.lo(cell)).float64(row.hi(cell)).unsigned(surely).unsigned(row.possibly(cell));
  }

  private KeyedSummary readCells(WireReader cells) {
    return new KeyedSummary(
        cells.list(in -> readCell(in.oneOf(keys), in)),
        cells.optional(in -> readCell(Key.NONE, in)));
  }

  private static KeyedValue readCell(Key key, WireReader in) {
    Range range = in.range();
    return new KeyedValue(key, range.lo(), range.hi(), in.index(), in.index());
  }
}
