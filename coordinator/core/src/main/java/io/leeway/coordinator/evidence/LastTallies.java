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
import io.leeway.protocol.number.Range;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The last tallies of a zone that has fallen silent, which its owner sends once.
 *
 * @param silentAtUs the beat at which the owner found it silent
 * @param lacked the servers that each tally lacks
 */
public record LastTallies(
    int zone, long silentAtUs, Map<Asked, KeyedSummary> values, Map<Asked, Positions> lacked)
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

  /** Takes the evidence of some beats in order, since the last may cover only a few subjects. */
  static LastTallies of(int zone, long silentAtUs, List<ZoneEvidence> beats) {
    Map<Asked, KeyedSummary> values = new LinkedHashMap<>();
    Map<Asked, Positions> lacked = new HashMap<>();
    for (ZoneEvidence beat : beats) {
      Tallies tallies = beat.tallies();
      for (int number = 0; number < tallies.size(); number++) {
        Subject subject = tallies.subject(number);
        if (subject != null) {
          values.put(Asked.of(subject), KeyedSummary.of(tallies.unpack(number), 0));
          lacked.put(Asked.of(subject), beat.lackedBy(number));
        }
      }
    }
    return new LastTallies(zone, silentAtUs, values, lacked);
  }

  Positions lackedBy(Asked asked) {
    return lacked.getOrDefault(asked, Positions.NONE);
  }

  int cells() {
    return values.values().stream().mapToInt(tally -> 1 + tally.size()).sum();
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(zone).signed(silentAtUs).unsigned(values.size());
    values.forEach(
        (asked, tally) ->
            out.fixed64(asked.question)
                .shared(asked.sources, CompactPositions::write)
                .list(tally.listed(), LastTallies::writeCell)
                .optional(tally.unlisted(), LastTallies::writeCell)
                .shared(lackedBy(asked), CompactPositions::write));
  }

  public static LastTallies read(WireReader in) {
    LastTallies read =
        new LastTallies(in.index(), in.signed(), new LinkedHashMap<>(), new HashMap<>());
    for (int left = in.length(); left > 0; left--) {
      Asked asked = new Asked(in.fixed64(), in.shared(Positions.class, CompactPositions::read));
      read.values.put(
          asked,
          new KeyedSummary(in.list(LastTallies::readCell), in.optional(LastTallies::readCell)));
      read.lacked.put(asked, in.shared(Positions.class, CompactPositions::read));
    }
    return read;
  }

  /** A histogram's cells have edges in their keys, which no server's own values have. */
  private static void writeCell(KeyedValue cell, WireWriter out) {
    cell.key().writeFrontCoded(out);
    out.range(cell.range()).unsigned(cell.surely()).unsigned(cell.possibly());
  }

  private static KeyedValue readCell(WireReader in) {
    Key key = Key.readFrontCoded(in);
    Range range = in.range();
    return new KeyedValue(key, range.lo(), range.hi(), in.index(), in.index());
  }
}
