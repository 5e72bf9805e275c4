package io.leeway.link;

import static io.leeway.protocol.wire.WireReader.require;

import io.leeway.link.Assignment.Enrolled;
import io.leeway.model.roster.Zone;
import io.leeway.protocol.wire.WireReader;
import io.leeway.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Changes some positions in the roster that a relay was last given on this link. The session goes
 * on, and counts this frame among its plans, so each digest shows which roster it is of.
 *
 * @param slots how many positions there are now, which is never fewer than before
 */
public record Reassignment(int slots, List<Slot> changed) implements Frame {
  /** A position, with its new source or with {@link Enrolled#VACANT}. */
  public record Slot(int position, Enrolled source) {
    private void write(WireWriter out) {
      source.write(out.unsigned(position));
    }

    private static Slot read(WireReader in) {
      return new Slot(in.index(), Enrolled.read(in));
    }
  }

  public Assignment applyTo(Assignment assignment) {
    List<Enrolled> sources = new ArrayList<>(assignment.sources());
    require(sources.size() <= slots && slots <= Zone.MAX_SLOTS, "an impossible number of slots");
    sources.addAll(Collections.nCopies(slots - sources.size(), Enrolled.VACANT));
    for (Slot slot : changed) {
      require(slot.position() < slots, "an unknown slot");
      sources.set(slot.position(), slot.source());
    }
    return assignment.withSources(List.copyOf(sources));
  }

  @Override
  public void write(WireWriter out) {
    out.unsigned(slots).list(changed, Slot::write);
  }

  static Reassignment read(WireReader in) {
    return new Reassignment(in.index(), in.list(Slot::read));
  }
}
