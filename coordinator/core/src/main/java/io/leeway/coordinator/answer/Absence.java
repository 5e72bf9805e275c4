package io.leeway.coordinator.answer;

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
  void write(WireWriter out) {
    sources.write(out.unsigned(zone));
    out.choice(reason).flag(awaited);
  }

  static Absence read(WireReader in) {
    return new Absence(in.index(), Positions.read(in), in.choice(Reason.values()), in.flag());
  }
}
