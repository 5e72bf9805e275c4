package io.leeway.link.evidence;

import io.leeway.model.roster.Positions;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.BitSet;
import java.util.List;

/**
 * Which of a zone's sources have reported for an instant, by their positions.
 *
 * @param late those of the present whose leases had run out, so that no answer may be bounded
 * @param twins the sources that are left out because two agents claim them
 * @param unasked the sources that no poll has asked for yet; none at a beat
 * @param unusable the absent sources whose reports have come, but could not be dated or read, or
 *     may be late by the time that the relay told them
 * @param complete whether no more reports are expected from those that were asked
 */
public record Presence(
    BitSet present, BitSet late, BitSet twins, BitSet unasked, BitSet unusable, boolean complete) {
  public Presence(BitSet present, BitSet late, BitSet twins, BitSet unasked, boolean complete) {
    this(present, late, twins, unasked, new BitSet(), complete);
  }

  /** Returns whether each of these sources has reported or is no longer waited for. */
  public boolean hasSettled(Positions sources) {
    return complete ? unasked.isEmpty() || !sources.anyIn(unasked) : sources.allIn(present);
  }

  void write(WireWriter out) {
    List.of(present, late, twins, unasked, unusable).forEach(sources -> Runs.write(sources, out));
    out.flag(complete);
  }

  static Presence read(WireReader in) {
    int limit = Zone.MAX_SLOTS;
    return new Presence(
        Runs.read(in, limit),
        Runs.read(in, limit),
        Runs.read(in, limit),
        Runs.read(in, limit),
        Runs.read(in, limit),
        in.flag());
  }
}
