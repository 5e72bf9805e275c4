package io.leeway.coordinator.answer;

import io.leeway.link.evidence.CompactPositions;
import io.leeway.model.roster.Positions;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;

/**
 * Members of a term, in one zone, of which a coordinator has no value for one reason.
 *
 * @param sources by their positions in the roster of the instant
 * @param awaited whether their relay is still waiting for them
 */
public record Absence(int zone, Positions sources, Reason reason, boolean awaited) {
  /** Returns whether they have said that they have none of a gauge, and so are not missing. */
  public boolean haveNone() {
    return reason == Reason.NO_SERIES;
  }

  void write(WireWriter out) {
    out.unsigned(zone);
    out.shared(sources, CompactPositions::write);
    out.choice(reason).flag(awaited);
  }

  static Absence read(WireReader in) {
    int zone = in.index();
    Positions sources = in.shared(Positions.class, CompactPositions::read);
    return new Absence(zone, sources, in.choice(Reason.values()), in.flag());
  }
}
