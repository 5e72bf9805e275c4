package io.leeway.link.evidence;

import io.leeway.model.keyed.KeyedSummary;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.expression.Unknown;
import io.leeway.protocol.keyed.KeyedValue;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.List;

/**
 * What is true of a subject at one instant, over those of its sources that are present.
 *
 * @param unknown the present sources that have no value, and are left out
 * @param extraSeries how many more series than sources stand in for a gauge
 * @param peak for a max or a min, a value beyond it that a source held since the last beat, or NaN
 * @param isSharp whether no filter has added to its width
 */
public record Tally(
    Subject subject,
    KeyedSummary summary,
    List<UnknownSources> unknown,
    int extraSeries,
    double peak,
    boolean isSharp) {
  /** A key counts as one more cell for each so many bytes of memory that it takes. */
  private static final int BYTES_PER_CELL = 256;

  /** Some sources that have no value, for one reason. */
  public record UnknownSources(Unknown reason, Positions sources) {
    void write(WireWriter out) {
      sources.write(out.choice(reason));
    }

    static UnknownSources read(WireReader in) {
      return new UnknownSources(in.choice(Unknown.values()), Positions.read(in));
    }
  }

  /** Returns whether this is true whenever the other is. */
  public boolean contains(Tally other) {
    return subject.equals(other.subject)
        && unknown.equals(other.unknown)
        && extraSeries == other.extraSeries
        && summary.contains(other.summary)
        && (Double.isNaN(peak) || peak == other.peak);
  }

  /** Returns the memory that some values take, in cells. */
  public static int sizeOf(List<KeyedValue> values) {
    int cells = 0;
    for (int index = 0; index < values.size(); index++) {
      cells += 1 + values.get(index).key().footprint() / BYTES_PER_CELL;
    }
    return cells;
  }
}
